"""23 and 25: a sound peer that comes back serves, though the peer that it follows has a narrow link. The view here has 2.4 MB."""
import re
import time

import pytest

from core_tools import add_labels, attempt, within


def sent(cluster, peer):
    return int(re.search(r"\nshardcount_peer_sent_bytes\S* (\d+)", cluster.request("/metrics", peer=peer))[1])


def ready_after_a_restart(cluster, peer, seconds):
    cluster.kill(peer)
    cluster.restart(peer, wait=False)
    return within(seconds, lambda: cluster.request("/v1/ready", peer=peer) == {})


def slow_down(start_cluster, count, upstreams):
    """Gives a cluster and a peer, the first `count` of whose upstreams are slow, or else as many other voters."""
    cluster = start_cluster(peers=20, flags=["--drag", "--grace-seconds", 900])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n1,2\n")
    add_labels(cluster, tables=5)
    time.sleep(3)
    [peer], found = cluster.most_dispensable(1), []
    for _ in range(count):
        with cluster.while_frozen(*found):
            before = {other: sent(cluster, other) for other in cluster.healthy() if other != peer}
            assert ready_after_a_restart(cluster, peer, 30) is not None
            found = found + [max(before, key=lambda other: sent(cluster, other) - before[other])]
    cluster.await_whole()
    catalog = cluster.status()["catalog"]
    others = [int(name[1:]) for name in catalog["voters"] if int(name[1:]) not in found and name != catalog["leader"]]
    for other in found if upstreams else others[:count]:
        cluster.drag(other, link_kib_s=32)
    return cluster, peer


@pytest.mark.parametrize("upstreams", [True, False], ids=["its_upstream", "control_another_voter"])
def test_it_answers_beside_one_slow_peer(start_cluster, upstreams):
    cluster, peer = slow_down(start_cluster, 1, upstreams)
    ready_after_a_restart(cluster, peer, 7)
    assert [attempt(cluster.rows, "SELECT count(*) FROM t", peer=peer) for _ in range(3)] == [[[1]]] * 3


@pytest.mark.parametrize("upstreams", [True, False], ids=["its_upstreams", "control_other_voters"])
def test_it_gets_ready_beside_two_slow_peers(start_cluster, upstreams):
    cluster, peer = slow_down(start_cluster, 2, upstreams)
    took = ready_after_a_restart(cluster, peer, 90)
    print("ready after", took)
    assert took is not None
