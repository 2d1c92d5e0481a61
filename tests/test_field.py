"""What network operators ask: local time, gaps, subtotals, the less common aggregates, and addresses.

Each answer is compared with PostgreSQL's, or with DuckDB's where PostgreSQL lacks the function.
"""
import random
from datetime import datetime, timedelta
from decimal import Decimal

import psycopg
import pytest
from psycopg.types.datetime import TimestampLoader
from psycopg.types.string import TextLoader

from cluster import eventually, refused
from conftest import running
from postgres_oracle import postgres  # noqa: F401
from reference import Reference
from relational.tables import Twins

COLUMNS = ["ts TIMESTAMP", "site VARCHAR", "flags SMALLINT", "src VARCHAR", "port INT", "bytes BIGINT", "price DECIMAL(9, 2)",
           "rtt DOUBLE PRECISION", "id INT", "note VARCHAR", "spare INT"]
LAYOUT = ["FAMILY a (ts, site, flags, note)", "FAMILY b (src, port, id)", "FAMILY c (bytes, price, rtt, spare)"]
#: The clocks change in New York, in Europe, on Lord Howe Island by half an hour, and in Havana at midnight.
#: They are in the past, on which the oracles' editions of the rules agree with ours.
CHANGES = [datetime(2024, 3, 10, 7), datetime(2024, 3, 31, 1), datetime(2024, 4, 6, 15), datetime(2024, 10, 27, 1), datetime(2024, 11, 3, 6)]
STRIPE = 800


def flows(rng, number):
    """A stripe of rows from two days before a change of the clocks to two days after it."""
    def row(id):
        ts, size = CHANGES[number] + timedelta(seconds=rng.randrange(-170_000, 170_000)), rng.randrange(10 ** rng.randint(1, 9))
        src = rng.choice([f"10.{rng.randrange(3)}.{rng.choice([0, 9, 10, 200])}.{rng.randrange(256)}", f"192.0.2.{rng.randrange(20)}",
                          f"2001:db8:{rng.randrange(12):x}::{rng.randrange(1, 999):x}"])
        values = [ts, rng.choice(["north", "south", "east", 'a "b", c']), rng.choice([2, 16, 18, 24, -32768]), src, rng.choice([22, 53, 80, 443, 443]),
                  size, Decimal(rng.randrange(-999, 9999)) / 100, size / 1e6 + rng.gauss(20, 5)]
        return (*(None if rng.random() < 0.03 else value for value in values), id, "x", 0)

    return [row(id) for id in range(number * STRIPE, (number + 1) * STRIPE)]


class InstantLoader(TimestampLoader):
    def load(self, data):
        return super().load(bytes(data).replace(b"+00", b""))


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    with running(binary, tmp_path_factory.mktemp("field"), flags=["--stripe-rows", STRIPE]) as started:
        yield started


@pytest.fixture(scope="module")
def stripes():
    return [flows(random.Random(number), number) for number in range(len(CHANGES))]


@pytest.fixture(scope="module")
def duck(cluster, stripes):
    reference = Reference(cluster)
    reference.database.execute("SET GLOBAL TimeZone = 'UTC'")
    reference.create("flows", COLUMNS, LAYOUT)
    cluster.ask("CREATE ROLLUP hourly AS SELECT site, port, sum(bytes) FROM flows GROUP BY 1, 2")
    cluster.ask("CREATE ROLLUP quarters AS SELECT time_bucket('15 minutes', ts), sum(price) FROM flows GROUP BY 1")
    for rows in stripes:
        reference.append("flows", rows)
    await_rollups(cluster)
    return reference


@pytest.fixture(scope="module")
def twins(cluster, postgres, duck, stripes):
    with postgres.connect() as connection:
        connection.adapters.register_loader("timestamptz", InstantLoader)
        for name in ("inet", "cidr"):
            connection.adapters.register_loader(name, TextLoader)
        connection.execute(f"CREATE TABLE flows ({', '.join(COLUMNS)})")
        with connection.cursor().copy("COPY flows FROM STDIN") as copy:
            for row in sum(stripes, []):
                copy.write_row(row)
        yield Twins(cluster, connection)


def await_rollups(cluster):
    eventually(lambda: not cluster.status()["rollups"]["pending"], "the rollups")


def plan(cluster, sql):
    return "\n".join(line for line, in cluster.rows(f"EXPLAIN ANALYZE {sql}"))


def local(zone):
    return f"(ts AT TIME ZONE 'UTC' AT TIME ZONE '{zone}')"


# Time

ZONES = {"America/New_York": "bytes", "Europe/London": "bytes", "America/Havana": "bytes", "Asia/Kathmandu": "price", "Australia/Lord_Howe": "price"}


@pytest.mark.parametrize("zone", ZONES)
def test_a_rollup_serves_the_hours_and_days_of_a_zone(twins, zone):
    for key in [f"{local(zone)}::DATE", f"date_trunc('hour', {local(zone)})", f"extract(dow FROM {local(zone)})",
                f"date_trunc('day', ts, '{zone}')", f"date_trunc('hour', ts, '{zone}')",
                f"date_trunc('month', ts::TIMESTAMPTZ AT TIME ZONE '{zone}') AT TIME ZONE '{zone}'"]:
        sql = f"SELECT {key} AS key, sum({ZONES[zone]}) FROM flows WHERE {local(zone)} >= '2024-03-10' GROUP BY 1"
        assert twins.check(sql) and "by rollup" in plan(twins.cluster, sql)


def test_hours_cannot_serve_a_zone_that_is_not_whole_hours_away(twins):
    sql = f"SELECT {local('Asia/Kolkata')}::DATE AS day, sum(bytes) FROM flows GROUP BY 1"
    assert twins.check(sql) and "by rollup" not in plan(twins.cluster, sql)


def test_nor_the_years_when_it_was_not(twins):
    """Monrovia was 44 minutes and 30 seconds behind UTC until 1972."""
    twins.create("old", {"ts": "TIMESTAMP", "site": "VARCHAR", "bytes": "INT"},
                 [(datetime(1972, 1, 1) + timedelta(minutes=17 * row), "a", row) for row in range(STRIPE)])
    await_rollups(twins.cluster)
    sql = f"SELECT {local('Africa/Monrovia')}::DATE AS day, count(*) FROM old WHERE ts >= '{{}}' GROUP BY 1"
    assert twins.check(sql.format("1972-01-01")) and twins.check(sql.format("1972-01-08"))
    assert "by rollup" in plan(twins.cluster, sql.format("1972-01-08"))


@pytest.mark.parametrize("bucket, summed", [
    ("INTERVAL '6 hours', ts", "bytes"), ("INTERVAL '1 week', ts", "bytes"), ("INTERVAL '5 months', ts", "bytes"),
    ("INTERVAL '45 minutes', ts", "price"), ("INTERVAL '1 day', ts, INTERVAL '6 hours'", "bytes"),
    ("INTERVAL '3 days', ts, TIMESTAMP '2024-01-01 02:30'", "price"), ("INTERVAL '1 day', ts::TIMESTAMPTZ, 'Europe/Oslo'", "bytes"),
    ("INTERVAL '1 month', ts::TIMESTAMPTZ, 'America/New_York'", "bytes"), ("INTERVAL '1 hour', ts::TIMESTAMPTZ, 'Europe/Oslo'", "bytes"),
    ("INTERVAL '30 minutes', ts::TIMESTAMPTZ, 'America/New_York'", "price"),
])
def test_time_buckets_are_duckdbs_and_come_from_a_rollup(duck, bucket, summed):
    sql = f"SELECT time_bucket({bucket})::TIMESTAMP, sum({summed}) FROM flows GROUP BY 1"
    duck.check(sql)
    duck.check(sql, rollups=False)
    assert "by rollup" in plan(duck.cluster, sql)


TIMES = [
    f"SELECT id, {local('Europe/Oslo')} AS shown, ts AT TIME ZONE 'Europe/Oslo', ts AT TIME ZONE 'America/Havana' FROM flows GROUP BY id, ts",
    # Whether a time has a zone is not forgotten on the way up.
    """SELECT max(t) AT TIME ZONE 'Asia/Tokyo', min(ts) AT TIME ZONE 'Asia/Tokyo', max(t) > min(ts)
       FROM (SELECT ts, ts AT TIME ZONE 'UTC' AS t FROM flows) AS rows""",
    """SELECT lag(t) OVER (ORDER BY t RANGE '1 day' PRECEDING) AT TIME ZONE 'Asia/Tokyo'
       FROM (SELECT DISTINCT date_trunc('day', ts, 'Europe/Oslo') AS t FROM flows UNION SELECT DATE '2027-01-04') AS days""",
    "SELECT count(*) FROM flows WHERE ts IN (SELECT max(ts::TIMESTAMPTZ) FROM flows) OR ts < TIMESTAMPTZ '2024-03-10 03:30 America/New_York'",
    "SELECT extract(epoch FROM now() AT TIME ZONE 'Asia/Tokyo' - localtimestamp) AS a, extract(epoch FROM localtimestamp AT TIME ZONE 'Asia/Tokyo' - now()) AS b",
    "SELECT to_date('04 jan 2027', 'DD Mon YYYY'), to_date('March 15, 2027', 'Month DD, YYYY'), to_date('20270104', 'YYYYMMDD')",
    """SELECT to_timestamp('2027-01-04T09:15:07', 'YYYY-MM-DD"T"HH24:MI:SS') AT TIME ZONE 'Asia/Tokyo'""",
    "SELECT site, (sum(bytes)::REAL / 3::FLOAT8) AS third FROM flows GROUP BY 1",
    # Series.
    """SELECT slot, coalesce(n, 0) FROM generate_series(TIMESTAMP '2024-03-10', '2024-03-11', '5 minutes') AS slot
       LEFT JOIN (SELECT date_bin('5 minutes', ts, '2000-01-01') AS slot, count(*) AS n FROM flows GROUP BY 1) AS c USING (slot)""",
    """WITH days AS (SELECT ts::DATE AS day, count(*) AS n FROM flows GROUP BY 1)
       SELECT d::DATE, n FROM generate_series((SELECT min(day) FROM days), (SELECT max(day) FROM days), INTERVAL '1 day') AS s (d)
       LEFT JOIN days ON day = d""",
    """SELECT site, t FROM (SELECT site, min(ts) AS first, max(ts) AS last FROM flows GROUP BY 1) AS spans,
       generate_series(first, last, '1 month') AS t""",
    "SELECT p.port, (SELECT sum(i) FROM generate_series(1, p.port) AS i), j FROM (SELECT DISTINCT port FROM flows) AS p LEFT JOIN LATERAL generate_series(80, port, 200) AS j ON true",
    "SELECT generate_series(DATE '2027-01-31', DATE '2027-06-30', '1 month')::DATE",
    "SELECT t AT TIME ZONE 'Asia/Tokyo' FROM generate_series(DATE '2027-01-04', DATE '2027-01-01', '-1 day') AS t",
    "SELECT * FROM generate_series(5, 1, -2), generate_series(0.5, 2, 0.25) AS f",
    "SELECT count(*), sum(i) FROM generate_series(1, 100000) AS i",
    "SELECT (SELECT count(*) FROM generate_series(3, 1)), (SELECT count(*) FROM generate_series(1, NULL::INT))",
    "SELECT i FROM generate_series(9223372036854775805, 9223372036854775807, 2) AS i",
    "SELECT count(*) FROM flows WHERE port IN (SELECT generate_series(20, 60))",
]

ANSWERED = TIMES


@pytest.mark.parametrize("sql", ANSWERED)
def test_the_answer_is_postgresqls(twins, sql):
    assert twins.check(sql)


@pytest.mark.parametrize("sql", [
    "SELECT now() AT TIME ZONE 'Mars/Olympus'", "SELECT * FROM generate_series(1, 3, 0)", "SELECT * FROM generate_series(1)",
    "SELECT to_date('2027-02-30', 'YYYY-MM-DD')", "SELECT 1e300::REAL",
])
def test_what_postgresql_refuses_is_bad_sql(twins, sql):
    with pytest.raises(psycopg.Error):
        twins.postgres.execute(sql)
    assert refused(twins.cluster.ask, sql).code == "bad_sql"


def test_a_series_of_any_length_is_bounded(cluster):
    endless = "FROM generate_series(1, 9000000000000000000) AS i"
    assert cluster.rows(f"SELECT i {endless} LIMIT 2") == [[1], [2]]
    assert refused(cluster.ask, f"SELECT i {endless}").code == "too_large"
    assert refused(cluster.ask, f"SELECT count(*) {endless}", timeout_ms=300).code == "timeout"


@pytest.mark.parametrize("sql", [
    "SELECT ts, i FROM flows, generate_series(1, 2) AS i",
])
def test_none_of_it_gathers_raw_rows(duck, sql):
    assert refused(duck.cluster.ask, sql).code == "raw_rows"
