"""Promises 17, 18 and 116, when a restore has undone a `recover`."""
import pytest

from cluster import CSV
from operator_tools import copy_out, put_back
from recovery.lost_end import PATIENT, LostEnd, ask
from recovery.restoring import declare
from recovery.test_ids_after_a_restore import ALL, SUM, blackout, outcome
from trash.trash_helpers import FAKETIME


@pytest.fixture
def undone(start_cluster, tmp_path):
    """The restored cluster, and a snapshot and the `recovered_at` of the history that it has abandoned."""
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*ALL)
    cluster.await_whole()
    LostEnd(cluster).recover()
    old, recovered_at = cluster.deliver("t", "a,b\n1,1\n")["snapshot"], cluster.request("/v1/tables/t")["recovered_at"]
    blackout(cluster, tmp_path / "backup")
    return cluster, old, recovered_at


@pytest.mark.skipif(not FAKETIME, reason="it needs libfaketime")
def test_no_later_blackout_brings_its_numbers_within_reach(undone):
    cluster, old, _ = undone
    commands = [peer["argv"] for peer in cluster.peers]
    for later in "+59h", "+3650d":
        for peer, command in zip(cluster.peers, commands, strict=True):
            peer["argv"] = ["env", f"LD_PRELOAD={FAKETIME[0]}", f"FAKETIME={later}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", *command]
        blackout(cluster)
        assert not 0 <= old - cluster.deliver("t", "a,b\n1000,1\n")["snapshot"] < 10**12
        assert outcome(lambda: cluster.ask(SUM, snapshot=old)) == "unknown_snapshot"


def test_the_next_recovery_does_not_pass_for_it(undone):
    cluster, old, recovered_at = undone
    cluster.await_whole()
    LostEnd(cluster).recover()
    assert cluster.deliver("t", "a,b\n1000,1\n")["snapshot"] > old
    send = lambda at: outcome(lambda: cluster.request(f"/v1/tables/t/rows?recovered_at={at}", "a,b\n1,1\n", CSV))
    assert [send(recovered_at), send(cluster.request("/v1/tables/t")["recovered_at"])] == ["unknown_snapshot", 1]


def test_numbers_do_not_fall(undone, tmp_path):
    cluster, old, _ = undone
    cluster.kill(*ALL)
    put_back(cluster, tmp_path / "backup", ALL)
    declare(cluster, ALL, old + 1)
    cluster.restart(*ALL)
    assert cluster.deliver("t", "a,b\n1000,1\n")["snapshot"] > old
    assert outcome(lambda: cluster.ask(SUM, snapshot=old)) == "unknown_snapshot"
