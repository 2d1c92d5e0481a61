"""Small aggregates that are made to go by ranges, compared with a real PostgreSQL."""
import json
import random
from collections import Counter

import pytest

from postgres_oracle import postgres  # noqa: F401
from relational.rounds import fuzz
from relational.tables import Twins

COLUMNS = {"k": "INT", "t": "BIGINT", "s": "VARCHAR", "x": "BIGINT", "d": "DOUBLE PRECISION", "spare": "INT"}
WITH = """WITH a AS (SELECT k, t, sum(x) AS x, count(*) AS n, sum(d) AS d FROM sold GROUP BY k, t),
               b AS (SELECT k::BIGINT AS k, t, sum(x) AS y FROM back GROUP BY 1, 2),
               sa AS (SELECT s, t, max(x) AS x FROM sold GROUP BY s, t), sb AS (SELECT s, min(x) AS y FROM back GROUP BY s) """

BY_RANGES = [
    "SELECT k, percentile_disc(0.95) WITHIN GROUP (ORDER BY x * 8 / 300.0) FROM a GROUP BY k",
    "SELECT k, percentile_cont(0.3) WITHIN GROUP (ORDER BY x DESC) FILTER (WHERE n > 1), max(x), avg(x) FROM a GROUP BY k",
    "SELECT t, string_agg(k::TEXT, ',' ORDER BY k), count(DISTINCT n) FROM a GROUP BY t",
    "SELECT k, max(x) FROM (SELECT * FROM a ORDER BY t) AS sorted GROUP BY k",
    "SELECT k, max(x) AS peak FROM a GROUP BY k HAVING count(*) > 3 ORDER BY max(x) % 7 DESC, k LIMIT 9 OFFSET 2",
    # No inner key is an outer one, so each range gives states.
    "SELECT count(*), sum(x), avg(d), min(d), max(x), stddev_pop(d), corr(x, n), bit_or(n), count(DISTINCT x) FROM a",
    "SELECT n, count(*), percentile_disc(0.5) WITHIN GROUP (ORDER BY x), mode() WITHIN GROUP (ORDER BY k) FROM a GROUP BY n",
    "SELECT k % 3 AS part, max(x) FILTER (WHERE t > 4), bool_and(x > 0) FROM a GROUP BY 1",
    "SELECT DISTINCT n FROM a",
    "SELECT count(*), max(x) FROM a WHERE x > 1e9",
    "SELECT min(s), max(s), count(DISTINCT s) FROM sa",
    "SELECT avg(peak) FROM (SELECT k, max(x) AS peak FROM a GROUP BY k) AS peaks",
    # Inner aggregates that list values.
    """SELECT k, max(kinds), sum(middle), max(half), min(usual) FROM (
        SELECT k, t, count(DISTINCT s) AS kinds, percentile_disc(0.5) WITHIN GROUP (ORDER BY x) AS middle,
               percentile_cont(0.5) WITHIN GROUP (ORDER BY d) AS half, mode() WITHIN GROUP (ORDER BY x) AS usual
        FROM sold GROUP BY k, t) AS listed GROUP BY k""",
    "SELECT k, t, x - lag(x) OVER (PARTITION BY k ORDER BY t) AS rise, sum(x) OVER (PARTITION BY k) FROM a",
    "SELECT k, t, rank() OVER (PARTITION BY k ORDER BY x), sum(x) OVER (PARTITION BY t) FROM a",
    "SELECT * FROM (SELECT k, t, row_number() OVER (PARTITION BY k ORDER BY x DESC, t) AS place FROM a) AS r WHERE place < 3",
    "SELECT DISTINCT ON (s) s, t FROM sa ORDER BY s, x, t",
    *(f"SELECT * FROM a {kind} JOIN b USING (k, t)" for kind in ["", "LEFT", "RIGHT", "FULL"]),
    # The key of the side that may be missing is NULL in every range.
    *(f"SELECT {key}, count(*), sum(y) FROM a {kind} JOIN b USING (k, t) GROUP BY 1"
      for kind in ["LEFT", "RIGHT", "FULL"] for key in ["k", "a.k", "b.k"]),
    "SELECT a.k, a.t, count(*) OVER (PARTITION BY b.k) FROM a LEFT JOIN b ON a.k = b.k AND a.t = b.t AND x < y",
    "SELECT count(*) FROM a, b WHERE a.k IS NOT DISTINCT FROM b.k AND a.t = b.t + 1",
    "SELECT * FROM sa FULL JOIN sb USING (s)",
    "SELECT count(*) FROM sa JOIN (SELECT s || '' AS s FROM back GROUP BY 1) AS computed USING (s)",
    *(f"SELECT name, count(*), max(x) FROM a {kind} JOIN names USING (k) GROUP BY name" for kind in ["", "LEFT"]),
    "SELECT name, max(x) FROM (SELECT name, t, sum(x) AS x FROM sold FULL JOIN names USING (k) GROUP BY 1, 2) AS j GROUP BY 1",
    "SELECT k, t FROM a WHERE x > (SELECT 3 * avg(x) FROM a)",
    "SELECT count(*) FROM back WHERE k IN (SELECT k FROM a GROUP BY k HAVING max(x) > 300)",
]
AT_THE_ROOT = [
    "SELECT k, t, rank() OVER (ORDER BY x) FROM a",
    # All of the other side's unmatched rows would be in each range.
    "SELECT name, count(*) FROM a RIGHT JOIN names USING (k) GROUP BY name",
    # Keys that match have different hashes.
    "SELECT count(*) FROM a JOIN (SELECT k::DECIMAL(9, 2) AS k FROM back GROUP BY 1) AS scaled USING (k)",
    "SELECT count(*) FROM (SELECT d FROM sold GROUP BY 1) AS fine JOIN (SELECT d FROM back GROUP BY 1) AS o ON fine.d::INT = o.d::INT",
]


class Forced:
    """A cluster whose every aggregate goes by ranges if it can."""

    def __init__(self, cluster):
        self.cluster, self.deliver = cluster, cluster.deliver

    def ask(self, sql, **keys):
        if sql.startswith(("CREATE", "DROP")):
            return self.cluster.ask(sql)
        return self.cluster.request("/v1/sql", json.dumps({"sql": sql, "ranges": True, "timeout_ms": 45_000} | keys))


def rows(seed, count):
    """A few keys have most of them, and every column has NULLs."""
    rng = random.Random(seed)
    texts = ["web", "10.0.0.1", "10.0.0.02", "2001:db8::1", *(f"a rather long name, number {n}" for n in range(40))]
    values = [lambda: int(60 * rng.random() ** 3) - 2, lambda: rng.randrange(25), lambda: rng.choice(texts),
              lambda: rng.randrange(-20, 100), lambda: rng.randrange(-40, 40) / 4 + 0.125, lambda: 0]
    return [[None if rng.random() < 0.05 else value() for value in values] for _ in range(count)]


@pytest.fixture(scope="module")
def twins(cluster, postgres):  # noqa: F811
    with postgres.connect() as connection:
        twins = Twins(Forced(cluster), connection)
        twins.create("sold", COLUMNS, rows(1, 4000))
        twins.create("back", COLUMNS, rows(2, 900))
        twins.create("names", {"k": "INT", "name": "VARCHAR"}, [(k % 70, f"n{k % 9}") for k in range(20, 100)], "LOOKUP TABLE")
        yield twins


@pytest.mark.parametrize("sql", BY_RANGES + AT_THE_ROOT)
def test_the_answer_is_that_of_postgresql(twins, sql):
    assert twins.check(WITH + sql, ordered="LIMIT" in sql)
    assert ("ranges of groups" in str(twins.cluster.ask(f"EXPLAIN ANALYZE {WITH}{sql}")["rows"])) == (sql in BY_RANGES)


@pytest.mark.parametrize("sql", [
    "SELECT k, t, row_number() OVER (PARTITION BY k ORDER BY n) FROM a",
    "SELECT k, string_agg(t::TEXT, ',') FROM a GROUP BY k",
    "SELECT k, t, y FROM a JOIN b USING (k, t) ORDER BY n LIMIT 30",
    "SELECT k, max(x) FROM a GROUP BY k LIMIT 7",
])
def test_what_sql_leaves_open_is_the_same_at_each_asking(twins, sql):
    answers = [twins.cluster.ask(WITH + sql, **keys)["rows"] for keys in [{}, {}, {}, {"route": "rebuilt"}]]
    assert all(answer == answers[0] for answer in answers)


def test_pages_have_each_row_once(twins):
    sql = WITH + "SELECT k, min(n) FROM a GROUP BY k ORDER BY 2"
    pages = [row for offset in range(0, 70, 10) for row in twins.cluster.ask(f"{sql} LIMIT 10 OFFSET {offset}")["rows"]]
    assert sorted(pages, key=str) == sorted(twins.cluster.ask(sql)["rows"], key=str)


def test_an_approximate_column_keeps_its_bound(twins):
    sql = """SELECT k, t, rough, max(rough) OVER (PARTITION BY k) FROM
             (SELECT k, t, approx_quantile(x, 0.5) AS rough, approx_count_distinct(s) FROM sold GROUP BY k, t) AS r ORDER BY k, t"""
    by_ranges, whole = twins.cluster.ask(sql), twins.cluster.ask(sql, ranges=False)
    assert (by_ranges["columns"], by_ranges["rows"]) == (whole["columns"], whole["rows"])
    assert [column.get("bound", {}).get("confidence") for column in by_ranges["columns"]] == [None, None, 1, 0]


def test_random_queries_agree_with_postgresql(cluster, postgres):  # noqa: F811
    total = Counter()
    for seed in range(840, 844):
        failures, outcomes = fuzz(Forced(cluster), postgres, seed, queries=100)
        assert not failures, "\n\n".join(failures)
        total += outcomes
    assert total["rows"] > total.total() * 0.4, total
