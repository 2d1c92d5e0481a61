"""A cluster that version 4 has restored takes appends while its peers get the new binary one by one."""
from cluster import eventually
from recovery.lost_end import PATIENT, ask, voters_now
from recovery.restoring import above_all, declare
from versions.upgrading import BINARIES, NEEDS

EVERYONE = range(14)


def leader_of(cluster):
    return int(eventually(lambda: (now := cluster.status()["catalog"])["complete"] and now["leader"], "a leader")[1:])


def restored_under_p0(start_cluster):
    """p0 leads about half of all new clusters, and as a rule stays the leader through a restore."""
    for _ in range(40):
        cluster = start_cluster(binary=BINARIES[4], flags=PATIENT)
        after = above_all(cluster)
        cluster.kill(*EVERYONE)
        declare(cluster, EVERYONE, after)
        cluster.restart(*EVERYONE)
        if leader_of(cluster) == 0:
            return cluster
        cluster.stop()
    raise AssertionError("p0 led none of the clusters")


@NEEDS[4]
def test_appends_go_on_when_the_first_voter_is_upgraded(start_cluster, binary):
    """An abstention used to name p0, which as the leader took it for its own vote."""
    cluster = restored_under_p0(start_cluster)
    ask(cluster, "CREATE TABLE t (ts TIMESTAMP, b INT, v INT)")
    cluster.deliver("t", "b,v\n1,1\n")

    first = next(voter for voter in voters_now(cluster) if voter != 0)
    cluster.kill(first)
    cluster.peers[first]["argv"][0] = str(binary)
    cluster.restart(first)
    eventually(lambda: cluster.request("/v1/ready", peer=first) is not None, "the upgraded voter to be ready")
    cluster.deliver("t", "b,v\n2,2\n")
