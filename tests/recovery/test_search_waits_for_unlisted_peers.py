"""Peers whose joining was given up are not known to be silent, so the rows that need them must keep the search open."""
import time

from cluster import eventually
from installation import within
from recovery.lost_end import LostEnd, ask, files, given_up, status


def order(cluster, verb, peers, until=lambda _: True):
    for peer in peers:
        eventually(lambda peer=peer: until(cluster.request(f"/v1/peers/p{peer}/{verb}", "")), f"the order to {verb} p{peer}")


def drain(cluster, peers):
    order(cluster, "drain", peers)
    order(cluster, "drain", peers, until=lambda left: not any(left.values()))


def test_given_up_rows_on_peers_that_joined_in_the_lost_end_outlast_the_search(start_cluster):
    cluster = start_cluster(peers=19, flags=["--trash-seconds", 15])
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (a INT, b INT, c INT)")
    newcomers = cluster.most_dispensable(5)
    drain(cluster, newcomers)
    cluster.kill(*newcomers)
    order(cluster, "remove", newcomers)
    end = LostEnd(cluster)
    cluster.restart(*newcomers, empty=True)
    drain(cluster, end.voters[8:])
    cluster.deliver("t", "a\n" + "1\n" * 7)
    assert all(files(cluster, peer, "log/*") for peer in newcomers)
    cluster.kill(*newcomers)
    end.recover(blackout=True)
    assert status(cluster)["salvage"]["unreadable_rows"] == 7
    ask(cluster, "RESUME EXPIRY")
    within(30, lambda: not status(cluster)["salvage"])
    time.sleep(5)
    cluster.restart(*newcomers)
    assert within(30, lambda: given_up(cluster) == [("t", 7)])
