"""Queries that wait for the voters to return do not multiply at those voters."""
import re
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from core_tools import attempt

QUERIES = 32


def polls_by(cluster, peer):
    metrics = eventually(lambda: cluster.request("/metrics", peer=peer), "the metrics")
    return sum(map(int, re.findall(r'calls_total\{request="catalog.exchange"\} (\d+)', metrics)))


def test_a_voter_polls_the_others_once_for_all_who_wait(start_cluster):
    cluster = start_cluster()
    cluster.await_whole()
    silent, *rest = (int(voter[1:]) for voter in cluster.status()["catalog"]["voters"])
    cluster.kill(silent, *rest)
    [root] = cluster.healthy()
    began = time.monotonic()
    cluster.restart(*rest, wait=False)

    def ask(_):
        eventually(lambda: not isinstance(attempt(cluster.ask, "SELECT 1", peer=root), str), "an answer")

    with ThreadPoolExecutor(QUERIES) as pool:
        list(pool.map(ask, range(QUERIES)))
    took = time.monotonic() - began
    # One read that waits polls 13 voters 20 times a second.
    reads = max(polls_by(cluster, voter) for voter in rest) / took / (13 * 20)
    print(f"{reads:.1f} reads at once for {took:.0f} s, and {polls_by(cluster, root)} polls by the root")
    assert reads < 4
