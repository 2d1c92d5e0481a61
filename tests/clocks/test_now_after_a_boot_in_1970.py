"""Promise 32: clocks may say anything, and `now()` does not rest on a few wrong ones."""
import glob
import threading
import time

import pytest

from cluster import eventually
from core_tools import cut, restart_all_apart, start
from installation import own_network  # noqa: F401

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
SQL = "SELECT sum(bytes), extract(year FROM now())::INT FROM traffic WHERE ts >= now() - INTERVAL '1 hour'"
RIGHT = [[1, time.gmtime().tm_year]]


def with_rows(start_cluster):
    cluster = start_cluster(peers=28, flags=["--drag", "--grace-seconds", 900])
    cluster.ask("CREATE TABLE traffic (ts TIMESTAMP, port INT, bytes BIGINT)")
    cluster.deliver("traffic", f"ts,port,bytes\n{int(time.time()) - 300},1,1\n{int(time.time()) - 5 * 86400},1,1000\n")
    return cluster


def boots_in_1970(cluster, *peers):
    for peer in peers:
        cluster.peers[peer]["argv"][:0] = ["env", f"LD_PRELOAD={FAKETIME[0]}", "FAKETIME=@1970-01-02 00:00:00", "FAKETIME_DONT_FAKE_MONOTONIC=1",
                                           "NO_FAKE_STAT=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]


@pytest.mark.parametrize("wrong", [range(4), range(20, 24)], ids=["first_four", "control_four_others"])
def test_peers_with_right_clocks_answer_rightly_after_a_blackout(start_cluster, wrong):
    cluster = with_rows(start_cluster)
    time.sleep(5)
    cluster.kill(*range(28))
    boots_in_1970(cluster, *wrong)
    time.sleep(6)
    cluster.restart(*range(28))
    answers = {peer: eventually(lambda peer=peer: cluster.rows(SQL, peer=peer), "an answer") for peer in range(28) if peer not in wrong}
    assert not (bad := {peer: rows for peer, rows in answers.items() if rows != RIGHT}), f"{len(bad)} of 24 sound peers: {bad}"


@pytest.mark.parametrize("seconds", [1.2, 0], ids=["cut_for_a_second", "control"])
def test_one_wrong_clock_is_not_believed_for_lack_of_witnesses(own_network, start_cluster, seconds):
    cluster, peer = with_rows(start_cluster), 27
    restart_all_apart(cluster)
    boots_in_1970(cluster, peer)
    cluster.kill(peer)
    start(cluster, peer)
    eventually(lambda: cluster.request("/v1/ready", peer=peer) == {}, "the peer")
    time.sleep(3)
    cut(cluster, [(peer, other) for other in range(27) if seconds])
    (healing := threading.Timer(seconds, cut, [cluster, []])).start()
    rows = eventually(lambda: cluster.rows(SQL, peer=peer), "an answer")
    healing.join()
    assert rows == RIGHT
