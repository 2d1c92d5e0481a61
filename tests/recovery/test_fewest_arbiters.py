"""The numbers of arbiters in docs/recovery.md are enough to serve and to recover. Promise 189."""
import pytest

from cluster import eventually


def start(start_cluster, peers):
    """The cluster, which has a view, and its peers with the voters first."""
    cluster = start_cluster(peers=peers, flags=["--grace-seconds", 3600])
    eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
    cluster.ask("CREATE VIEW kept AS SELECT 7")
    for peer in range(peers):
        eventually(lambda peer=peer: cluster.ask("SELECT * FROM kept", peer=peer), "each peer to serve")
    return cluster, cluster.most_dispensable(peers)[::-1]


def leave(cluster, peers, restarted):
    cluster.freeze(*(off := [peer for peer in cluster.healthy() if restarted or peer not in peers]))
    cluster.kill(*off)
    if restarted:
        cluster.restart(*peers, wait=False)


def assert_serves(cluster):
    eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS later (a INT, b INT)"), "a commit")
    assert eventually(lambda: cluster.rows("SELECT * FROM kept"), "an answer") == [[7]]


@pytest.mark.parametrize(("peers", "left", "restarted"), [(14, 10, True), (16, 9, False), (16, 12, True), (18, 10, False), (18, 13, True),
                                                          (24, 13, False), (24, 16, True)])
def test_enough_to_serve(start_cluster, peers, left, restarted):
    cluster, order = start(start_cluster, peers)
    leave(cluster, order[:left], restarted)
    assert_serves(cluster)


@pytest.mark.parametrize(("peers", "left"), [(16, 9), (18, 10), (24, 13)])
def test_enough_to_recover(start_cluster, peers, left):
    cluster, order = start(start_cluster, peers)
    leave(cluster, order[-left:], restarted=False)
    eventually(lambda: cluster.request("/v1/catalog/recover", "{}", peer=order[-1]), "the recovery")
    assert_serves(cluster)
