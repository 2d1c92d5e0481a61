"""How many messages in a row a query waits for while appends run. Every link is given a delay that dwarfs all work."""
import contextlib
import json
import re
import statistics
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import eventually

HOP_MS, LEAST_ROUNDS, MOST_ROUNDS = 60, 31, 60
FAMILIES = "FAMILY times (ts), FAMILY counts (k, v), FAMILY others (w)"
ROWS = "ts,w,k,v\n" + "".join(f"2027-01-01 00:{minute:02}:00,1,{minute % 3},1\n" for minute in range(60))
QUERIES = {
    "coded": "SELECT sum(v) FROM t",
    "one family": "SELECT k, sum(v) FROM t GROUP BY 1",
    "ragged ends": "SELECT k, sum(v) FROM t WHERE ts >= '2027-01-01 00:10:30' AND ts < '2027-01-01 00:50:30' GROUP BY 1",
}


def calls(cluster, peer, name):
    found = re.search(rf'request="{name}"}} (\d+)', cluster.request("/metrics", peer=peer))
    return int(found[1]) if found else 0


@contextlib.contextmanager
def appending(cluster, writers):
    stop = threading.Event()

    def write(peer):
        while not stop.is_set():
            cluster.deliver("t", ROWS, peer=peer)

    with ThreadPoolExecutor(len(writers)) as pool:
        writing = [pool.submit(write, peer) for peer in writers]
        try:
            yield
        finally:
            stop.set()
        for writer in writing:
            writer.result()


def hops_of(cluster, limits):
    """For each query, the hops of each time that it was asked. They take `LEAST_ROUNDS` turns, and more until each has been under its limit."""
    cluster.ask(f"CREATE TABLE t (ts TIMESTAMP, w INT, k INT, v INT, {FAMILIES})")
    peers = range(len(cluster.peers))
    for peer in peers:
        cluster.deliver("t", ROWS, peer=peer)
        cluster.ask(QUERIES["coded"], peer=peer)
    # The peer that has read the fewest marks is no feeder, and has the longest way.
    voters = {int(voter[1:]) for voter in cluster.status()["catalog"]["voters"]}
    root = min(set(peers) - voters, key=lambda peer: calls(cluster, peer, "catalog.exchange"))
    for peer in peers:
        cluster.drag(peer, round_trip_ms=HOP_MS)

    def hops(sql):
        """Links that have suddenly become slow would set off hedges."""
        reply = cluster.request("/v1/sql", json.dumps({"sql": sql, "hedges": False}), peer=root)
        return round(reply["stats"]["elapsed_ms"] / HOP_MS, 1)

    with appending(cluster, peers[::7]):
        eventually(lambda: hops(QUERIES["coded"]) >= 4, "the links to be slow")
        counted = {name: [hops(sql)] for name, sql in QUERIES.items()}
        for _ in range(MOST_ROUNDS):
            for name, sql in QUERIES.items():
                if len(counted[name]) < LEAST_ROUNDS or min(counted[name]) >= limits[name]:
                    counted[name].append(hops(sql))
        return counted


@pytest.mark.own_cores(2)
@pytest.mark.parametrize(("peers", "cell_size", "most"), [(42, 21, [8, 8, 10]), (70, 70, [4, 4, 6])], ids=["two-cells", "one-cell"])
def test_a_query_waits_for_few_hops(start_cluster, peers, cell_size, most):
    limits = {name: hops + 1.5 for name, hops in zip(QUERIES, most, strict=True)}
    counted = hops_of(start_cluster(peers=peers, flags=["--cell-size", cell_size, "--drag", "--grace-seconds", 3600]), limits)
    print(counted)
    # An entry that commits while the marks are read costs a round trip more. Over such links that is common, so the
    # fewest count. Some member's view is always behind, so a pull or a confirmation on the path would add two to every one.
    assert all(min(counted[name]) < limit for name, limit in limits.items()), counted
    assert all(statistics.median(counted[name]) < hops + 3 for name, hops in zip(QUERIES, most, strict=True)), counted
