"""Promises 48, 52 and 175: a drained peer holds nothing that is needed, and given-up rows reach the trash once their peers are back."""
import shutil
import time

import pytest

from cluster import NO_DETOURS
from installation import within
from recovery.lost_end import PATIENT, LostEnd, ask, await_sealed, await_search, files, given_up, status

ROWS = 1000
body = lambda batch: "ts,batch,n\n" + "".join(f"2026-01-01 00:00:00,{batch},{n}\n" for n in range(ROWS))
# Appends that are kept, and appends to a stripe.
SHAPES = {"pieces": (1, 9), "own_stripe": (0, 2), "sealed_tail": (1, 3)}


@pytest.mark.parametrize("drains", [5, 0], ids=["drained", "control"])
@pytest.mark.parametrize("shape", SHAPES)
def test_a_drain_spares_given_up_rows_that_are_not_found_yet(start_cluster, shape, drains):
    kept, appends = SHAPES[shape]
    cluster = start_cluster(peers=28, flags=["--stripe-rows", appends * ROWS, *PATIENT, *NO_DETOURS])
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (ts TIMESTAMP, batch INT, n BIGINT)")
    for _ in range(kept):
        cluster.deliver("t", body(0))
    end = LostEnd(cluster)
    cluster.deliver("t", body(1))
    cluster.deliver("t", body(2))
    await_sealed(cluster, but=int(shape == "pieces"))
    members = [peer for peer in cluster.healthy() if cluster.request(f"/v1/peers/p{peer}/undrain", "")["stripes"]]
    end.stop(blackout=True)
    away = [peer for peer in members if peer not in end.stopped[:4]][:5]  # They are only late, and keep all their rows.
    end.stopped = [peer for peer in end.stopped if peer not in away]
    for peer in away:
        shutil.rmtree(files(cluster, peer, "catalog")[0])
    end.resume()
    for leaver in [peer for peer in members if peer not in away][:drains]:
        if not within(20, lambda leaver=leaver: not any(cluster.request(f"/v1/peers/p{leaver}/drain", "").values())):
            break  # A drain may wait.
        cluster.command("remove", f"p{leaver}")
        cluster.kill(leaver)
    print("removed", cluster.dead - set(away))
    cluster.restart(*away)
    await_search(cluster)
    time.sleep(3)
    assert ask(cluster, "SELECT count(*) FROM t")["rows"] == [[kept * ROWS]]
    assert given_up(cluster) == [("t", 2 * ROWS)], status(cluster)["salvage"]
