"""Votes are handed on in turn, so that no machine takes a voter's writes for long. Clients notice nothing."""
from cluster import eventually
from installation import Tally

PEERS = 28


def voters(cluster):
    return set(cluster.status()["catalog"]["voters"])


def test_every_founder_hands_its_vote_on_under_appends_and_the_heirs_survive_a_blackout(start_cluster):
    cluster = start_cluster(peers=PEERS, flags=["--vote-turn-seconds", 10])
    tally, founders = Tally(cluster), voters(cluster)

    def have_all_left():
        tally.add(rows=10)
        tally.check()
        founders.intersection_update(voters(cluster))
        return not founders

    eventually(have_all_left, "the founders' turns to end", every=0.2)
    cluster.kill(*range(PEERS))
    cluster.restart(*range(PEERS))
    tally.add(rows=10)
    tally.check()
