"""A second `recover` finds the log whose end the first one gave up. The members have deleted that end's rows since."""
import time
from pathlib import Path

from cluster import eventually
from recovery.lost_end import put_log_back, start_without_its_log
from test_after_recover_numbers_reused import PATIENT, Lapse
from test_lost_log import recover, voters_of, wipe_catalogs


def test_a_second_recovery_keeps_no_rows_that_the_first_had_deleted(start_cluster, tmp_path):
    cluster = start_cluster(peers=22, flags=["--stripe-rows", 10, *PATIENT])
    cluster.ask("CREATE TABLE t (a INT, b INT, c INT)")
    cluster.deliver("t", "a,b,c\n" + "1,1,1\n" * 10)
    lapse = Lapse(cluster)
    # In the lost end a voter dies, and another peer takes its place.
    cluster.kill(lapse.voters[-1])
    [away] = eventually(lambda: set(voters_of(cluster)) - set(lapse.voters), "a new voter")
    cluster.restart(lapse.voters[-1])
    cluster.deliver("t", "a,b,c\n" + "2,2,2\n" * 10)
    time.sleep(2)  # for every voter to note that commit
    fragments = lambda: [len(list(Path(cluster.peers[peer]["dir"], "fragments").glob("*"))) for peer in cluster.healthy()]
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "the stripes to be sealed")

    # The new voter is off during the first recovery. The kept log does not name it, so it is not among those "given up".
    cluster.kill(away)
    lapse.recover()
    count = lambda: cluster.rows("SELECT count(*) FROM t")
    assert eventually(count, "an answer") == [[10]]
    start_without_its_log(cluster, away, tmp_path)
    eventually(lambda: cluster.ask("PURGE TRASH"), "a purge")
    eventually(lambda: max(fragments()) == 1, "the members to delete what was given up")
    eventually(lambda: len(voters_of(cluster)) == 13 and cluster.status()["catalog"]["complete"], "new voters")

    # The new voters lose their logs too. The operator starts every peer that there is.
    voters = [voter for voter in voters_of(cluster) if voter != away]
    cluster.kill(away, *voters)
    put_log_back(cluster, away, tmp_path)
    wipe_catalogs(cluster, voters)
    cluster.restart(away, *voters, wait=False)
    recover(cluster, [away, *voters])
    eventually(lambda: cluster.status()["peers"]["up"] == 22 and cluster.status()["catalog"]["complete"], "all peers")
    assert eventually(count, "an answer") == [[10]]
