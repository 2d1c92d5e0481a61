"""Promise 83: clocks that gain a little at a time expire nothing early."""
import time

from installation import within
from trash.trash_helpers import TimeServer


def test_small_steps_add_up_to_a_lead(start_cluster, tmp_path):
    # With something in the trash, a tick comes every 12 seconds. The clocks gain 1.2 in that time.
    cluster = start_cluster(flags=["--trash-seconds", 96])
    server, began = TimeServer(cluster, tmp_path), time.monotonic()
    time.sleep(7)
    before = cluster.status()["clock_lead_seconds"]

    def has_a_lead():
        server.set(f"+{(time.monotonic() - began - 7) / 10:.2f}")
        return cluster.status()["clock_lead_seconds"] >= before + 4

    assert within(85, has_a_lead)
