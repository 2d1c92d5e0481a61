"""With a voter dead for good, the others restart, and the cluster goes on without an operator."""
from cluster import eventually, refused
from installation import within


def start_without_a_voter(start_cluster):
    """A cluster with one row, and its voters. The leader comes first, and the last is the one to lose."""
    cluster = start_cluster(peers=16)
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n1,2\n")
    catalog = cluster.status()["catalog"]
    voters = [int(voter[1:]) for voter in sorted(catalog["voters"], key=lambda voter: voter != catalog["leader"])]
    cluster.kill(voters.pop())
    return cluster, voters


def assert_serves_and_lost_nothing(cluster):
    cluster.deliver("t", "a,b\n1,2\n")
    assert eventually(lambda: cluster.rows("SELECT count(*) FROM t"), "an answer") == [[2]]
    eventually(lambda: cluster.status()["catalog"]["robust"], "the dead voter to be replaced")
    assert cluster.status()["catalog"]["lost_snapshot"] is None


def test_after_a_power_cut(start_cluster):
    cluster, voters = start_without_a_voter(start_cluster)
    others = [peer for peer in cluster.healthy() if peer not in voters[:3]]
    cluster.kill(*cluster.healthy())
    cluster.restart(*voters[:3], empty=True, wait=False)
    cluster.restart(*others)
    assert_serves_and_lost_nothing(cluster)


def test_after_four_more_restart_at_once_and_they_are_not_ready_before_they_vote(start_cluster):
    cluster, voters = start_without_a_voter(start_cluster)
    returning = voters[1:5]
    cluster.kill(*returning)
    # The voters that still run can tell it its cell, but are too few to let it vote.
    cluster.restart(returning[0], wait=False)
    eventually(lambda: "shardcount_snapshot 0" not in cluster.request("/metrics", peer=returning[0]), "its cell")
    assert refused(cluster.request, "/v1/ready", peer=returning[0]).code == "no_quorum"
    cluster.restart(*returning[1:])
    assert_serves_and_lost_nothing(cluster)


def test_a_rolling_restart_that_waits_for_ready_never_takes_the_quorum(start_cluster):
    cluster, voters = start_without_a_voter(start_cluster)
    for peer in voters:
        cluster.kill(peer)
        cluster.restart(peer, wait=False)
        eventually(lambda: cluster.request("/v1/ready", peer=peer) == {}, "it to be ready")
    assert cluster.rows("SELECT count(*) FROM t") == [[1]]
    assert_serves_and_lost_nothing(cluster)


def test_a_catalog_that_is_called_robust_just_after_a_death_bears_four_more_and_a_power_cut(start_cluster):
    cluster = start_cluster(peers=16)
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    voters = cluster.status()["catalog"]["voters"]
    cluster.kill(next(peer for peer in cluster.healthy() if f"p{peer}" not in voters))
    eventually(lambda: cluster.status()["catalog"]["robust"], "a robust catalog")
    living = cluster.healthy()
    cluster.kill(*living)
    cluster.restart(*living[4:], wait=False)
    assert eventually(lambda: cluster.rows("SELECT count(*) FROM t"), "an answer") == [[0]]


def test_a_catalog_with_all_its_voters_is_not_robust_on_thirteen_peers(start_cluster):
    """After a blackout it takes ten peers, so it could spare only three."""
    cluster = start_cluster(peers=14)
    [bystander] = cluster.most_dispensable(1)
    cluster.kill(bystander)
    eventually(lambda: cluster.status()["peers"]["up"] == 13, "the death to show")
    assert not within(3, lambda: (catalog := cluster.status()["catalog"])["robust"] or catalog["complete"])
    cluster.restart(bystander)
    eventually(lambda: cluster.status()["catalog"]["robust"], "a robust catalog")
