"""Promise 23: appends go on while at most 4 peers are slow, also if those are the leader and a cell's feeders."""
import random
import threading
import time

from cluster import eventually
from record_tools import feeders_and_followers, outcomes


def test_appends_go_on(start_cluster):
    cluster, done = start_cluster(peers=60, flags=["--cell-size", 30, "--grace-seconds", 900]), threading.Event()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n1,2\n")
    feeders, followers = eventually(lambda: feeders_and_followers(cluster), "a cell whose feeders do not vote")
    leader = int(cluster.status()["catalog"]["leader"][1:])
    slow = [leader, *feeders]

    def stutter(peer):  # As a quota of processor time does.
        while not done.wait(0.03):
            with cluster.while_frozen(peer):
                time.sleep(random.uniform(0.6, 0.9))

    threads = [threading.Thread(target=stutter, args=[peer]) for peer in slow]
    [thread.start() for thread in threads]
    try:
        counts = outcomes(lambda peer: cluster.append("t", "a,b\n1,2\n", peer=peer), followers[3:13], seconds=30, pause=0.3)
    finally:
        done.set()
        [thread.join() for thread in threads]
    print("stored", eventually(lambda: cluster.rows("SELECT count(*) - 1 FROM t"), "a count"), "leader", leader, cluster.status()["catalog"]["leader"])
    assert "no_quorum" not in counts, counts
