"""Acknowledged rows leave their table only with the alarm, also when copies are put back without `restore`."""
import shutil

import pytest

from cluster import eventually
from installation import within
from recovery.test_interrupted_recover_then_restore import ROWS, crash_in_recover


@pytest.mark.parametrize("blackout", [False, True])
def test_a_peer_that_was_paused_in_that_recover_returns(start_cluster, tmp_path, blackout):
    cluster = crash_in_recover(start_cluster, tmp_path, "with_its_new_log_only_paused")
    restored = cluster.healthy()
    cluster.kill(*restored)
    for peer in restored:
        shutil.rmtree(cluster.peers[peer]["dir"])
        shutil.copytree(tmp_path / str(peer), cluster.peers[peer]["dir"])
    cluster.restart(*restored)
    for _ in range(5):
        cluster.deliver("t", ROWS)
    cluster.kill(*restored if blackout else ())
    cluster.thaw(*cluster.frozen)
    cluster.restart(*cluster.dead, wait=False)
    if within(20, lambda: cluster.rows("SELECT count(*) FROM t", timeout_ms=2000) != [[60]]):
        eventually(lambda: cluster.status()["catalog"]["lost_snapshot"], "the alarm")
