"""A query that has been let in is not given up halfway."""
from collections.abc import Callable

import pytest

from cluster import Cluster, Refused, refused
from known_issues import open_bug

ENDLESS = f"SELECT y, sum(length({'reverse(' * 20}repeat(s, 200000){')' * 20})) FROM t GROUP BY 1"


# Peers this starved may also be too slow to reply at all, which is bug 85.
@open_bug(2620, every_time=False, raises=(AssertionError, Refused, TimeoutError))
@pytest.mark.own_cores(2)
def test_an_endless_query_runs_until_its_timeout_beside_a_frozen_peer(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(peers=28, flags=["--cell-size", 14, "--stripe-rows", 600, "--threads", 1, "--grace-seconds", 5])
    cluster.ask("CREATE TABLE t (x BIGINT, y BIGINT, s VARCHAR)")
    for first in range(0, 18_000, 600):
        cluster.deliver("t", "x,y,s\n" + "".join(f"{x},{x % 7},word {x}\n" for x in range(first, first + 600)))
    with cluster.while_frozen(12):
        assert refused(cluster.ask, ENDLESS, timeout_ms=15_000, peer=6).code == "timeout"
