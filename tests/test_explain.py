"""EXPLAIN names the route that a query then takes, and the rollup that it advises makes the query coded."""
import itertools
import random
import re
from datetime import datetime, timedelta

import pytest

from conftest import running
from test_rollups import await_rollups

COLUMNS = """(ts TIMESTAMP, switch INT, region VARCHAR, "Odd ""name" VARCHAR, "order" SMALLINT, bytes BIGINT, rtt DOUBLE,
    price DECIMAL(9, 2), spare INT, far VARCHAR, farther INT, near VARCHAR, nearer INT,
    FAMILY a (switch, region, "Odd ""name", "order", bytes, rtt, spare), FAMILY b (far, farther, price), FAMILY c (ts, near, nearer),
    INDEX (switch))"""
HEADER = 'ts,switch,region,"Odd ""name",order,bytes,rtt,price,far,near'
TABLES = (f"logs_{number}" for number in itertools.count())


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    with running(binary, tmp_path_factory.mktemp("explain"), flags=["--stripe-rows", 2000]) as started:
        yield started


def new_table(cluster):
    """One closed stripe, of twelve hours."""
    table, rng = next(TABLES), random.Random(1)
    cluster.ask(f"CREATE TABLE {table} {COLUMNS}")
    row = lambda number: ",".join(map(str, [
        datetime(2026, 1, 4) + timedelta(seconds=21.6 * number), rng.randrange(5), rng.choice(["north", "o'south", ""]),
        rng.choice("xy"), rng.randrange(-2, 3), rng.choice(["", 999, 1000, 1001, rng.randrange(5000)]), rng.gauss(50, 9),
        rng.randrange(999) / 100, rng.choice("ab"), rng.choice("cd")]))
    cluster.deliver(table, "\n".join([HEADER, *map(row, range(2000))]))
    return table


@pytest.fixture(scope="module")
def table(cluster):
    return new_table(cluster)


def explain(cluster, sql):
    return "\n".join(line for line, in cluster.rows(f"EXPLAIN {sql}"))


def routes_in(plan):
    return re.findall(r"route: (\w+)", plan)


def advice_in(plan):
    return re.findall(r"CREATE ROLLUP .*", plan)


def run(cluster, sql):
    """The rows, and the routes as EXPLAIN foretells them: it cannot know that a holder will be slow."""
    answer = cluster.ask(sql)
    return answer["rows"], {route.replace("rebuilt", "two_phase") for route in answer["stats"]["routes"]}


@pytest.mark.parametrize("sql", [
    "SELECT region, sum(bytes) AS total FROM {} GROUP BY 1 ORDER BY total DESC LIMIT 2",
    "SELECT approx_quantile(rtt, 0.99), stddev(price), avg(bytes) FROM {} WHERE region = 'north' AND \"order\" IN (1, 2)",
    "SELECT count(*), sum(price) FROM {} WHERE bytes > 999 AND bytes <= 3000 AND price BETWEEN 1.5 AND 7",
    "SELECT \"Odd \"\"name\", count(*) FILTER (WHERE region <> 'o''south') FROM {} WHERE bytes IS NOT NULL GROUP BY 1 ORDER BY 1",
    "SELECT CASE WHEN rtt < 50 THEN 'quick' ELSE 'slow' END, -\"order\", sum(bytes * 8) FROM {} GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT width_bucket(rtt, 0, 100, 10), count(*) FROM {} WHERE region NOT LIKE 'n%' OR bytes < 5 GROUP BY 1 ORDER BY 1",
    "SELECT date_trunc('day', ts), upper(far), count(*) FROM {} WHERE extract(hour FROM ts) < 6 GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT date_bin(INTERVAL '10 minutes', ts), sum(bytes) FROM {} GROUP BY 1 ORDER BY 1",
    "SELECT region, count(*) FROM {} WHERE ts >= '2026-01-04 03:10' AND ts < '2026-01-04 03:40' GROUP BY 1 ORDER BY 1",
    "SELECT approx_top_k(region, 2, bytes) FROM {}",
    "SELECT sum(bytes) FROM {} WHERE switch = 3",
    "SELECT sum(bytes) FROM {0} WHERE near = 'c' AND switch IN (SELECT switch FROM {0} GROUP BY 1 ORDER BY sum(price) LIMIT 2)",
    "SELECT far, sum(bytes) FROM {0} GROUP BY 1 UNION ALL SELECT far, sum(\"order\") FROM {0} GROUP BY 1 ORDER BY 1, 2",
    "SELECT region, far, sum(bytes) FROM {} GROUP BY GROUPING SETS ((region), (far)) ORDER BY 1, 2",
])
def test_the_advised_rollup_makes_a_query_coded(cluster, sql):
    table = new_table(cluster)
    sql = sql.format(table)
    plan = explain(cluster, sql)
    rows, routes = run(cluster, sql)
    assert set(routes_in(plan)) == {"two_phase"} and "two_phase" in routes, plan
    assert len(advice_in(plan)) == len(routes_in(plan)), plan

    for statement in advice_in(plan):
        cluster.ask(statement)
    await_rollups(cluster)
    plan = explain(cluster, sql)
    assert set(routes_in(plan)) == {"coded"} and f"The rollup {table}_" in plan and not advice_in(plan), plan
    assert run(cluster, sql) == (rows, {"coded"})


def test_a_rollup_by_a_test_serves_no_other_test(cluster):
    table = new_table(cluster)
    count = lambda test: f"SELECT count(*) FROM {table} WHERE {test}"
    tests = {"bytes > 999": "coded", "bytes >= 1000": "coded", "bytes > 1000": "two_phase", "bytes > 998": "two_phase",
             "bytes BETWEEN 1000 AND 1001": "two_phase", "bytes >= -9223372036854775808": "two_phase", "price > 9.99": "two_phase"}
    before = {test: cluster.rows(count(test)) for test in tests}
    statement, = advice_in(explain(cluster, count("bytes > 999")))
    assert "bytes > 999" in statement
    cluster.ask(statement)
    await_rollups(cluster)
    for test, route in tests.items():
        assert run(cluster, count(test)) == (before[test], {route}), test
    other, = advice_in(explain(cluster, count("bytes > 1000")))
    cluster.ask(other)  # Its name is free.


def test_plain_sums_are_coded_with_no_rollup(cluster, table):
    sql = f"SELECT date_trunc('hour', ts), count(*), avg(bytes) FROM {table} GROUP BY 1"
    plan = explain(cluster, sql)
    assert routes_in(plan) == ["coded"] and not advice_in(plan) and run(cluster, sql)[1] == {"coded"}


@pytest.mark.parametrize("sql, why", [
    ("SELECT sum(bytes), max(bytes) FROM {}", "max does not add up"),
    ("SELECT count(DISTINCT far) FROM {}", "count(DISTINCT) does not add up"),
    ("SELECT quantile_disc(rtt, 0.5) FROM {}", "approx_quantile does"),
    ("SELECT date_trunc('second', ts), count(*) FROM {} GROUP BY 1", "more finely"),
    ("SELECT region, far, count(*) FROM {} WHERE near = 'c' GROUP BY 1, 2", "complete records"),
    ("SELECT count(*) FROM {} WHERE region LIKE 'two\nlines%'", "cannot be written out"),
])
def test_it_says_why_no_rollup_would_help(cluster, table, sql, why):
    plan = explain(cluster, sql.format(table))
    assert routes_in(plan) == ["two_phase"] and why in plan and not advice_in(plan), plan
    assert run(cluster, sql.format(table))[1] == {"two_phase"}


def test_it_does_not_guess_a_route_that_a_subquery_decides(cluster, table):
    plan = explain(cluster, f"SELECT sum(bytes) FROM {table} WHERE ts > (SELECT max(ts) - INTERVAL '6 hours' FROM {table})")
    assert len(routes_in(plan)) == 1 and "depends on those answers" in plan and not advice_in(plan)


def test_a_rollup_that_is_not_built_is_not_said_to_answer(cluster):
    cluster.ask(f"CREATE TABLE young {COLUMNS}")
    cluster.deliver("young", "ts,region\n2026-01-04 09:00:00,north")
    sql = "SELECT region, count(*) FROM young GROUP BY 1"
    cluster.ask(*advice_in(explain(cluster, sql)))
    plan = explain(cluster, sql)
    assert routes_in(plan) == ["two_phase"] and "young_by_region will make it coded" in plan and not advice_in(plan)


@pytest.mark.parametrize(("query", "is_advised"), [
    ("sum(bytes) FILTER (WHERE ts >= now() - INTERVAL '10 years') FROM {}", False),
    ("sum(bytes) FROM {} WHERE spare > extract(year FROM now())", False),
    ("sum(bytes) FROM {} WHERE ts >= now() - INTERVAL '10 years'", True),
])
def test_no_rollup_is_advised_that_would_serve_only_this_moment(cluster, table, query, is_advised):
    """Bug 3072."""
    plan = explain(cluster, f"SELECT region, {query.format(table)} GROUP BY 1")
    assert (bool(advice_in(plan)), "depend on now()" in plan) == (is_advised, not is_advised)
