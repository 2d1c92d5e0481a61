"""The fields of `extract` that have a fraction are exact, and can still go wherever a double could."""
import asyncio
import random
from datetime import datetime, timedelta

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
