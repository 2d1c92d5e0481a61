"""`restore` is run for every peer, and some that have no copy keep the directories that they had."""
import shutil

import pytest

from cluster import eventually
from operator_tools import copy_out, outcome, put_back, status
from recovery.lost_end import PATIENT, LostEnd, ask, voters_now
from recovery.restoring import above_all, declare

ALL, COUNT, ROW = range(16), "SELECT count(*) FROM t", "a,b\n1,1\n"


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """It had one row at its backup."""
    cluster = start_cluster(peers=len(ALL), flags=PATIENT)
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", ROW)
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*ALL)
    return cluster


def counts(cluster):
    return {eventually(lambda peer=peer: cluster.rows(COUNT, peer=peer, timeout_ms=5000), "an answer")[0][0] for peer in ALL}


@pytest.mark.parametrize(("since", "kept", "emptied"), [("an_append", 1, 0), ("a_purge", 4, 0), ("a_purge", 1, 3), ("new_voters", 4, 0), ("a_recover", 2, 0)])
def test_they_take_nothing_from_the_copies(cluster, tmp_path, since, kept, emptied):
    abandoned = cluster.deliver("t", ROW)["snapshot"]
    if since == "a_purge":
        ask(cluster, "DROP TABLE t")
        ask(cluster, cluster.dated("PURGE TRASH"))
    elif since == "new_voters":
        cluster.command("drain", "--cancel", f"p{drain_a_voter(cluster)}")
    elif since == "a_recover":
        LostEnd(cluster).recover()
    after, leader = above_all(cluster), int(status(cluster)["catalog"]["leader"][1:])
    without = sorted(voters_now(cluster), key=lambda peer: peer != leader)[:kept + emptied]
    cluster.kill(*ALL)
    put_back(cluster, tmp_path / "backup", set(ALL) - set(without))
    for peer in without[kept:]:
        shutil.rmtree(cluster.peers[peer]["dir"])
    declare(cluster, ALL, after)
    cluster.restart(*ALL, wait=False)
    assert counts(cluster) == {1}
    assert cluster.deliver("t", ROW)["snapshot"] > after
    assert outcome(cluster, COUNT, snapshot=abandoned) == "unknown_snapshot"
    cluster.await_whole()
    cluster.kill(*ALL)
    cluster.restart(*ALL)
    assert counts(cluster) == {2}


def drain_a_voter(cluster):
    """Returns once another peer has its vote."""
    voter = voters_now(cluster)[3]
    cluster.request(f"/v1/peers/p{voter}/drain", "")
    eventually(lambda: voter not in voters_now(cluster), "another voter")
    return voter


def test_a_second_restore_with_the_same_number_shares_no_snapshot_and_no_log_with_the_first(cluster, tmp_path):
    """The number is ahead of the clock, as the manual has it, and one voter is left as the first restore made it."""
    after, given_out, restored = above_all(cluster) + 10**12, [], set(ALL)
    for _ in range(2):
        cluster.kill(*ALL)
        put_back(cluster, tmp_path / "backup", restored)
        declare(cluster, restored, after)
        cluster.restart(*ALL, wait=False)
        assert counts(cluster) == {1}
        given_out.append([cluster.deliver("t", ROW)["snapshot"] for _ in range(30)])
        restored.discard(int(status(cluster)["catalog"]["leader"][1:]))
    assert [outcome(cluster, COUNT, snapshot=it) for it in given_out[0]] == ["unknown_snapshot"] * 30
    assert counts(cluster) == {31}


def test_an_old_disk_beside_late_voters_does_not_take_a_restored_cluster_back(cluster, tmp_path):
    """One disk is bad in all, and at most four peers are away at a time. So five voters have never seen the restored catalog."""
    voters, after = voters_now(cluster), above_all(cluster)
    old, away, late = voters[4], voters[5:9], voters[9:]
    cluster.kill(*ALL)
    declare(cluster, ALL, after)
    copy_out(cluster, tmp_path / "declared", [old])
    cluster.restart(*set(ALL) - set(late))
    ask(cluster, "CREATE TABLE IF NOT EXISTS since (a INT, b INT)")
    cluster.kill(*cluster.healthy())

    put_back(cluster, tmp_path / "declared", [old])
    cluster.restart(*set(ALL) - set(away))
    assert outcome(cluster, "SELECT count(*) FROM since") == [[0]]
    cluster.restart(*away)
    assert status(cluster)["catalog"]["lost_snapshot"] is None
