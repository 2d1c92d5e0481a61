"""Whatever is asked, a peer keeps to 256 MiB of private memory, and what it answers is right."""
import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pytest

from cluster import Refused, eventually
from reference import Reference

LIMIT_MIB = 256
ROWS, APPEND_ROWS = 8_000_000, 500_000


def private_mib(peer):
    return int(Path(f"/proc/{peer['pid']}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10


@contextlib.contextmanager
def within_the_limit(cluster):
    alive = [peer for number, peer in enumerate(cluster.peers) if number not in cluster.dead]
    peaks, over = [0] * len(alive), threading.Event()

    def watch():
        while not over.wait(0.005):
            peaks[:] = map(max, peaks, map(private_mib, alive))

    with ThreadPoolExecutor(1) as pool:
        watching = pool.submit(watch)
        try:
            yield
        finally:
            over.set()
        watching.result()
    print("peaks:", sorted(peaks))
    assert max(peaks) <= LIMIT_MIB


def at_once(requests):
    """The replies to those that were not told to come back later. Refusing all would keep to any limit."""

    def attempt(request):
        try:
            return request()
        except Refused as error:
            assert error.code == "overloaded"

    with ThreadPoolExecutor(len(requests)) as pool:
        replies = [reply for reply in pool.map(attempt, requests) if reply is not None]
    print(len(replies), "of", len(requests), "were answered")
    assert replies, f"all {len(requests)} refused each other"
    return replies


@pytest.fixture(scope="module")
def reference(cluster):
    reference = Reference(cluster)
    reference.create("wide", ["k BIGINT", "v INT", "d DOUBLE"], ["FAMILY keys (k)", "FAMILY counts (v)", "FAMILY measures (d)"])
    for start in range(0, ROWS, APPEND_ROWS):
        rows = f"SELECT k, (k * 7919 % 1000)::INT AS v, k / 8 AS d FROM range({start}, {start + APPEND_ROWS}) AS keys (k)"
        reference.append("wide", duckdb.sql(rows).to_arrow_table())
    return reference


@pytest.mark.parametrize("sql, one_root", [
    ("SELECT k, k * 3, k * 5, max(k), sum(v), sum(d) FROM wide GROUP BY 1, 2, 3 ORDER BY 4 DESC LIMIT 3", False),
    ("SELECT count(DISTINCT k * 1000003), count(DISTINCT d) FROM wide WHERE k < 2000000", False),
    ("SELECT k, sum(v), min(v), max(v), count(*) FROM wide WHERE k < 900000 GROUP BY 1 ORDER BY 2, 1 OFFSET 899990", True),
    ("SELECT k, repeat('x', 200) FROM wide WHERE k < 200000 GROUP BY 1 ORDER BY 1", True),
], ids=["groups", "distinct", "sort", "answer"])
def test_many_large_queries_at_once(reference, sql, one_root):
    cluster = reference.cluster
    # To parse one long answer stops all of Python's threads, and a peer that is short of memory hangs up on those that do not read.
    ask = lambda: cluster.ask(sql, peer=0 if one_root else None, timeout_ms=600_000, patience=600, parse=False)
    with within_the_limit(cluster):
        answers = at_once([ask] * 16)
        alone = json.loads(eventually(ask, "an answer"))["rows"]
        reference.check(sql, ordered=True)
    assert all(json.loads(answer)["rows"] == alone for answer in answers)


@pytest.mark.parametrize("sql", [
    "SELECT k, sum(v) FROM wide GROUP BY 1 HAVING sum(v) = 7 AND max(k) > 7000000 ORDER BY 1",
    "SELECT k, sum(v), sum(d) FROM wide GROUP BY 1 HAVING sum(v) > 0 ORDER BY sum(d) / sum(v) DESC, k LIMIT 10",
], ids=["having", "ratio"])
def test_more_groups_than_a_peer_can_hold(reference, sql):
    with within_the_limit(reference.cluster):
        reference.check(sql, ordered=True)


@pytest.mark.parametrize("table, columns, line", [
    ("logs", "a BIGINT, b VARCHAR, c VARCHAR", "{0},request {0} came from far away and was turned down,{0:060}\n"),
    ("counts", "a BIGINT, b BIGINT, c BIGINT", "{0},{0}1,{0}23\n"),
], ids=["text", "numbers"])
def test_many_large_bodies_at_once(cluster, table, columns, line):
    cluster.ask(f"CREATE TABLE {table} ({columns})")
    rows = (63 << 20) // len(line.format(10 ** 6))
    body = ("a,b,c\n" + "".join(map(line.format, range(rows)))).encode()
    with within_the_limit(cluster):
        acks = at_once([lambda: cluster.append(table, body, peer=1)] * 6) + [cluster.deliver(table, body, peer=1)]
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[rows * len(acks)]]
