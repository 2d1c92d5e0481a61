"""docs/retention.md: `PURGE TRASH` spares given-up rows that a search may still find."""
import shutil
from pathlib import Path

import pytest

from cluster import eventually
from installation import within
from recovery.lost_end import PATIENT, LostEnd, ask, cells_now, given_up, status


@pytest.mark.parametrize("purges", [True, pytest.param(False, id="control")])
def test_rows_in_another_cell_are_found_after_a_purge(start_cluster, purges):
    cluster = start_cluster(peers=38, flags=[*PATIENT, "--cell-size", 19, "--stripe-rows", 1000])
    ask(cluster, "CREATE TABLE flows (ts TIMESTAMP, batch INT)")
    end = LostEnd(cluster)
    before = [sorted(cell, key=lambda peer: peer in end.voters[1:5]) for cell in cells_now(cluster)]
    movers = [peer for pair in zip(before[1][:5], before[0][:5]) for peer in pair]
    for peer in movers:
        cluster.command("remove", f"p{peer}")
        cluster.kill(peer)
    for peer in movers:
        cluster.restart(peer, empty=True)
    for peer in before[0][5:10] + before[1][5:10]:
        cluster.command("drain", f"p{peer}")
    for batch in range(38):
        cluster.deliver("flows", "ts,batch\n" + f"2026-01-01 00:00:00,{batch}\n" * 10)
    end.stop(blackout=True)
    end.stopped = [peer for peer in end.stopped if peer not in movers]
    for peer in movers:
        shutil.rmtree(Path(cluster.peers[peer]["dir"], "catalog"))
    end.resume()

    cluster.restart(*movers)
    eventually(lambda: not (it := status(cluster)["salvage"])["silent_peers"] and not it["cells_searching"], "the search")
    if purges and not given_up(cluster):
        ask(cluster, "PURGE TRASH")
    assert within(25, lambda: given_up(cluster) == [("flows", 380)])
