"""A cluster whose links or disks are all slow still takes an append."""
import time

import pytest

from installation import within


@pytest.mark.parametrize("slowness, kills_leader", [({"round_trip_ms": 400}, False), ({"sync_ms": 600}, True)], ids=["links", "election_on_slow_disks"])
def test_a_slow_cluster_takes_an_append(start_cluster, slowness, kills_leader):
    cluster = start_cluster(peers=18, flags=["--drag"])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    leader = int(cluster.status()["catalog"]["leader"][1:])
    for peer in cluster.healthy():
        cluster.drag(peer, **slowness)
    time.sleep(3)  # for every peer to read its file
    if kills_leader:
        cluster.kill(leader)
    assert within(20, lambda: cluster.append("t", "a,b\n1,2\n"))
