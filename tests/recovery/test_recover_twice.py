"""A second `recover` finds only a log with the end that the first gave up, and must give that end up again."""
import pytest
from lost_end import PATIENT, LostEnd, ask, await_sealed, await_search, by_every_route, files, given_up, recover_without_logs, voters_now

from cluster import NO_DETOURS, eventually
from recovery.lost_end import put_log_back, start_without_its_log


@pytest.mark.parametrize("purged", [False, True], ids=["in_the_trash", "purged"])
def test_it_keeps_what_the_first_kept(start_cluster, tmp_path, purged):
    cluster = start_cluster(peers=22, flags=["--stripe-rows", 10, *PATIENT, *NO_DETOURS])
    append = lambda value, rows: eventually(lambda: cluster.append("t", "a,b,c\n" + f"{value},1,1\n" * rows, producer="p", sequence=value), "a reply")
    census = lambda table: by_every_route(cluster, f"SELECT a, count(*) FROM {table} GROUP BY 1 ORDER BY 1")
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (a INT, b INT, c INT)")
    append(1, 4)
    end = LostEnd(cluster)
    for value, rows in (2, 6), (3, 10), (4, 3):
        append(value, rows)
    await_sealed(cluster, but=1)
    # In the lost end a voter dies, and another peer takes its place. That peer is off during the first recovery.
    cluster.kill(end.voters[-1])
    [away] = eventually(lambda: set(voters_now(cluster)) - set(end.voters), "a new voter")
    cluster.restart(end.voters[-1])
    cluster.kill(away)
    end.recover()
    if purged:
        start_without_its_log(cluster, away, tmp_path)
        ask(cluster, "PURGE TRASH")
        left = lambda peer: len(files(cluster, peer, "fragments/*") + files(cluster, peer, "log/*"))
        eventually(lambda: max(map(left, cluster.healthy())) == 1, "the members to delete what was given up")
    eventually(lambda: len(voters_now(cluster)) == 13 and cluster.status()["catalog"]["complete"], "new voters")

    voters = [voter for voter in voters_now(cluster) if voter != away]
    cluster.kill(*voters)
    if purged:
        cluster.kill(away)
        put_log_back(cluster, away, tmp_path)
    recover_without_logs(cluster, voters, [away, *voters])
    await_search(cluster)
    cluster.await_whole()
    assert census("t") == [[1, 4]]
    append(4, 3)
    assert census("t") == [[1, 4], [4, 3]], "a retry of what was given up is stored"
    # A purge leaves the six rows that were sealed into one file with the kept ones, so they are found again.
    assert given_up(cluster) == [("t", 6 if purged else 19)]
    if not purged:
        ask(cluster, "UNDROP TABLE t AS lost")
        assert census("lost") == [[2, 6], [3, 10], [4, 3]]
