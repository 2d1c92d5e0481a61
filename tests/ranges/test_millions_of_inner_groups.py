"""Aggregates, windows and joins over more groups than one peer can hold, compared with DuckDB."""
import json
import re
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from cluster import eventually, refused
from reference import Reference

ROWS, APPEND_ROWS = 3_000_000, 500_000
COLUMNS = ["ts TIMESTAMP", "subscriber INT", "region INT", "bytes BIGINT", "vlan INT", "port INT"]
FAMILIES = ["FAMILY (subscriber, region, bytes)", "FAMILY (ts, vlan)", "FAMILY (port)"]
# A few subscribers, and NULL, have a flow in every five minutes of the month. Most have a handful.
FLOWS = f"""SELECT TIMESTAMP '2027-01-01' + to_seconds(n * 2678400 // {ROWS}) AS ts,
                   CASE WHEN n % 50 > 0 THEN floor(200000 * (hash(n, 1) / 2 ** 64) ** 3) END::INT AS subscriber,
                   (hash(n, 2) % 10 = 0)::INT AS region, nullif(hash(n, 3) % 100000, 7)::BIGINT AS bytes, 1 AS vlan, 1 AS port"""
WITH = """WITH b AS (SELECT subscriber, time_bucket(INTERVAL '5 minutes', ts) AS t, sum(bytes) AS bytes FROM traffic GROUP BY 1, 2),
               r AS (SELECT region, subscriber, time_bucket(INTERVAL '5 minutes', ts) AS t, sum(bytes) AS bytes
                     FROM traffic GROUP BY 1, 2, 3) """
BILLING = WITH + """SELECT subscriber, percentile_disc(0.95) WITHIN GROUP (ORDER BY bytes * 8 / 300.0), count(*) FROM b
                    GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 3000"""
QUESTIONS = {
    "billing": BILLING,
    "every bill": WITH + "SELECT subscriber, quantile_disc(bytes, 0.95), max(bytes) FROM b GROUP BY 1 ORDER BY 1",
    "no key": WITH + "SELECT count(*), sum(bytes), max(bytes) FROM b",
    "two heavy keys": WITH + "SELECT region, count(*), avg(bytes) FROM r GROUP BY 1 ORDER BY 1",
    "window": WITH + """SELECT subscriber, t, bytes - lag(bytes) OVER (PARTITION BY subscriber ORDER BY t) AS rise FROM b
                        ORDER BY rise DESC NULLS LAST, 1, 2 LIMIT 100""",
    "join": WITH + """SELECT t, count(*), count(r.bytes), sum(b.bytes - r.bytes) FROM b FULL JOIN r USING (subscriber, t)
                      GROUP BY 1 ORDER BY 1""",
    "subquery": WITH + "SELECT subscriber, t FROM b WHERE bytes > (SELECT 12 * avg(bytes) FROM b) ORDER BY 1, 2",
}


def load(cluster):
    reference = Reference(cluster)
    reference.create("traffic", COLUMNS, FAMILIES)
    for start in range(0, ROWS, APPEND_ROWS):
        reference.append("traffic", duckdb.sql(f"{FLOWS} FROM range({start}, {start + APPEND_ROWS}) AS flows (n)").to_arrow_table())
    return reference


@pytest.fixture(scope="module")
def reference(cluster):
    return load(cluster)


def rows_scanned(cluster):
    metrics = (cluster.request("/metrics", peer=peer) for peer in cluster.healthy())
    return sum(int(re.search(r"^shardcount_rows_scanned\w* (\d+)", text, re.M)[1]) for text in metrics)


@pytest.mark.parametrize("name", QUESTIONS)
def test_it_is_answered_within_each_peers_memory(reference, name):
    reference.check(QUESTIONS[name], ordered=True)
    assert max(reference.cluster.memory_mib(peer, "RssAnon") for peer in range(14)) <= 256


def test_the_rows_are_scanned_once_and_other_peers_finish_ranges(reference):
    cluster = reference.cluster
    request = json.dumps({"sql": "EXPLAIN ANALYZE " + BILLING, "hedges": False, "timeout_ms": 80_000})
    before, plan = eventually(lambda: (rows_scanned(cluster), str(cluster.request("/v1/sql", request)["rows"])), "an answer")
    # A row may count once for its keys and once for its measure.
    assert rows_scanned(cluster) - before <= 3 * ROWS
    ranges, elsewhere = map(int, re.search(r"ranges of groups: (\d+), finished by other peers: (\d+)", plan).groups())
    assert ranges >= 8 and elsewhere > 0


@pytest.mark.parametrize(("sql", "limit"), [
    ("SELECT region, rank() OVER (PARTITION BY region ORDER BY bytes) FROM r ORDER BY 2 DESC LIMIT 1", "the limit is 40 MiB"),
    ("SELECT rank() OVER (ORDER BY bytes) FROM b ORDER BY 1 DESC LIMIT 1", "over 64 MiB"),
    ("SELECT quantile_disc(bytes, 0.5), quantile_disc(-bytes, 0.5) FROM b", "over 16 MiB"),
    ("SELECT *, sum(bytes) OVER (PARTITION BY subscriber), -bytes FROM b", "groups take over 64 MiB"),
])
def test_what_cannot_fit_is_refused_with_its_limit(reference, sql, limit):
    error = eventually(lambda: (it := refused(reference.cluster.ask, WITH + sql)).code != "overloaded" and it, "a verdict")
    assert error.code == "too_large" and limit in error.message


def test_four_peers_die_under_a_query_and_stay_away(start_cluster):
    reference = load(cluster := start_cluster())
    lost, before = cluster.most_dispensable(4), rows_scanned(cluster)
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(reference.check, BILLING, ordered=True)
        eventually(lambda: running.done() or rows_scanned(cluster) - before >= ROWS, "the scan", every=0.001)
        cluster.kill(*lost)
        running.result()
    assert "rebuilt" in reference.check(BILLING, ordered=True)["stats"]["routes"]
    reference.check(QUESTIONS["join"], ordered=True)
