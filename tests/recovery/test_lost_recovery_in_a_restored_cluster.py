"""Bug 199 in a cluster that was once restored: the log of a recovery that was lost must not outrank that of a later one."""
from cluster import eventually
from recovery.lost_end import LostEnd, ask, recover_without_logs, start_patient, status, voters_now
from recovery.restoring import above_all, declare

EVERYONE = range(18)


def await_voters(cluster):
    eventually(lambda: len(voters_now(cluster)) == 13 and cluster.status()["catalog"]["writable"], "13 voters")


def test_recover_keeps_what_four_voters_have(start_cluster):
    cluster = start_patient(start_cluster, peers=len(EVERYONE))
    after = above_all(cluster) + 10**13
    cluster.kill(*EVERYONE)
    declare(cluster, EVERYONE, after)
    cluster.restart(*EVERYONE)
    cluster.deliver("t", "b,v\n1,1\n")

    # The first recovery works for a while, and has a few elections.
    end = LostEnd(cluster)
    end.recover()
    for _ in range(2):
        eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
        leader = int(status(cluster)["catalog"]["leader"][1:])
        cluster.kill(leader)
        cluster.restart(leader)
        cluster.deliver("t", "b,v\n2,1\n")

    # It is lost too, but for one voter, which is off. So the second goes on from the same old logs.
    voters, keepers = voters_now(cluster), end.voters[1:5]
    away = max(set(voters) - set(keepers))
    lost = [voter for voter in voters if voter not in (away, *keepers)]
    cluster.kill(away, *keepers, *lost)
    for file, content in end.logs.items():
        file.write_bytes(content)
    recover_without_logs(cluster, lost, keepers + lost)
    await_voters(cluster)
    cluster.deliver("t", "b,v\n3,1\n")
    counts = lambda: ask(cluster, "SELECT b, count(*) FROM t GROUP BY b ORDER BY b")["rows"]
    assert counts() == [[1, 1], [3, 1]]
    ask(cluster, "CREATE VIEW afterwards AS SELECT 1 AS one")

    # Nine voters lose their logs. The operator starts every peer that there is.
    lost = voters_now(cluster)[:9]
    cluster.kill(*lost)
    recover_without_logs(cluster, lost, [*lost, away])
    assert counts() == [[1, 1], [3, 1]]
