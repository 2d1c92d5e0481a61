"""Acknowledged rows leave their table only with the alarm, also when copies are put back without `restore`."""
import shutil

from cluster import eventually
from installation import within
from known_issues import BugShown, open_bug, shows_the_bug
from recovery.test_interrupted_recover_then_restore import ROWS, crash_in_recover


@open_bug(3009, every_time=False, raises=BugShown)
def test_a_peer_that_was_paused_in_that_recover_returns(start_cluster, tmp_path):
    cluster = crash_in_recover(start_cluster, tmp_path, "with_its_new_log_only_paused")
    restored = cluster.healthy()
    cluster.kill(*restored)
    for peer in restored:
        shutil.rmtree(cluster.peers[peer]["dir"])
        shutil.copytree(tmp_path / str(peer), cluster.peers[peer]["dir"])
    cluster.restart(*restored)
    for _ in range(5):
        cluster.deliver("t", ROWS)
    cluster.thaw(*cluster.frozen)
    if within(20, lambda: cluster.rows("SELECT count(*) FROM t", timeout_ms=2000) != [[60]]):
        with shows_the_bug():
            assert eventually(cluster.status, "the status")["catalog"]["lost_snapshot"]
