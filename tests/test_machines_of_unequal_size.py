"""A machine is one loss, however many peers it runs."""
from cluster import eventually
from installation import Tally, install  # noqa: F401


def test_the_four_largest_machines_are_lost_in_a_blackout(install):
    cluster = install(14)
    large = [peer for _ in range(4) for peer in cluster.add_machine(4)]
    tally = Tally(cluster)
    tally.add(1000, 3)

    def is_safe():
        status = cluster.status()
        return status["peers"]["up"] == 30 and status["catalog"]["robust"] and not any(status["stripes"][key] for key in ("degraded", "crowded"))

    eventually(is_safe, "a status that says that any four may go")
    cluster.kill(*large, *range(14))
    cluster.restart(*range(14), wait=False)
    tally.check(timeout_ms=3000)


def test_the_catalog_is_not_called_robust_unless_it_can_lose_four_machines(install):
    cluster = install(7, 2)
    catalog = eventually(lambda: (it := cluster.status()["catalog"])["complete"] and it, "all voters and arbiters")
    assert not catalog["robust"]
