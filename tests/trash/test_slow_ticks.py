"""A catalog that is slow to commit is not taken for clocks that jump (bug 602)."""
import time

import pytest
from trash_helpers import create, in_trash, keep

from cluster import eventually


def test_slow_disks_do_not_delay_expiry(start_cluster):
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
    step = time.time() - time.monotonic() - offset
    if abs(step) > 2:
        pytest.skip(f"this machine's clock was set by {step:.0f} s meanwhile, which is a real jump")
    assert after <= before
