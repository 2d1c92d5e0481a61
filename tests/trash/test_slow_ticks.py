"""A catalog that is slow to commit is not taken for clocks that jump (bug 602)."""
import time

from trash_helpers import create, in_trash, keep

from cluster import eventually


def leads(start_cluster):
    """The clocks' lead before and with slow disks, or None if this machine's clock was set meanwhile, which is a real jump."""
    # A tick is due every second, and the row stays in the trash, where its age shows each tick.
    cluster = start_cluster(flags=["--drag", "--trash-seconds", 8, "--expiry-seconds", 3600])
    create(cluster, "t", 9)
    keep(cluster, "t", "1 day")

    def lead_after_three_ticks():
        ages = set()
        eventually(lambda: ages.update(entry["age_seconds"] for entry in in_trash(cluster, "t")) or len(ages) > 3, "three ticks", every=0.3)
        return eventually(cluster.status, "the status")["clock_lead_seconds"]

    offset = time.time() - time.monotonic()
    before = lead_after_three_ticks()
    for peer in cluster.healthy():
        cluster.drag(peer, sync_ms=2200)
    after = lead_after_three_ticks()
    return (before, after) if abs(time.time() - time.monotonic() - offset) <= 2 else None


def test_slow_disks_do_not_delay_expiry(start_cluster):
    measured = leads(start_cluster) or leads(start_cluster)
    assert measured, "this machine's clock was set during both measurements"
    before, after = measured
    assert after <= before
