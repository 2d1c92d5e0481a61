"""Some hypervisors stop every clock of a machine that they pause, so that it cannot tell how long it was away."""
import contextlib
import glob
import time

import pytest

from cluster import Refused
from known_issues import open_bug
from test_lost_log import recover, voters_of

COUNT = "SELECT count(*) FROM t"
FAKETIME = [path for depth in ("", "/*") for path in glob.glob(f"/usr/lib{depth}/faketime/libfaketimeMT.so.1")]


@open_bug(205, every_time=False)
@pytest.mark.skipif(not FAKETIME, reason="it needs libfaketime")
def test_voters_whose_clocks_stood_still_during_a_recovery_give_no_old_answer(start_cluster, tmp_path):
    cluster = start_cluster(peers=20, flags=["--grace-seconds", 900])
    voters, offset = voters_of(cluster), tmp_path / "offset"
    offset.write_text("+0\n")
    for peer in voters[:7]:
        cluster.kill(peer)
        cluster.peers[peer]["argv"][:0] = ["env", f"LD_PRELOAD={FAKETIME[0]}", f"FAKETIME_TIMESTAMP_FILE={offset}", "FAKETIME_NO_CACHE=1", "NO_FAKE_STAT=1"]
        cluster.restart(peer)
        cluster.await_whole()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    paused = voters[:7]
    for peer in paused:
        cluster.ask(COUNT, peer=peer)

    cluster.freeze(*paused)
    began = time.monotonic()
    recover(cluster, voters[7:])
    latest = cluster.ask("CREATE TABLE later (a INT, b INT)")["snapshot"]
    cluster.freeze(*cluster.healthy())
    offset.write_text(f"-{time.monotonic() - began:.3f}\n")
    cluster.thaw(*paused)
    with contextlib.suppress(Refused):
        assert cluster.ask(COUNT, peer=paused[0], timeout_ms=5000)["snapshot"] >= latest
