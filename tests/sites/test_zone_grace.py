"""A zone that is out has a longer grace than a lone peer, and is then repaired without a failed query."""
from cluster import eventually
from installation import Tally

PEERS, ZONE = 28, 2
ZONES = [f"p{peer}=site-{peer // ZONE}" for peer in range(PEERS)]


def holders(cluster):
    return {peer for peer in cluster.healthy() if "\nshardcount_sealed_fragments 0" not in cluster.request("/metrics", peer=peer)}


def stripes_once_still(cluster):
    def still():
        stripes = cluster.status()["stripes"]
        return not stripes["moving"] and not stripes["unsealed"] and stripes

    return eventually(still, "moves and seals to end")


def filled(start_cluster, zone_grace):
    flags = ["--grace-seconds", 12, "--zone-grace-seconds", zone_grace, "--stripe-rows", 100, "--loose-stripes", 4]
    cluster = start_cluster(peers=PEERS, flags=flags)
    cluster.command("zones", *ZONES)
    eventually(lambda: all(zone["can_be_lost"] and zone["voters"] <= 2 for zone in cluster.status()["zones"]), "the votes to spread")
    tally = Tally(cluster)
    tally.add(times=3)
    stripes_once_still(cluster)
    return cluster, tally


def mates(peer):
    return range(peer - peer % ZONE, peer - peer % ZONE + ZONE)


def test_a_lone_peer_is_replaced_while_a_zone_that_went_out_before_it_is_waited_for(start_cluster):
    cluster, tally = filled(start_cluster, zone_grace=3600)
    members = holders(cluster)
    zone = mates(min(members))
    lone = max(members)
    cluster.kill(*zone)
    eventually(lambda: len(cluster.status()["peers"]["down"]) == ZONE, "the zone to be marked down")
    cluster.kill(lone)
    eventually(lambda: holders(cluster) - members, "a newcomer")
    assert stripes_once_still(cluster)["degraded"] == 3
    assert len(holders(cluster) - members) == 1
    tally.check()
    cluster.restart(*zone)
    eventually(lambda: not cluster.status()["stripes"]["degraded"], "the zone's fragments to count again")


def test_a_zone_that_outstays_its_grace_is_repaired_into_the_others(start_cluster):
    cluster, tally = filled(start_cluster, zone_grace=20)
    cluster.kill(*mates(min(holders(cluster))))
    eventually(lambda: len(cluster.status()["peers"]["down"]) == ZONE, "the zone to be marked down")

    def repaired():
        tally.check()
        return not cluster.status()["stripes"]["degraded"]

    eventually(repaired, "the zone's fragments to be rebuilt", every=0.5)
    assert len(holders(cluster)) == 14
