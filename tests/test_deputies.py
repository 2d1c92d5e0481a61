"""Feeders that are relaying already hand rounds to other peers of their cell."""
import re
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from record_tools import feeders_and_followers

QUERIES = {"SELECT count(*), sum(v) FROM t": [[1000, 2000]], "SELECT k, max(v) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 1": [[1, 2]]}


def censuses(cluster, peer):
    found = re.search(r'request="query.census"} (\d+)', cluster.request("/metrics", peer=peer))
    return int(found[1]) if found else 0


def test_overlapping_rounds_are_spread_and_outlive_their_deputies(start_cluster):
    cluster = start_cluster(peers=56, flags=["--cell-size", 28, "--drag", "--grace-seconds", 3600])
    cluster.ask("CREATE TABLE t (k INT, v INT)")
    feeders, followers = eventually(lambda: feeders_and_followers(cluster), "a cell whose feeders do not vote")
    cluster.deliver("t", "k,v\n" + "1,2\n" * 1000, peer=followers[0])
    roots = [peer for peer in cluster.healthy() if peer not in feeders + followers][:12]
    for peer in cluster.healthy():
        cluster.drag(peer, round_trip_ms=10)

    def ask(turn):
        sql = list(QUERIES)[turn % 2]
        assert eventually(lambda: cluster.rows(sql, peer=roots[turn // 2 % len(roots)]), "an answer") == QUERIES[sql]

    def ask_at_once():
        with ThreadPoolExecutor(24) as pool:
            list(pool.map(ask, range(240)))

    ask_at_once()
    # A round has 13 or 14 censuses, and a peer that was only a rival has asked for few.
    deputies = [peer for peer in followers if censuses(cluster, peer) > 100]
    assert len(deputies) >= 3, deputies

    cluster.kill(deputies[0])
    with cluster.while_frozen(deputies[1]):
        ask_at_once()
