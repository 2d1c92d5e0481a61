"""A process whose directory says that its id runs elsewhere does not end that one."""
import contextlib
import subprocess

from cluster import PATIENCE, eventually
from operator_tools import copy_out
from test_after_recover import start_twin

ALL, COUNT = range(14), "SELECT count(*) FROM t"


def test_backups_that_are_started_at_other_addresses_leave_the_cluster_alone(start_cluster, tmp_path, capfd):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n1,1\n")
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*ALL)
    cluster.deliver("t", "a,b\n1,1\n")

    with contextlib.ExitStack() as stack:
        copies = [stack.enter_context(start_twin(cluster, peer, tmp_path / "backup")) for peer in ALL]
        assert [copy.wait(PATIENCE) for copy in copies] == [1] * len(ALL)

    assert capfd.readouterr().err.count("is running at") == len(ALL)
    assert [cluster.rows(COUNT, peer=peer) for peer in ALL] == [[[2]]] * len(ALL)
    assert cluster.status()["catalog"]["lost_snapshot"] is None


def test_a_process_that_gave_way_stays_out_until_the_other_has_gone(start_cluster, tmp_path):
    cluster = start_cluster()
    with start_twin(cluster, 5, tmp_path) as twin:
        eventually(lambda: not cluster.listens(5), "the first process to end")
        cluster.dead.add(5)
        for _ in range(2):
            again = subprocess.run(cluster.peers[5]["argv"], capture_output=True, text=True, timeout=PATIENCE)
            assert again.returncode == 1 and "p5 is running at" in again.stderr
        assert twin.poll() is None
    cluster.restart(5)
    cluster.await_whole()
