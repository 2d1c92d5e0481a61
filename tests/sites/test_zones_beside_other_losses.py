"""Status says that a zone can be lost only if that is so with the peers that are out already (bug 3050)."""
from cluster import eventually
from recovery.lost_end import PATIENT, status


def test_no_zone_is_spare_that_appends_or_the_catalog_need_now(start_cluster):
    cluster = start_cluster(peers=18, flags=PATIENT)
    names = ["large"] * 4 + [f"small{peer}" for peer in range(4, 18)]
    cluster.command("zones", *(f"p{peer}={name}" for peer, name in enumerate(names)))
    needed = lambda: {zone["name"]: zone["out_elsewhere"] for zone in status(cluster)["zones"] if not zone["can_be_lost"]}
    eventually(lambda: all(zone["can_be_lost"] for zone in cluster.status()["zones"]), "all zones to be spare")
    (peer,) = cluster.most_dispensable(1, range(4, 18))
    cluster.kill(peer)
    assert not next(zone for zone in status(cluster)["zones"] if zone["name"] == "large")["can_be_lost"]
    eventually(lambda: needed() == {"large": 1}, "only the large zone to be needed")
    assert "peers elsewhere are away" in cluster.command("zones")
    cluster.restart(peer)
    eventually(lambda: not needed(), "it to be spare again")


def test_nor_one_that_a_stripe_needs(start_cluster):
    cluster = start_cluster(peers=24, flags=PATIENT)
    cluster.command("zones", *(f"p{peer}=z{peer % 4}" for peer in range(24)))
    eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (a INT, b INT)"), "a table")
    cluster.deliver("t", "a,b\n1,2\n")
    eventually(lambda: all(zone["can_be_lost"] for zone in cluster.status()["zones"]), "all zones to be spare")
    # Of 14 members, two zones have four. So one of those is beside any zone that is off.
    cluster.kill(*range(0, 24, 4))
    others = status(cluster)["zones"][1:]
    assert not any(zone["can_be_lost"] for zone in others)
    assert any(zone["stripes_at_risk"] for zone in others)
