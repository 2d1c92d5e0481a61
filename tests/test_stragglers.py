"""A peer on a slow link or disk is done without while that can be, and is waited for when it cannot."""
import time

import pytest

from cluster import eventually
from test_repair import Table

FLAGS = ["--drag", "--stripe-rows", 600]
# It is not linear, so it needs holders, and every peer holds a slice of one of these columns.
EXTREMES = "SELECT max(at), max(n), max(note) FROM t"


@pytest.mark.own_cores(2)
def test_queries_go_round_a_slow_link_or_disk_until_it_recovers(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    Table(cluster).fill(20)
    expected = cluster.rows(EXTREMES)

    def is_rebuilt(**slowness):
        # A change of the drag empties the slow disk's cache.
        cluster.drag(11, **slowness)
        time.sleep(0.25)
        answer = cluster.ask(EXTREMES, peer=0)
        assert answer["rows"] == expected
        return "rebuilt" in answer["stats"]["routes"]

    for kind in ("round_trip_ms", "seek_ms"):
        eventually(lambda: all(is_rebuilt(**{kind: 100 + turn}) for turn in range(8)), "p11 to be left out")
        eventually(lambda: not is_rebuilt(), "p11 to be asked again")


def test_a_slow_peer_that_is_needed_is_waited_for(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    table = Table(cluster).fill(8)
    cluster.drag(9, round_trip_ms=600)
    table.fill(2)
    cluster.kill(10, 11, 12, 13)
    table.check()


def test_appends_keep_a_slow_peer_when_the_cell_has_no_other(start_cluster):
    cluster = start_cluster(peers=18, flags=[*FLAGS, "--grace-seconds", 900])
    table = Table(cluster).fill(8)
    cluster.kill(14, 15, 16, 17)
    cluster.drag(9, round_trip_ms=300)
    table.fill(1)
    # Not `fill`, which would send again after a refusal.
    for _ in range(10):
        cluster.append("t", "at,n,note\n2027-01-04 09:00:00,1,odd\n", peer=0)
    table.check()
