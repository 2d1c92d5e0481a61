"""The fields of `extract` that have a fraction are exact, and can still go wherever a double could."""
import asyncio
import random
from datetime import datetime, timedelta
from decimal import Decimal
from fractions import Fraction

import asyncpg
import pytest

from analyst import url
from postgres_oracle import postgres  # noqa: F401
from relational.tables import Twins

BEGAN, SPAN = "extract(epoch FROM began)", "(extract(epoch FROM ended) - extract(epoch FROM began))"


@pytest.fixture(scope="module")
def twins(cluster, postgres):
    rng, rows = random.Random(1), []
    for id in range(300):
        began = datetime(2027, 1, 4) + timedelta(milliseconds=rng.randrange(86_400_000))
        ended = began + timedelta(microseconds=rng.choice([200_000, rng.randrange(10 ** 10)]))
        rows.append([began, ended if id % 37 else None, id, rng.randrange(10 ** 9)])
    with postgres.connect() as oracle:
        both = Twins(cluster, oracle)
        both.create("flows", {"began": "TIMESTAMP", "ended": "TIMESTAMP", "id": "INT", "bytes": "BIGINT"}, rows)
        yield both


@pytest.mark.parametrize("value", [
    "extract(epoch FROM ended)", "extract(epoch FROM began - ended)", "extract(second FROM ended)", "extract(milliseconds FROM ended::TIME)",
    "extract(epoch FROM ended::DATE)", f"{SPAN} * 1000", f"{BEGAN} % 60", "extract(epoch FROM INTERVAL '170000000 years 0.000001 seconds')",
    f"floor({BEGAN} / 300)::BIGINT * 300", f"floor({BEGAN} * 1000 / 1)::BIGINT", f"floor({BEGAN} * -1000 / 1)::BIGINT",
    "(extract(epoch FROM ended) * 2 / 2)::NUMERIC(20, 6)", f"round((bytes / {SPAN})::NUMERIC, 2)",
])
def test_every_digit_is_postgresqls(twins, value):
    twins.check(f"SELECT id, ({value})::TEXT AS digits FROM flows GROUP BY 1, 2")


@pytest.mark.parametrize("value", [
    f"floor({SPAN}) + id / 2", f"CASE WHEN bytes / 1024 > 5 THEN {SPAN} END", f"CASE floor({SPAN} / 3600) WHEN 1 THEN {SPAN} END",
    f"({SPAN} / 60)::INT * {SPAN}", f"abs({SPAN} + id / 2)", "extract(epoch FROM to_timestamp(bytes / 2.0))",
])
def test_a_cast_to_numeric_adds_no_places(twins, value):
    assert twins.cluster.rows(f"SELECT id FROM flows WHERE ({value})::NUMERIC::TEXT <> ({value})::TEXT GROUP BY 1") == []


def test_a_cast_to_numeric_costs_a_product_no_digits(twins):
    twins.check(f"SELECT sum(({SPAN} * (bytes / 2))::NUMERIC * 5000.0001) FROM flows")


@pytest.mark.parametrize("value", ["{} * 2 / 2", "-({} * 2 / 2) + 0", "abs({} * 2 / 2)", "CASE WHEN id < 0 THEN {0} ELSE {0} * 2 / 2 END"])
def test_a_cast_to_numeric_keeps_all_digits_of_a_quotient(twins, value):
    twins.check(f"SELECT id, ({value.format('extract(epoch FROM ended)')})::NUMERIC::NUMERIC(20, 6)::TEXT AS digits FROM flows GROUP BY 1, 2")


@pytest.fixture(scope="module")
def ticks(cluster):
    """60 whole seconds, each with 1,001 rows."""
    cluster.ask("CREATE TABLE ticks (ts TIMESTAMP, id INT, n BIGINT, price DECIMAL(18, 2))")
    rng = random.Random(2)
    rows = [(second, id, rng.randrange(10 ** 15), Decimal(rng.randrange(-10 ** 17, 10 ** 16)) / 100) for second in range(60) for id in range(1001)]
    cluster.deliver("ticks", "ts,id,n,price\n" + "".join("2027-01-04 00:00:{:02},{},{},{}\n".format(*row) for row in rows))
    return cluster, rows


@pytest.mark.parametrize("x", ["extract(epoch FROM ts)", "extract(epoch FROM ts) * 1000"])
def test_the_mean_of_equal_epochs_is_that_epoch(ticks, x):
    assert ticks[0].rows(f"SELECT ts FROM ticks GROUP BY 1 HAVING floor(avg({x})) <> min({x}) OR avg({x}) <> min({x})") == []


@pytest.mark.parametrize("x, exact", [
    ("n", lambda row: row[2]), ("price", lambda row: Fraction(row[3])),
    ("price * 0.00000000000000000007", lambda row: Fraction(row[3]) * Fraction(7, 10 ** 20)),
    ("n * 0.0000000000000000000000000000000000003", lambda row: row[2] * Fraction(3, 10 ** 37)),
])
def test_a_mean_is_the_nearest_double_however_it_is_spelled(ticks, x, exact):
    cluster, rows = ticks
    means = [[float(Fraction(sum(map(exact, rows[first:first + 1001])), 1001))] for first in range(0, len(rows), 1001)]
    grouped = f"(SELECT ts, id, min({x}) AS x FROM ticks GROUP BY 1, 2) AS g"
    for sql in [
        f"SELECT avg({x}) FROM ticks GROUP BY ts ORDER BY ts",
        f"SELECT sum({x})::NUMERIC / count(*) FROM ticks GROUP BY ts ORDER BY ts",
        f"SELECT avg(x) FROM {grouped} GROUP BY ts ORDER BY ts",
        f"SELECT mean FROM (SELECT ts, id, avg(x) OVER (PARTITION BY ts) AS mean FROM {grouped}) AS w WHERE id = 0 ORDER BY ts",
    ]:
        assert cluster.rows(sql) == means, sql


def test_a_mean_whose_sum_passes_38_digits_is_the_nearest_double(ticks):
    cluster, rows = ticks
    means = [[sum(row[2] for row in rows[first:first + 1001]) * 7 * 10 ** 21 / 1001] for first in range(0, len(rows), 1001)]
    assert cluster.rows(f"SELECT avg(n * {7 * 10 ** 21}) FROM ticks GROUP BY ts ORDER BY ts") == means


def test_date_part_is_a_double(cluster):
    assert cluster.rows("SELECT date_part('second', TIME '00:00:01.5'), extract(second FROM TIME '00:00:01.5')") == [[1.5, "1.500000"]]


def test_products_of_epochs_do_not_run_out_of_digits(twins):
    twins.check(f"SELECT sum({BEGAN} * {BEGAN} * {BEGAN}) FROM flows")
    twins.check(f"SELECT sum(x * x * x) FROM (SELECT {BEGAN} AS x FROM flows GROUP BY 1) AS times")


@pytest.mark.parametrize("value", [SPAN, f"{BEGAN} * 1000", f"{SPAN} * 1e10 * (id % 3 - 1)"])
def test_a_quantile_is_exact_whether_or_not_its_values_fit_a_word(twins, value):
    quantiles = ", ".join(f"(percentile_disc({n / 16}) WITHIN GROUP (ORDER BY {value}))::TEXT AS q{n}" for n in range(17))
    twins.check(f"SELECT id % 37 AS part, {quantiles} FROM flows GROUP BY 1")


@pytest.mark.parametrize("sql", [
    f"SELECT count(*) FROM flows WHERE {SPAN} > $1",
    f"SELECT count(*) FROM (SELECT id, max({SPAN}) AS span FROM flows GROUP BY 1) AS spans WHERE span > $1",
    "SELECT count(*) FROM (VALUES (extract(epoch FROM INTERVAL '1 hour')), (extract(epoch FROM INTERVAL '0.1 seconds'))) AS v (span) WHERE span > $1",
    f"SELECT sum(width_bucket($1, -{SPAN}, {SPAN} + 100, 6)) FROM flows",
])
def test_a_driver_may_send_a_double_to_compare_with(twins, sql):
    """If it were asked for a NUMERIC, asyncpg would send all the 54 digits of the double."""
    async def ask():
        session = await asyncpg.connect(url(twins.cluster))
        try:
            return await session.fetchval(sql, 0.2)
        finally:
            await session.close()

    assert [(asyncio.run(ask()),)] == twins.postgres.execute(sql.replace("$1", "0.2")).fetchall()
