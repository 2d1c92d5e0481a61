"""Promise 5: a producer's latest append, sent again to any peer, gets the first reply, also while a commit takes over half a second."""
import time
from pathlib import Path

import pytest

from core_tools import attempt


@pytest.mark.parametrize("case", ["far_peer", "control_near_peer", "control_no_earlier_outage"])
def test_a_retry_gets_the_first_reply(start_cluster, case):
    cluster = start_cluster(peers=15, flags=["--drag", "--grace-seconds", 900])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n1,2\n")
    members = [peer for peer in range(15) if any(Path(cluster.peers[peer]["dir"]).glob("log/*"))]
    one, other, asked = cluster.most_dispensable(3, members)
    if case != "control_no_earlier_outage":  # Afterwards the spare has stood in for two slots.
        with cluster.while_frozen(one):
            cluster.deliver("t", "a,b\n2,2\n")
        cluster.await_whole()
    cluster.kill(other)
    cluster.deliver("t", "a,b\n3,2\n")
    cluster.drag(asked, round_trip_ms=0 if case == "control_near_peer" else 550)
    time.sleep(5)
    cluster.deliver("t", "a,b\n4,2\n", peer=asked)

    send = lambda: cluster.append("t", "a,b\n5,2\n", producer="w", sequence=1, peer=asked)
    first = send()
    retries = [attempt(send) for _ in range(5)]
    assert retries == [first] * 5, str(retries)


@pytest.mark.parametrize("sync_ms, dead", [(600, 1), (0, 1), (600, 0)], ids=["slow_disks", "control_quick_disks", "control_nobody_dead"])
def test_so_it_does_with_too_few_peers_and_slow_disks(start_cluster, sync_ms, dead):
    cluster = start_cluster(flags=["--drag", "--grace-seconds", 900])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    send = lambda: cluster.append("t", "a,b\n5,2\n", producer="w", sequence=1)
    first = send()
    cluster.kill(*cluster.most_dispensable(dead))
    for peer in cluster.healthy():
        cluster.drag(peer, sync_ms=sync_ms)
    time.sleep(3)
    cluster.ask("CREATE TABLE the_catalog_commits (a INT, b INT)")
    retries = [attempt(send) for _ in range(5)]
    assert cluster.rows("SELECT count(*) FROM t") == [[1]]
    assert retries == [first] * 5, str(retries)
