"""A feeder that has lost its links to five members of a group holds up the queries that it relays, though other relays reach all 14."""
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import eventually
from core_tools import attempt, cut, restart_all_apart
from installation import own_network  # noqa: F401
from record_tools import feeders_and_followers

SQL = "SELECT count(*), sum(v) FROM t"


@pytest.mark.parametrize("links", ["none", "four", "all", "five"])
def test_it_costs_no_more_than_a_feeder_that_is_wholly_cut_off(own_network, start_cluster, links):
    cluster = start_cluster(peers=42, flags=["--cell-size", 21, "--grace-seconds", 3600])
    restart_all_apart(cluster)
    cluster.ask("CREATE TABLE t (k INT, v INT)")
    (feeder, *feeders), followers = eventually(lambda: feeders_and_followers(cluster), "a cell whose feeders do not vote")
    cluster.deliver("t", "k,v\n" + "1,2\n" * 1000, peer=followers[0])
    (group,) = cluster.ask_with({"sql": SQL, "trace": True})["stats"]["trace"]["decodings"]
    members = [peer for it in group["replies"] if (peer := int(it["peer"][1:])) not in (feeder, *feeders)]
    others = [peer for peer in cluster.healthy() if peer != feeder]
    beyond = {"none": [], "four": members[:4], "five": members[:5], "all": others}[links]
    roots = [peer for peer in others if peer not in members]
    for root in roots:
        eventually(lambda root=root: cluster.rows(SQL, peer=root), "an answer")

    def timed(root):
        began = time.monotonic()
        assert attempt(cluster.rows, SQL, peer=root) == [[1000, 2000]]
        return round(time.monotonic() - began, 2)

    cut(cluster, [(feeder, peer) for peer in beyond])
    with ThreadPoolExecutor(64) as pool:
        asked = [time.sleep(0.1) or pool.submit(timed, roots[n % len(roots)]) for n in range(120)]
    waits = sorted(it.result() for it in asked)
    print(f"{links}: the longest waits {waits[-3:]}; {sum(wait > 2 for wait in waits)} of {len(waits)} took over 2 s")
    assert waits[-1] < 3


def test_a_root_that_relays_for_its_only_cell_does_not_wait_for_its_dead_links(own_network, start_cluster):
    cluster = start_cluster(peers=21, flags=["--grace-seconds", 3600])
    restart_all_apart(cluster)
    cluster.ask("CREATE TABLE t (k INT, v INT)")
    cluster.deliver("t", "k,v\n" + "1,2\n" * 1000)
    (group,) = cluster.ask_with({"sql": SQL, "trace": True})["stats"]["trace"]["decodings"]
    voters = [int(voter[1:]) for voter in cluster.status()["catalog"]["voters"]]
    root = next(peer for peer in cluster.healthy() if peer not in voters)
    # It must still reach nine voters.
    members = sorted((peer for it in group["replies"] if (peer := int(it["peer"][1:])) != root), key=lambda peer: peer in voters)
    eventually(lambda: cluster.rows(SQL, peer=root), "an answer")

    cut(cluster, [(root, peer) for peer in members[:5]])
    for _ in range(5):
        began = time.monotonic()
        assert cluster.rows(SQL, peer=root) == [[1000, 2000]]
        assert time.monotonic() - began < 3
