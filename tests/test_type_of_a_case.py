"""A CASE has the type in which all its results meet, and not that of the first."""
import asyncio
from datetime import datetime, timedelta

import asyncpg
import pytest

from postgres_oracle import postgres  # noqa: F401
from relational.tables import Twins

GUARDS = ["CASE WHEN count(*) = 0 THEN 0 ELSE {} END", "CASE count(*) WHEN 0 THEN 0 ELSE {} END", "CASE WHEN count(*) > 0 THEN {} ELSE 0 END"]


@pytest.fixture(scope="module")
def twins(cluster, postgres):
    columns = {"k": "INT", "bytes": "BIGINT", "load": "DOUBLE PRECISION", "day": "DATE", "ts": "TIMESTAMP"}
    with postgres.connect() as oracle:
        both = Twins(cluster, oracle)
        both.create("loads", columns, [[k, k * 10**9 + 1, k / 8, "2027-01-04", f"2027-01-04 {k:02}:00:00"] for k in range(1, 21)])
        yield both


@pytest.fixture
def check_with_driver(cluster, postgres, twins):
    """asyncpg asks for the types of the parameters, and converts its values to them."""
    async def ask(sql, values, **address):
        link = await asyncpg.connect(**address)
        try:
            return [row[0] for row in await link.fetch(sql, *values)]
        finally:
            await link.close()

    def check(sql, *values):
        host, port = cluster.peers[0]["postgres"].split(":")
        theirs = asyncio.run(ask(sql, values, host=str(postgres.directory), user="oracle", database="postgres"))
        assert 0 < len(theirs) < 20
        assert asyncio.run(ask(sql, values, host=host, port=int(port), user="admin", password=cluster.token, database="shardcount")) == theirs

    return check


@pytest.mark.parametrize("guard", GUARDS)
@pytest.mark.parametrize("outer, inner", [
    ("({})::INT", "100.0 * sum(k) / 200"), ("abs({})::INT", "100.0 * sum(k) / 200"), ("({})::INT", "sum(load) * 4"),
    ("{} / 1024", "avg(k)"), ("coalesce({}, 1) / 8", "avg(k)"), ("{} > '0.5'", "max(load)"), ("{} * '1.5'", "max(k) * 0.1"),
    ("{} / 2", "sum(k) / count(*)"), ("{} / '2'", "sum(k) / count(*)"), ("{} / 8", "round(k, -1) % 100"),
])
def test_a_guarded_quotient(twins, guard, outer, inner):
    twins.check(f"SELECT k, {outer.format(guard.format(inner))} AS value FROM loads GROUP BY k")


@pytest.mark.parametrize("value", [
    "sum(CASE WHEN k > 5 THEN '1' ELSE 0 END)", "CASE WHEN k > 5 THEN '3' ELSE k END / 2",
    "sum(CASE WHEN k > 5 THEN '1' ELSE '2'::INT END) OVER (ORDER BY k)", "bool_or(CASE WHEN k > 5 THEN 'yes' ELSE k = 2 END)",
])
def test_a_first_result_in_quotes(twins, value):
    twins.check(f"SELECT k, {value} AS value FROM loads GROUP BY k")


def test_it_is_still_the_key_that_it_is_written_as(twins):
    key = "CASE WHEN k > 5 THEN 0 ELSE load END"
    twins.check(f"SELECT {key} > '0.25' AS is_high, {key} AS key, count(*) FROM loads GROUP BY {key}")


@pytest.mark.parametrize("value", ["round(k, -1) % 100 / 8", "trunc(k, 0) % 10 / 4", "sum(k) / count(*) / '4'", "(lag(k, 2, 0.5) OVER (ORDER BY k))::INT"])
def test_other_values_that_passed_for_another_type(twins, value):
    twins.check(f"SELECT k, {value} AS value FROM loads GROUP BY k")


@pytest.mark.parametrize("guard", GUARDS[::2])
@pytest.mark.parametrize("outer, inner, value", [
    ("{} > $1", "sum(load) / count(*)", 0.5), ("{} * $1 > 1", "max(load)", 0.5), ("{} BETWEEN $1 AND 9", "avg(k) / 8", 0.5),
    ("{} / $1 = 2", "sum(k)", 4), ("{} / $1 > 1000000000", "sum(bytes)", 4),
])
def test_a_parameter_beside_a_guard_loses_nothing(check_with_driver, guard, outer, inner, value):
    check_with_driver(f"SELECT k FROM loads GROUP BY k HAVING {outer.format(guard.format(inner))} ORDER BY k", value)


@pytest.mark.parametrize("test, value", [
    ("max(CASE WHEN k = 0 THEN 0 ELSE load END) > $1", 0.5),
    ("max(CASE WHEN k = 0 THEN 0 ELSE k / 100.0 END) > $1", 0.115),
    ("max(CASE WHEN k = 0 THEN k ELSE bytes END) > $1", 5 * 10**9),
    ("sum(CASE WHEN k > 0 THEN k ELSE 0 END) / $1 = 2", 4),
    ("sum(CASE WHEN k > 5 THEN 9 ELSE 0 END) / $1 = 2", 4),
    ("sum(k) * 3 / count(*) / $1 = 2", 4),
    ("lag(k, 2, 0.5) OVER (ORDER BY k) > $1", 0.75),
    ("max(CASE WHEN k = 0 THEN day ELSE ts END) > $1", datetime(2027, 1, 4, 4)),
    ("max(coalesce($1, day, ts)) < max(ts)", datetime(2027, 1, 4, 4)),
    ("max(greatest($1, day, ts)) = max(ts)", datetime(2027, 1, 4, 4)),
])
def test_nor_does_one_beside_other_results_of_several_types(check_with_driver, test, value):
    check_with_driver(f"SELECT k FROM (SELECT k, {test} AS passes FROM loads GROUP BY k) AS tested WHERE passes ORDER BY k", value)


@pytest.mark.parametrize("value", [
    *(GUARDS[0].format(total) for total in ["coalesce(sum(k), 0)", "sum(coalesce(k, 0))", "sum(max(k) + 1) OVER ()"]),
    "sum(CASE WHEN k > 5 THEN k ELSE greatest(k, 0) END)", "coalesce(sum(k), 0)", "sum(abs(k - 1))", "sum(k & 3)",
])
def test_a_sum_of_ints_that_is_divided_by_a_parameter_drops_its_fraction(check_with_driver, value):
    check_with_driver(f"SELECT {value} / $1 FROM loads", 4)


def test_so_does_one_from_a_subquery(check_with_driver):
    check_with_driver("SELECT CASE WHEN n = 0 THEN 0 ELSE total END / $1 FROM (SELECT count(*) AS n, sum(k) AS total FROM loads) AS sums", 4)


def test_a_parameter_beside_a_guarded_interval(check_with_driver):
    check_with_driver("SELECT CASE WHEN count(*) = 0 THEN '0' ELSE max(ts) - min(ts) END > $1 FROM loads", timedelta(hours=1))
