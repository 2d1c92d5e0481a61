"""What network operators ask: local time, gaps, subtotals, the less common aggregates, and addresses.

Each answer is compared with PostgreSQL's, or with DuckDB's where PostgreSQL lacks the function.
"""
import json
import random
from datetime import datetime, timedelta
from decimal import Decimal
from ipaddress import ip_address, ip_network

import psycopg
import pytest
from psycopg.types.datetime import TimestampLoader
from psycopg.types.string import TextLoader

from analyst import log_in
from cluster import eventually, refused
from conftest import running
from fuzzer.field import FieldQueries
from fuzzer.rounds import fuzz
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

# Aggregates

PAIRS = "corr covar_pop covar_samp regr_slope regr_intercept regr_r2 regr_count regr_avgx regr_avgy regr_sxx regr_syy regr_sxy".split()
#: Each is asked of the rows, of no rows, and of aggregated results.
CALLS = [
    *(", ".join(f"{name}({pair})" for name in PAIRS) for pair in ["rtt, bytes", "price, port", "id, spare"]),
    "regr_sxx(id, CASE id WHEN 7 THEN 'Infinity'::FLOAT8 ELSE rtt END), regr_avgy(CASE id WHEN 7 THEN '-Infinity'::FLOAT8 ELSE rtt END, id)",
    ", ".join(f"percentile_cont({q}) WITHIN GROUP (ORDER BY {x})" for q, x in [(0.5, "bytes"), (0.123, "price"), (0.9, "rtt DESC"), (1, "bytes * 1.5"), (0, "port")]),
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY src), percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FILTER (WHERE id < 2)",
    ", ".join(f"mode() WITHIN GROUP (ORDER BY {x})" for x in ["port", "src", "id", "id DESC", "price DESC", "ts::DATE", "round(rtt)", "bytes * 1.5", "port > 80"]),
    "bit_or(flags), bit_and(flags), bit_or(bytes), bit_and(port) FILTER (WHERE port > 60), bit_and(-1 - id % 2)",
    "string_agg(DISTINCT src, ', ' ORDER BY src)", "string_agg(DISTINCT port::TEXT, '' ORDER BY port::TEXT DESC) FILTER (WHERE id > 9)",
    "count(DISTINCT (src, port)), count(DISTINCT ROW(price, ts::DATE, flags > 2)), count(DISTINCT (left(src, id % 3), right(src, id % 2)))",
    "count(DISTINCT (round(rtt) * (id % 2 * 2 - 1) * 0, 1))",
]
GROUPS = "(SELECT DISTINCT ts, site, flags, src, port, bytes, price, rtt, id, spare FROM flows) AS groups"
AGGREGATES = [sql for calls in CALLS for sql in [
    f"SELECT site, {calls} FROM flows GROUP BY site", f"SELECT {calls} FROM flows WHERE id < 0", f"SELECT site, {calls} FROM {GROUPS} GROUP BY site"]]
AGGREGATES += [
    "SELECT src, count(*), bit_or(flags), mode() WITHIN GROUP (ORDER BY port), corr(rtt, bytes) FROM flows GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
    "SELECT src FROM flows GROUP BY 1 HAVING bit_or(flags) = 18 AND percentile_cont(0.5) WITHIN GROUP (ORDER BY port) > 60",
    "SELECT port, regr_count(id, port) OVER w, corr(id, port) OVER w FROM (SELECT port, min(id) AS id FROM flows GROUP BY 1) AS p WINDOW w AS (ORDER BY port ROWS 2 PRECEDING)",
    *(f"""SELECT name, corr(rtt, weight), mode() WITHIN GROUP (ORDER BY weight), percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes), bit_or(flags),
                 string_agg(DISTINCT name, ',' ORDER BY name), count(DISTINCT (name, port)), max(src::INET)
          FROM flows {kind} JOIN (VALUES (80, 'web', 1), (443, 'web', 2), (443, 'tls', 3), (1, 'none', 4)) AS s (number, name, weight) ON port = number
          GROUP BY ROLLUP (name)""" for kind in ["INNER", "FULL"]),
    # Subtotals that add up, and some that do not.
    "SELECT site, port, grouping(site, port), count(*), sum(bytes), sum(price), min(rtt), max(src), bit_or(flags), bool_and(id > 0) FROM flows GROUP BY CUBE (site, port)",
    "SELECT site, flags, count(*), count(port), sum(bytes) FROM flows WHERE id < 0 GROUP BY ROLLUP (site, flags)",
    "SELECT site, flags, avg(bytes), count(DISTINCT src), sum(rtt) FROM flows GROUP BY ROLLUP (site, flags)",
    "SELECT site, flags, port, count(*) FILTER (WHERE rtt > 20) FROM flows GROUP BY site, GROUPING SETS ((flags, port), (port), (), ()) HAVING sum(bytes) > 1e9",
    "SELECT site, port, max(ts AT TIME ZONE 'UTC') AT TIME ZONE 'Asia/Tokyo' FROM flows GROUP BY GROUPING SETS ((site), (port))",
    "SELECT count(*) FROM flows GROUP BY CUBE (site, port, flags, id % 2, id % 3, price > 0)",
]
#: With NULLs on neither side, on one and on both.
SETS = ["SELECT 'north', 80.0", "SELECT site, port FROM flows WHERE id < 12", "SELECT site, port FROM flows WHERE id < 300 AND port > 60",
        "SELECT site, max(port) FROM flows GROUP BY 1", "SELECT NULL::TEXT, NULL::INT", "SELECT site, port FROM flows WHERE id < 0"]
AGGREGATES += [sql for rows in SETS for sql in [
    f"SELECT (site, port) IN ({rows}) AS found, count(*) FROM flows GROUP BY 1",
    f"SELECT site, port, (site, port) NOT IN ({rows}) FROM flows GROUP BY 1, 2"]]
AGGREGATES += [
    "SELECT sum(bytes) FROM flows WHERE (src, ts::DATE, price) IN (SELECT src, date_trunc('day', ts), price::FLOAT8 FROM flows WHERE flags = 2)",
    "SELECT CASE WHEN port < 0 THEN (site, port) IN (SELECT site, 1 / min(spare) FROM flows GROUP BY 1) END FROM flows GROUP BY site, port",
    "SELECT count(*) FROM flows WHERE (1, '2024-03-10') IN (SELECT id % 2, ts::DATE FROM flows)",
    """WITH p AS (SELECT DISTINCT site, port, flags FROM flows WHERE id < 200)
       SELECT *, (port, flags) IN (SELECT port, flags FROM p AS q WHERE q.site < p.site) FROM p""",
]

# Addresses

PREFIX = "network(set_masklen(src::INET, CASE family(src::INET) WHEN 4 THEN 24 ELSE 48 END))"
ADDRESSES = [
    *(f"SELECT count(*), count(*) FILTER (WHERE NOT {test}) FROM flows WHERE {test} OR port = 22" for test in [
        "src::INET << '10.1.0.0/17'", "src::INET <<= inet '192.0.2.7'", "src::INET << '192.0.2.7'", "cidr '2001:db8:8::/45' >> src::INET",
        "'::/0' >>= src::INET", "src::INET && '10.2.9.77/24'", "src::INET BETWEEN '10.0.9.0' AND '10.0.10.255'",
        "src::INET IN ('192.0.2.1', '192.0.2.02')", f"{PREFIX} IN (SELECT {PREFIX} FROM flows WHERE id < 5)"]),
    """SELECT site, min(src::INET), max(src::CIDR), count(DISTINCT set_masklen(src::CIDR, 20)), mode() WITHIN GROUP (ORDER BY src::INET),
              percentile_disc(0.5) WITHIN GROUP (ORDER BY src::INET) FROM flows GROUP BY 1""",
    f"SELECT {PREFIX}, site, count(*), max(src::INET) FROM flows GROUP BY ROLLUP (1, 2)",
    f"""SELECT name, sum(bytes), max(prefix) FROM (SELECT {PREFIX} AS prefix, sum(bytes) AS bytes FROM flows GROUP BY 1) AS p
        LEFT JOIN (VALUES ('a', cidr '10.1.0.0/16'), ('b', '2001:db8::/46')) AS n (name, net) ON prefix << net GROUP BY 1""",
    "SELECT DISTINCT src::INET FROM flows WHERE id < 9 UNION SELECT cidr '10/8' UNION SELECT '::1'",
]

ANSWERED = TIMES + AGGREGATES + ADDRESSES


@pytest.mark.parametrize("sql", ANSWERED)
def test_the_answer_is_postgresqls(twins, sql):
    assert twins.check(sql)


@pytest.mark.parametrize("source", ["flows", GROUPS])
@pytest.mark.parametrize("ours, theirs", [
    *((f"{name}({value}, id)", None) for name, value in [("arg_max", "src"), ("arg_min", "ts"), ("max_by", "rtt"), ("min_by", "price")]),
    ("arg_max(id, ts), arg_min(id, rtt), arg_max(bytes * 1.5, src || id), arg_min(port > 80, ts) FILTER (WHERE flags = 2)", None),
    ("first(src, ts), last(port, ts)", "arg_min_null(src, ts), arg_max_null(port, ts)"),
    ("last(nullif(id, id), ts), last(id, nullif(ts, ts))", "NULL, NULL"),
    ("last(port ORDER BY id)", None), ("first(src ORDER BY id DESC)", None),
    ("median(bytes), median(rtt)", None),
    ("count(DISTINCT src, port)", "count(DISTINCT (src, port)) FILTER (WHERE src IS NOT NULL AND port IS NOT NULL)"),
])
def test_the_answer_is_duckdbs(duck, source, ours, theirs):
    sql = f"SELECT id % 200, {{}} FROM {source} GROUP BY 1"
    duck.check(sql.format(ours), oracle=sql.format(theirs or ours))


def test_a_rollup_serves_correlations_and_subtotals(twins):
    twins.cluster.ask("CREATE ROLLUP fitted AS SELECT site, corr(rtt, bytes) FROM flows GROUP BY 1")
    await_rollups(twins.cluster)
    for sql in ["SELECT regr_slope(rtt, bytes), covar_pop(rtt, bytes) FILTER (WHERE site = 'east') FROM flows",
                "SELECT site, port, sum(bytes), avg(bytes) FROM flows GROUP BY ROLLUP (site, port)"]:
        assert twins.check(sql) and set(twins.cluster.ask(sql)["stats"]["routes"]) == {"coded"}


@pytest.mark.parametrize("where", ["true", "ts BETWEEN '2024-03-09 07:21' AND '2024-10-27 09:44'"])
def test_a_rollup_serves_the_distinct_values_of_its_keys(twins, where):
    calls = """mode() WITHIN GROUP (ORDER BY port), bit_or(port), count(DISTINCT (port, site)), string_agg(DISTINCT site, ',' ORDER BY site),
               count(DISTINCT 1000 / (port - 80)) FILTER (WHERE port <> 80), count(DISTINCT ts::DATE), sum(bytes)"""
    for sql in [f"SELECT {calls} FROM flows WHERE {where}", f"SELECT extract(hour FROM ts), {calls} FROM flows WHERE {where} GROUP BY 1",
                f"SELECT site, {calls} FROM flows WHERE {where} GROUP BY 1 ORDER BY sum(bytes) DESC LIMIT 2"]:
        assert twins.check(sql) and "by rollup hourly" in plan(twins.cluster, sql)


def test_prefixes_sort_as_addresses_and_come_from_a_rollup(twins):
    twins.cluster.ask(f"CREATE ROLLUP prefixes AS SELECT {PREFIX}, sum(bytes) FROM flows GROUP BY 1")
    await_rollups(twins.cluster)
    for sql in [f"SELECT {PREFIX} AS prefix, sum(bytes) FROM flows GROUP BY 1 ORDER BY 1 DESC LIMIT 20",
                f"SELECT set_masklen({PREFIX}, 16) AS prefix, count(*) FROM flows WHERE {PREFIX} << '10/8' GROUP BY 1 ORDER BY 1"]:
        assert twins.check(sql, ordered=True) and "by rollup prefixes" in plan(twins.cluster, sql)


def test_a_column_of_networks_in_any_spelling_is_searched_and_joined(twins):
    """Routes have a length, and are not stored as addresses are. Most are so frequent that they become labels."""
    rng = random.Random(0)
    spellings = lambda row: ["10.1.0.0/16", "10.0.0.0/8", "10.1.2.3", "10.01.2.3", "10.1/16", "2001:DB8::1", "2001:db8::1", f"10.{row % 256}.7.0/24", None]
    twins.create("routes", {"ts": "TIMESTAMP", "route": "VARCHAR", "hops": "INT"}, [(CHANGES[0], rng.choice(spellings(row)), row) for row in range(STRIPE)])
    networks = "(SELECT ('10.' || i || '.0.0/16')::CIDR AS net FROM generate_series(0, 255) AS i UNION SELECT cidr '10/8' UNION SELECT cidr '2001::/16') AS n"
    for operator in ["<<", "<<="]:
        for network in ["10.1.0.0/16", "10.200.0.0/16", "10.1.2.3", "2001:db8::/32"]:
            assert twins.check(f"SELECT count(*), max(hops) FROM routes WHERE route::INET {operator} '{network}'")
        assert twins.check(f"SELECT net, sum(hops) FROM routes LEFT JOIN {networks} ON route::INET {operator} net GROUP BY 1")


def test_what_is_no_address_is_in_no_network(duck):
    assert duck.cluster.rows("SELECT count(*) FROM flows WHERE site::INET << '0.0.0.0/0' OR note <<= '::/0'") == [[0]]
    assert refused(duck.cluster.ask, "SELECT max(site::INET) FROM flows").code == "bad_sql"


@pytest.mark.parametrize("binary_parameters", [False, True])
def test_a_driver_sends_addresses(twins, binary_parameters):
    sql = "SELECT approx_top_k(src::INET, 1) FROM flows WHERE src::INET << %s OR src::INET = %s".replace("%s", "%b" if binary_parameters else "%t")
    with log_in(twins.cluster) as session:
        heaviest, = session.execute(sql, [ip_network("2001:db9::/32"), ip_address("192.0.2.7")]).fetchone()
    assert [item["value"] for item in json.loads(heaviest)] == ["192.0.2.7"]


def test_subtotals_read_the_rows_once(duck):
    rows = lambda by: sum(duck.cluster.ask(f"SELECT count(*), max(rtt) FROM flows GROUP BY {by}")["stats"]["rows_by_route"].values())
    assert rows("CUBE (site, flags, port)") == rows("site, flags, port") > 0


@pytest.mark.parametrize("sql", [
    "SELECT count(*) FROM flows WHERE (site, port) IN (SELECT site FROM flows)",
    "SELECT count(*) FROM flows WHERE (site, port) IN (SELECT port, site FROM flows)",
    "SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY port) FROM flows", "SELECT string_agg(DISTINCT site, ',' ORDER BY port) FROM flows",
    "SELECT now() AT TIME ZONE 'Mars/Olympus'", "SELECT * FROM generate_series(1, 3, 0)", "SELECT * FROM generate_series(1)",
    "SELECT to_date('2027-02-30', 'YYYY-MM-DD')", "SELECT 1e300::REAL", "SELECT cidr '10.1.2.3/8'", "SELECT set_masklen(src::INET, 48) FROM flows GROUP BY 1",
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
    "SELECT ts, i FROM visits, generate_series(1, 2) AS i",
    "SELECT count(*) FROM visits GROUP BY ROLLUP (ts, visitor, page)",
    "SELECT DISTINCT ts::TIMESTAMPTZ, visitor::INET, page FROM visits",
    "SELECT visitor, last(page, ts) FROM visits GROUP BY 1",
    "SELECT arg_max(visitor, ts), first(page ORDER BY ts) FROM visits",
    "SELECT ts, visitor, string_agg(DISTINCT page, ',') FROM visits GROUP BY 1, 2",
    "SELECT count(DISTINCT (ts, visitor, page)) FROM visits",
    "SELECT count(*) FROM visits WHERE (ts, visitor, page) IN (SELECT * FROM visits)",
])
def test_none_of_it_gathers_raw_rows(duck, sql):
    duck.cluster.ask("CREATE TABLE IF NOT EXISTS visits (ts TIMESTAMP, visitor VARCHAR, page VARCHAR)")
    assert refused(duck.cluster.ask, sql).code == "raw_rows"


@pytest.mark.parametrize("seed", range(3))
def test_random_queries_agree_with_duckdb(cluster, duck, seed):
    failures, routes = fuzz(cluster, seed, queries=60, make=FieldQueries)
    assert not failures, "\n\n".join(failures)
    assert routes["two_phase"] and routes["rebuilt"]
