"""How many messages in a row a query waits for while appends run. Every link is given a delay that dwarfs all work."""
import contextlib
import json
import re
import statistics
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import eventually

LEAST_ROUNDS, MOST_ROUNDS = 31, 60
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


def slowed(start_cluster, peers, cell_size, hop_ms):
    """A cluster whose links have this delay, and a function that counts a query's hops there."""
    cluster = start_cluster(peers=peers, flags=["--cell-size", cell_size, "--drag", "--grace-seconds", 3600])
    cluster.ask(f"CREATE TABLE t (ts TIMESTAMP, w INT, k INT, v INT, {FAMILIES})")
    for peer in range(peers):
        cluster.deliver("t", ROWS, peer=peer)
        cluster.ask(QUERIES["coded"], peer=peer)
    # The peer that has read the fewest marks is no feeder, and has the longest way.
    root = min(set(range(peers)) - voters_of(cluster), key=lambda peer: calls(cluster, peer, "catalog.exchange"))
    for peer in range(peers):
        cluster.drag(peer, round_trip_ms=hop_ms)

    def hops(sql):
        """Links that have suddenly become slow would set off hedges."""
        reply = cluster.request("/v1/sql", json.dumps({"sql": sql, "hedges": False}), peer=root)
        return round(reply["stats"]["elapsed_ms"] / hop_ms, 1)

    eventually(lambda: hops(QUERIES["coded"]) >= 4, "the links to be slow")
    return cluster, hops


def voters_of(cluster):
    return {int(voter[1:]) for voter in eventually(cluster.status, "the status")["catalog"]["voters"]}


@pytest.mark.own_cores(2)
def test_a_query_waits_for_few_hops_in_one_cell(start_cluster):
    (cluster, hops), most = slowed(start_cluster, 70, 70, hop_ms=60), dict(zip(QUERIES, [4, 4, 6], strict=True))
    with appending(cluster, range(0, 70, 7)):
        counted = {name: [hops(sql)] for name, sql in QUERIES.items()}
        for _ in range(MOST_ROUNDS):
            for name, sql in QUERIES.items():
                if len(counted[name]) < LEAST_ROUNDS or min(counted[name]) >= most[name] + 1.5:
                    counted[name].append(hops(sql))
    # An entry that commits while the marks are read costs a round trip more. Over such links that is common, so the
    # fewest count. Some member's view is always behind, so a pull or a confirmation on the path would add two to every one.
    assert all(min(counted[name]) < most[name] + 1.5 for name in QUERIES), counted
    assert all(statistics.median(counted[name]) < most[name] + 3 for name in QUERIES), counted


@pytest.mark.own_cores(2)
def test_a_query_waits_for_few_hops_in_two_cells(start_cluster):
    """Most of these queries meet a commit, and rightly take two hops more. That leaves one hop for all their work, so a hop is long."""
    (cluster, hops), most = slowed(start_cluster, 42, 21, hop_ms=150), dict(zip(QUERIES, [8, 8, 10], strict=True))
    writer = min(voters_of(cluster))

    def after_a_commit(sql):
        """The members' views still lack it."""
        cluster.deliver("t", ROWS, peer=writer)
        return hops(sql)

    calm = {name: [after_a_commit(sql) for _ in range(5)] for name, sql in QUERIES.items()}
    assert all(min(calm[name]) < most[name] + 1.5 for name in QUERIES), calm
    with appending(cluster, range(0, 42, 7)):
        rounds = [{name: hops(sql) for name, sql in QUERIES.items()} for _ in range(LEAST_ROUNDS)]
    print(calm, rounds)
    assert all(statistics.median(it[name] for it in rounds) < most[name] + 3 for name in QUERIES), rounds
