"""Some hypervisors stop every clock of a machine that they pause, so that it cannot tell how long it was away."""
import contextlib
import glob
import time

import pytest

from cluster import TRANSIENT, Refused, eventually
from test_lost_log import recover, voters_of

COUNT = "SELECT count(*) FROM t"
FAKETIME = [path for depth in ("", "/*") for path in glob.glob(f"/usr/lib{depth}/faketime/libfaketimeMT.so.1")]

pytestmark = pytest.mark.skipif(not FAKETIME, reason="it needs libfaketime")


def give_up_with_stopped_clocks(start_cluster, tmp_path, count):
    """Leaves so many voters awake that have been given up, and all others paused. Also returns the new catalog's snapshot."""
    cluster = start_cluster(peers=20, flags=["--grace-seconds", 900])
    voters, offset = voters_of(cluster), tmp_path / "offset"
    paused = voters[:count]
    offset.write_text("+0\n")
    for peer in paused:
        cluster.kill(peer)
        cluster.peers[peer]["argv"][:0] = ["env", f"LD_PRELOAD={FAKETIME[0]}", f"FAKETIME_TIMESTAMP_FILE={offset}", "FAKETIME_NO_CACHE=1", "NO_FAKE_STAT=1"]
        cluster.restart(peer)
        cluster.await_whole()
    # So that one of nine leads.
    with cluster.while_frozen(*voters[9:] if count == 9 else []):
        eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (a INT, b INT)", peer=paused[0]), "a commit")
    cluster.await_whole()
    for peer in paused:
        cluster.ask(COUNT, peer=peer)

    cluster.freeze(*paused)
    began = time.monotonic()
    recover(cluster, voters[count:])
    eventually(lambda: cluster.status(peer=voters[count])["catalog"]["writable"], "nine new voters")
    latest = cluster.ask("CREATE TABLE later (a INT, b INT)", peer=voters[count])["snapshot"]
    cluster.freeze(*cluster.healthy())
    offset.write_text(f"-{time.monotonic() - began:.3f}\n")
    cluster.thaw(*paused)
    return cluster, paused, latest


@pytest.mark.parametrize("count", [7, 9])
def test_voters_whose_clocks_stood_still_during_a_recovery_give_no_old_answer(start_cluster, tmp_path, count):
    cluster, paused, latest = give_up_with_stopped_clocks(start_cluster, tmp_path, count)
    with contextlib.suppress(Refused):
        assert cluster.ask(COUNT, peer=paused[0], timeout_ms=5000)["snapshot"] >= latest


def test_nor_do_nine_of_them_acknowledge_a_commit_that_is_lost(start_cluster, tmp_path):
    cluster, paused, latest = give_up_with_stopped_clocks(start_cluster, tmp_path, 9)
    try:
        assert cluster.ask("CREATE TABLE lost (a INT, b INT)", peer=paused[0])["snapshot"] > latest
    except Refused as error:
        assert error.code in TRANSIENT, error

    cluster.thaw(*(peer for peer in range(20) if peer not in paused))
    assert eventually(lambda: cluster.rows("SELECT count(*) FROM later", peer=paused[0]), "an answer") == [[0]]
