"""The peer that runs `recover` crashes in it. The others go back to a backup and work on. It starts again."""
import shutil
import time
from pathlib import Path

import pytest

from cluster import eventually, program
from known_issues import open_bug
from recovery.restoring import declare

ALL, ROWS = range(16), "k,v\n" + "a,1\n" * 10
ABOVE_ALL = 10**14  # the cluster cannot be asked, and this is far above the numbers after one `recover`


def crash_in_recover(start_cluster, tmp_path, crashes):
    """Leaves a backup from before in `tmp_path`."""
    cluster = start_cluster(peers=16, flags=["--grace-seconds", 900])
    directory = lambda peer: Path(cluster.peers[peer]["dir"])
    cluster.ask("CREATE TABLE t (k VARCHAR, v BIGINT)")
    cluster.deliver("t", ROWS)
    voters = [int(name[1:]) for name in cluster.status()["catalog"]["voters"]]
    cluster.kill(*ALL)
    for peer in ALL:
        shutil.copytree(directory(peer), tmp_path / str(peer))

    late, lost = voters[2], voters[-5:]
    for peer in lost:
        shutil.rmtree(directory(peer))
    cluster.restart(*ALL, wait=False)
    eventually(lambda: all(map(cluster.listens, ALL)), "all peers")
    file = directory(late) / "catalog" / ("roster" if crashes == "with_its_claim" else "checkpoint")
    time.sleep(2)
    before = file.read_bytes()
    with program(cluster.binary, "recover", "--accept-loss", "--cluster", cluster.directory, "--peer", cluster.peers[late]["http"]) as command:
        if crashes.startswith("control"):
            assert command.wait() == 0
        eventually(lambda: file.read_bytes() != before, "the recovery to begin", every=0.0002)
        time.sleep(0.05 if crashes.startswith("with_its_new_log") else 0)
        (cluster.freeze if crashes.endswith("only_paused") else cluster.kill)(late)
    return cluster


@pytest.mark.parametrize("crashes", ["with_its_new_log", pytest.param("with_its_claim", marks=open_bug(334, raises=AssertionError)),
                                     "with_its_new_log_into_a_blackout", "with_its_new_log_while_the_others_pause", "control_after_the_command"])
def test_the_restored_cluster_keeps_its_rows(start_cluster, tmp_path, crashes):
    check_that_rows_are_kept(start_cluster, tmp_path, crashes, is_declared=False)


@pytest.mark.parametrize("crashes", ["with_its_claim", "with_its_new_log_only_paused", "with_its_new_log_into_four_empty_disks_and_a_blackout"])
def test_after_the_command_it_keeps_them_whatever_that_peer_knows(start_cluster, tmp_path, crashes):
    check_that_rows_are_kept(start_cluster, tmp_path, crashes, is_declared=True)


def check_that_rows_are_kept(start_cluster, tmp_path, crashes, is_declared):
    cluster = crash_in_recover(start_cluster, tmp_path, crashes)
    directory = lambda peer: Path(cluster.peers[peer]["dir"])
    restored = cluster.healthy()
    cluster.kill(*restored)
    for peer in restored:
        shutil.rmtree(directory(peer))
        shutil.copytree(tmp_path / str(peer), directory(peer))
    declare(cluster, restored if is_declared else (), ABOVE_ALL)
    cluster.restart(*restored)
    for _ in range(5):
        cluster.deliver("t", ROWS)
    cluster.ask("CREATE TABLE since (a INT, b INT)")
    assert cluster.rows("SELECT count(*) FROM t") == [[60]]

    cluster.kill(*restored if crashes.endswith("blackout") else ())
    for peer in restored[-4:] if "four_empty_disks" in crashes else ():
        shutil.rmtree(directory(peer))
    if crashes.endswith("the_others_pause"):
        log = directory(*cluster.dead) / "catalog" / "log"
        before = log.read_bytes()
        with cluster.while_frozen(*restored):
            cluster.restart(*cluster.dead, wait=False)
            time.sleep(5)
            assert log.read_bytes() == before, "it went on with its log before anybody could tell it of the restore"
    cluster.thaw(*cluster.frozen)
    cluster.restart(*cluster.dead, wait=False)
    time.sleep(20)
    if (rows := eventually(lambda: cluster.rows("SELECT count(*) FROM t", timeout_ms=5000), "an answer")) != [[60]]:
        pytest.fail(f"a wrong answer, which the mark of bug 334 does not excuse: {rows}")
    for peer in ALL if is_declared else ():
        assert eventually(lambda peer=peer: cluster.rows("SELECT count(*) FROM t", peer=peer, timeout_ms=5000), "an answer") == [[60]]


@pytest.mark.parametrize("blackout", [False, True])
def test_without_a_restore_the_recovery_goes_on(start_cluster, tmp_path, blackout):
    cluster = crash_in_recover(start_cluster, tmp_path, "with_its_new_log")
    cluster.kill(*cluster.healthy() if blackout else ())
    cluster.restart(*cluster.dead)
    eventually(lambda: len(cluster.status()["catalog"]["voters"]) == 13, "all voters")
    cluster.ask("CREATE TABLE since (a INT, b INT)")
