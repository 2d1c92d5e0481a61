"""A backup that is unpacked over the directories comes back whole (docs/recovery.md, Backups), and a peer starts on an older copy."""
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from cluster import eventually
from installation import within
from operator_tools import outcome, run

ALL, COUNT = range(14), "SELECT count(*) FROM t"


def tar(cluster, shelf, mode, peer):
    subprocess.run(["tar", mode, f"{shelf}-p{peer}.tar", "-C", cluster.peers[peer]["dir"], "."], check=True)


def backed_up(start_cluster, shelf):
    cluster = start_cluster()
    run(cluster, "CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n" + "1,2\n" * 30)
    cluster.kill(*ALL)
    for peer in ALL:
        tar(cluster, shelf, "-cf", peer)
    return cluster


@pytest.mark.parametrize("lost", ["log", "catalog"])
@pytest.mark.parametrize("started", [True, False], ids=["started_once_without", "control_not_started"])
def test_a_backup_brings_back_files_that_were_lost(start_cluster, tmp_path, lost, started):
    """Back up, lose files in maintenance, start, see the damage, stop, unpack the backup."""
    cluster = backed_up(start_cluster, tmp_path / "b")
    for peer in ALL:
        shutil.rmtree(Path(cluster.peers[peer]["dir"], lost), ignore_errors=True)
    if started:
        cluster.restart(*ALL, wait=False)
        eventually(lambda: all(map(cluster.listens, ALL)), "the peers to start")
        time.sleep(2)
        cluster.kill(*ALL)
    for peer in ALL:
        tar(cluster, tmp_path / "b", "-xf", peer)
    cluster.restart(*ALL, wait=False)
    is_back = within(40, lambda: outcome(cluster, COUNT) == [[30]])
    aside = [str(it.relative_to(cluster.peers[0]["dir"])) for it in Path(cluster.peers[0]["dir"]).glob("set-aside/later/*/*")]
    assert is_back, (aside, outcome(cluster, COUNT))


@pytest.mark.parametrize("case", ["new_disk", "later_backup", "control"])
def test_a_peer_starts_on_its_copy(start_cluster, tmp_path, case):
    cluster, wanted = backed_up(start_cluster, tmp_path / "monday"), tmp_path / "monday"
    if case == "new_disk":
        shutil.rmtree(cluster.peers[13]["dir"])
    cluster.restart(*ALL)
    cluster.kill(13)
    if case == "later_backup":  # Monday's was put back by mistake.
        tar(cluster, wanted := tmp_path / "tuesday", "-cf", 13)
        tar(cluster, tmp_path / "monday", "-xf", 13)
        cluster.restart(13)
        cluster.kill(13)
    tar(cluster, wanted, "-xf", 13)
    cluster.restart(13, wait=False)
    eventually(lambda: cluster.listens(13) or cluster.restarted[13].poll() is not None, "the peer to start or end")
    if (code := cluster.restarted[13].poll()) is not None:
        del cluster.restarted[13]
    assert code is None
