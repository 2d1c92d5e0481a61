"""A number is divided and rounded as its type in PostgreSQL is, and leaves in the type that the interface names."""
import asyncio
from decimal import Decimal

import asyncpg
import pytest

from analyst import log_in
from cluster import refused
from postgres_oracle import postgres  # noqa: F401
from relational.tables import Twins, agrees

COLUMNS = {"ts": "TIMESTAMP", "k": "INT", "s": "SMALLINT", "bytes": "BIGINT", "price": "DECIMAL(8, 2)", "load": "DOUBLE PRECISION", "day": "DATE"}
#: All are a half, some with 16 places and some with 20.
HALF = "(k * 1500 / (k * 1000.0) - 1)"
LONG = "0.1000000000000000055511151231257827021181583404541015625"


@pytest.fixture(scope="module")
def twins(cluster, postgres):  # noqa: F811
    with postgres.connect() as oracle:
        both = Twins(cluster, oracle)
        both.create("log", COLUMNS, [[f"2027-01-01 {k:02}:{k:02}:{k:02}.5", k, k % 3, 1000 * k + 1, k / 4, k / 8, "2027-01-01"] for k in range(1, 21)])
        both.create("shares", {"share": "DECIMAL(4, 2)", "name": "VARCHAR"}, [[0.5, "half"], [0.25, "quarter"]], "LOOKUP TABLE")
        view = "CREATE VIEW totals AS SELECT s, sum(k) AS ints, sum(bytes) AS bigints, max(date_part('hour', ts)) AS part, k / 8.0 AS q FROM log GROUP BY s, 5"
        cluster.ask(view)
        oracle.execute(view)
        yield both


@pytest.mark.parametrize("sql", [
    "SELECT ints / 2, bigints / 2, round(part / 2), q::TEXT FROM totals",
    "SELECT sum(hit) / count(*), sum(hit::BIGINT) / count(*) FROM (SELECT CASE WHEN k > 5 THEN 1 ELSE 0 END AS hit FROM log) AS hits",
    "SELECT sum(k + 1) / 7, sum(k + 3000000000) / 7, sum(bytes) / count(*) / '7', sum(k) / count(*) / '7' FROM log",
    "SELECT sum(count(*)) OVER () / 7, sum(sum(k)) OVER () / 8 FROM log GROUP BY s",
    "SELECT * FROM (SELECT DISTINCT round(k / 8.0, 1) AS q, extract(day FROM ts) AS n FROM log) AS once WHERE n / 2 > 0",
    "SELECT sum(nullif(k, bytes)) / 8, sum(nullif(bytes, k)) / 8, sum(nullif(k, price)) / 8 FROM log",
    *[f"SELECT k, floor({whole}(extract(minute FROM ts) + 20) / 100 * 100), round({whole}(sum(bytes)) / 2), "
      f"{whole}(sum(bytes) * 9000000000000000001)::TEXT FROM log GROUP BY 1, 2" for whole in ["round", "trunc", "floor", "ceil", "sign"]],
    "SELECT k / (2 * 3), log.s, count(*) FROM log GROUP BY GROUPING SETS ((log.k / (2 * 3)), (1, s), ())",
    "SELECT k, floor(log(3, 3.0 ^ (k + 25))), ceil(log(7, 7.0 ^ (k + 15))), floor(log(1.1, 1.1 ^ (k % 9))) FROM log GROUP BY k",
    "SELECT +sum(k) / 8, +sum(bytes) / 8, + +avg(k) FROM log",
    "SELECT sum(n) / 4 FROM generate_series(1, 10) AS n",
    "SELECT k, round(date_part('second', ts)), round(date_part('minute', ts) / 2), round(extract(minute FROM ts) / 2) FROM log GROUP BY 1, 2, 3, 4",
    "SELECT width_bucket(part / 100.0, 0, 1, 100), (part / 2)::INT AS n, part * '0.1' "
    "FROM (SELECT date_part('minute', ts) + 20 AS part FROM log GROUP BY 1) AS parts",
    "SELECT count(*) FILTER (WHERE day IN ('2027-01-01 10:00', ts)), count(*) FILTER (WHERE day NOT IN ('2027-01-01 10:00', ts)) FROM log",
    f"SELECT {HALF}, count(*), count(DISTINCT {HALF}) FROM log GROUP BY 1",
    f"SELECT name, count(*) FROM log JOIN shares ON share = {HALF} GROUP BY 1",
    "SELECT share / 3, count(*) FROM log JOIN shares ON share / 3 = k / 12.0 GROUP BY 1",
    "SELECT q::TEXT, count(*) FROM log JOIN (SELECT s, avg(k) AS q FROM log GROUP BY s) AS means USING (s) WHERE k > q GROUP BY 1",
    f"SELECT k FROM log GROUP BY k ORDER BY {HALF}, k DESC LIMIT 7",
    "SELECT k FROM log GROUP BY k ORDER BY sum(bytes / 3.0) DESC LIMIT 3",
    f"SELECT count(*) FROM log WHERE price IN (SELECT {HALF} FROM log) OR bytes > (SELECT avg(bytes) FROM log)",
    "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY 1 / 3.0 + k * 0.00000000000000000001)::TEXT FROM log",
    f"SELECT sum(price * '{LONG}'::NUMERIC), sum(price::TEXT::NUMERIC), stddev(k)::TEXT FROM log",
])
def test_the_answer_is_that_of_postgresql(twins, sql):
    twins.check(sql)


@pytest.mark.parametrize("passage", ["{0}", "SELECT DISTINCT * FROM ({0}) AS rows LIMIT 1", "{0} UNION ALL {0}", "{0} INTERSECT {0} ORDER BY 1"])
def test_answers_keep_their_types(twins, passage):
    types = {"sum(k)": "HUGEINT", "sum(bytes) * 8": "HUGEINT", "sum(k) / 2": "HUGEINT", "div(sum(bytes), 2)": "HUGEINT", "sum(bytes)::HUGEINT / 2": "HUGEINT",
             "sum(bytes) / 2": "DOUBLE", "avg(price)": "DOUBLE", "round(avg(k), 2)": "DOUBLE", "floor(avg(k)) * 2": "DOUBLE", "sum(k / 3.0)": "DOUBLE",
             "round(avg(k)::NUMERIC, 2)": "DECIMAL(38, 2)", "max(extract(hour FROM ts))": "BIGINT", "max(date_part('hour', ts)) + 1": "BIGINT",
             "floor(sum(bytes))": "DOUBLE", "max(price::TEXT::NUMERIC)": "DECIMAL"}
    columns = twins.cluster.ask(passage.format(f"SELECT {', '.join(types)} FROM log"))["columns"]
    assert dict(zip(types, (column["type"] for column in columns), strict=True)) == types


@pytest.mark.parametrize("value", ["'NaN'::FLOAT8::NUMERIC", "'1e2000'::NUMERIC", "round(1 / 3.0, 5000)"])
def test_what_no_numeric_holds_is_refused(twins, value):
    assert refused(twins.cluster.ask, f"SELECT {value}").code == "unsupported"


@pytest.mark.parametrize("value", ["avg(k) LIKE '1%'", "+max(k::TEXT)", "+(count(*) > 0)", "(sum(bytes) / 1024) >> 2", "avg(k) = max(ts)"])
def test_an_operand_of_the_wrong_type_is_a_mistake(twins, value):
    error = refused(twins.cluster.ask, f"SELECT {value} FROM log")
    assert error.code == "bad_sql" and "Binary" not in error.message


@pytest.mark.parametrize("sql", [
    "SELECT 2, count(*) FROM log GROUP BY ROLLUP (1 + 1)",
    "SELECT k * (2 * 3), k * 6, count(*) FROM log GROUP BY GROUPING SETS ((1), (2))",
    "SELECT count(*), grouping(round(price)) FROM log GROUP BY GROUPING SETS ((round(price)), (round(price, 0)))",
])
def test_keys_that_only_postgresql_tells_apart_are_refused(twins, sql):
    assert refused(twins.cluster.ask, sql).code == "unsupported"


@pytest.mark.parametrize("sql, value", [
    ("SELECT round(avg(k) * $1) FROM log", 1),
    ("SELECT count(*) FROM log WHERE $1 BETWEEN s AND load", 1.5),
    ("SELECT count(*) FROM log WHERE k BETWEEN 0.5 AND $1", 2.5),
    ("SELECT $1 IN (SELECT k FROM log)", 2),
    ("SELECT $1 > ALL (SELECT load FROM log)", 2.75),
    ("SELECT max(ints) / $1 FROM totals", 3),
    ("SELECT max(bigints) / $1 FROM totals", 7),
    ("SELECT sum(price * $1) FROM log", 0.1),
    ("SELECT max(extract(epoch FROM ts) * $1) FROM log", -0.1),
    ("SELECT width_bucket($1, 0.0, 1.0, 10)", 0.35),
    ("SELECT count(*) FROM log WHERE k / 10.0 >= $1", Decimal("0.3")),
    ("SELECT sum(max(bytes)) OVER (ORDER BY k ROWS $1 PRECEDING) / $1 + k / $1 FROM log GROUP BY k ORDER BY k DESC", 3),
])
def test_a_parameter_has_the_type_that_it_has_in_postgresql(twins, postgres, sql, value):  # noqa: F811
    async def ask(**address):
        link = await asyncpg.connect(**address)
        try:
            prepared = await link.prepare(sql)
            return prepared.get_parameters()[0].name, await prepared.fetchval(value)
        finally:
            await link.close()

    host, port = twins.cluster.peers[0]["postgres"].split(":")
    ours = asyncio.run(ask(host=host, port=int(port), user="admin", password=twins.cluster.token, database="shardcount"))
    theirs = asyncio.run(ask(host=str(postgres.directory), user="oracle", database="postgres"))
    assert ours[0] == theirs[0] and agrees(ours[1], theirs[1]), (ours, theirs)


def test_the_offset_of_a_parameter_never_counts_in_a_timestamp(twins):
    time = ["2027-01-01 09:15:00+01"]
    with log_in(twins.cluster) as session:
        sql = "SELECT count(*) FROM log WHERE ts >= replace(%s, '09:', '10:')::TIMESTAMP"
        assert session.execute(sql, time).fetchall() == twins.postgres.execute(sql, time).fetchall()
        with pytest.raises(session.NotSupportedError):
            session.execute("SELECT since::TIMESTAMP FROM (SELECT %s AS since) AS given", time)
