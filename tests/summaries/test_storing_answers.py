"""`INSERT INTO` and `CREATE TABLE AS`: what they store, what they refuse, and how each interface shows it."""
import json
from datetime import UTC, datetime, timedelta

import duckdb
import psycopg
import pytest

from cluster import eventually, refused
from reference import Reference

DAILY = """SELECT date_trunc('day', ts) AS day, region, count(*) AS flows, sum(bytes) AS bytes, sum(price) AS price,
                  avg(bytes) AS mean FROM flows GROUP BY 1, 2"""
READ = "SELECT day, region, sum(flows), sum(bytes), sum(price), max(mean) FROM {} GROUP BY 1, 2"


@pytest.fixture(scope="module")
def reference(cluster):
    reference = Reference(cluster)
    reference.create("flows", ["ts TIMESTAMP", "region VARCHAR", "subscriber INT", "bytes BIGINT", "price DECIMAL(6, 2)"])
    reference.append("flows", duckdb.sql("""
        SELECT TIMESTAMP '2027-01-01' + to_seconds(n) AS ts, nullif('r' || n % 7, 'r3') AS region, n::INT AS subscriber,
               nullif(n * 7919 % 1000, 5) AS bytes, (n % 400 / 100)::DECIMAL(6, 2) AS price FROM range(400000) AS numbers (n)
    """).to_arrow_table())
    cluster.ask("CREATE TABLE typed (id INT NOT NULL, small SMALLINT, cents DECIMAL(6, 2), x DOUBLE, d DATE, ts TIMESTAMP, s VARCHAR)")
    cluster.ask("CREATE VIEW seen AS SELECT * FROM typed")
    return reference


def count(cluster, table, **options):
    return cluster.rows(f"SELECT count(*) FROM {table}", **options)[0][0]


def connect(cluster, **options):
    host, port = cluster.peers[0]["postgres"].rsplit(":", 1)
    return psycopg.connect(host=host, port=port, user="admin", dbname="shardcount", password=cluster.token, **options)


def test_a_new_table_comes_with_all_its_rows_at_one_snapshot(reference, cluster):
    reply = cluster.ask(f"CREATE TABLE daily AS {DAILY}")
    assert reply["stored"] == {"rows": 35, "expired": 0}
    types = [column["type"].replace(" ", "") for column in cluster.request("/v1/tables/daily")["columns"]]
    assert types == ["TIMESTAMP", "VARCHAR", "BIGINT", "BIGINT", "DECIMAL(18,2)", "DOUBLE"]
    reference.check(READ.format("daily"), oracle=DAILY, snapshot=reply["snapshot"])
    assert refused(count, cluster, "daily", snapshot=reply["snapshot"] - 1).code == "unknown_table"
    assert "exists already" in refused(cluster.ask, f"CREATE TABLE daily AS {DAILY}").message
    assert "stored" not in cluster.ask(f"CREATE TABLE IF NOT EXISTS daily AS {DAILY}") and count(cluster, "daily") == 35
    assert not cluster.status()["trash"]


def test_a_new_table_may_be_laid_out_and_may_be_empty_or_for_look_ups(reference, cluster):
    layout = "(day DATE NOT NULL, area, FAMILY (day, flows), FAMILY (area, price), FAMILY (bytes, mean), INDEX (flows))"
    assert cluster.ask(f"CREATE TABLE laid {layout} AS {DAILY} HAVING false")["stored"]["rows"] == 0
    assert cluster.request("/v1/tables/laid")["columns"][0] == {"name": "day", "type": "DATE", "nullable": False}
    cluster.ask("INSERT INTO laid (area, day) SELECT DISTINCT region, ts::DATE FROM flows WHERE region = 'r1'")
    assert cluster.rows("SELECT area, count(day), count(bytes) FROM laid GROUP BY 1") == [["r1", 5, 0]]
    cluster.ask("CREATE LOOKUP TABLE areas AS SELECT DISTINCT area FROM laid")
    cluster.ask("INSERT INTO areas VALUES ('r9')")
    assert cluster.rows("SELECT * FROM areas ORDER BY 1") == [["r1"], ["r9"]]


def test_many_groups_that_go_by_ranges_are_stored(reference, cluster):
    peaks = """SELECT subscriber, max(b) AS peak FROM
               (SELECT subscriber, ts, sum(bytes) AS b FROM flows GROUP BY 1, 2) AS s GROUP BY 1"""
    assert cluster.ask(f"CREATE TABLE peaks AS {peaks}")["stored"]["rows"] == 400_000
    read = "SELECT subscriber % 1000, count(peak), sum(peak) FROM {} GROUP BY 1"
    reference.check(read.format("peaks"), oracle=read.format(f"({peaks})"))


def test_values_that_fit_are_stored_whatever_their_types(reference, cluster):
    cluster.ask("INSERT INTO typed VALUES (1.0, '-7', 1 / 4.0, 1 / 3.0, TIMESTAMP '2027-01-04', '2027-01-04 10:00+01', '::1'::INET)")
    cluster.ask("INSERT INTO typed VALUES (2::DOUBLE, NULL, '2.5', 9007199254740, '2027-01-05', DATE '2027-01-05', INTERVAL '1 day')")
    assert cluster.rows("SELECT id, max(small), max(cents), max(x), max(d), max(ts), max(s) FROM typed GROUP BY 1") == [
        [1, -7, "0.25", 1 / 3, "2027-01-04", "2027-01-04T09:00:00Z", "::1"],
        [2, None, "2.50", 9007199254740, "2027-01-05", "2027-01-05T00:00:00Z", "1 day"]]


@pytest.mark.parametrize(("sql", "code", "why"), [
    ("CREATE TABLE no AS SELECT region, approx_count_distinct(subscriber) AS n FROM flows GROUP BY 1", "unsupported", "n, is approx"),
    ("INSERT INTO typed SELECT round(approx_quantile(bytes, 0.5)) FROM flows", "unsupported", "approximate"),
    ("INSERT INTO typed SELECT max((SELECT approx_count_distinct(bytes) FROM flows) + bytes) FROM flows", "unsupported", "approx"),
    ("CREATE TABLE no AS SELECT * FROM flows", "raw_rows", "aggregates"),
    ("INSERT INTO typed (id, cents) SELECT subscriber, subscriber / 4.0 / 2 FROM flows WHERE subscriber < 9 GROUP BY 1",
     "bad_sql", "column cents: 0.125"),
    ("INSERT INTO typed (id, cents) VALUES (1, '0.125')", "bad_sql", "exactly"),
    ("INSERT INTO typed VALUES (1.5::DOUBLE)", "bad_sql", "exactly"),
    ("INSERT INTO typed (id, x) VALUES (1, 9007199254740993)", "bad_sql", "exactly"),
    ("INSERT INTO typed (id, d) SELECT 1, max(ts) FROM flows", "bad_sql", "exactly"),
    ("INSERT INTO typed (id, d) VALUES (1, DATE '9999-12-31' + 1)", "bad_sql", "9999"),
    ("INSERT INTO typed SELECT 1, count(*) FROM flows", "bad_sql", "column small: a value is out of its range"),
    ("CREATE TABLE no AS SELECT 1 AS a, sum(bytes) * 1000000000000 AS b FROM flows", "bad_sql", "column b: a value is out of"),
    ("CREATE TABLE no AS SELECT 1 AS a, max(region)::NUMERIC AS b FROM flows", "bad_sql", "round it"),
    ("INSERT INTO typed SELECT DISTINCT bytes FROM flows", "bad_sql", "NOT NULL"),
    ("INSERT INTO typed (small) VALUES (1)", "bad_sql", "NOT NULL"),
    ("INSERT INTO typed (id, s) VALUES (1, 2)", "bad_sql", "cast"),
    ("INSERT INTO typed (id, s) VALUES (1, repeat('x', 4000001))", "bad_sql", "bytes long"),
    ("INSERT INTO typed (id, id) VALUES (1, 2)", "bad_sql", "twice"),
    ("INSERT INTO typed (id, nope) VALUES (1, 2)", "bad_sql", "no column nope"),
    ("INSERT INTO typed (id) VALUES (1, 2)", "bad_sql", "2 columns"),
    ("INSERT INTO typed PRODUCER 'p' SEQUENCE -1 VALUES (1)", "bad_sql", "whole number"),
    ("INSERT INTO typed PRODUCER 'listener-p1-0' SEQUENCE 1 VALUES (1)", "forbidden", "producer"),
    ("INSERT INTO typed VALUES (1) ON CONFLICT DO NOTHING", "unsupported", "ON CONFLICT"),
    ("INSERT INTO typed (id, s) SELECT n, repeat('x', 1000) FROM generate_series(1, 70000) AS n", "too_large", "64 MiB"),
    ("WITH one AS (SELECT 1) INSERT INTO typed SELECT * FROM one", "unsupported", ""),
    ("EXPLAIN ANALYZE INSERT INTO typed VALUES (1)", "unsupported", "INSERT"),
    ("INSERT INTO seen VALUES (1)", "bad_sql", "view"),
    ("INSERT INTO no VALUES (1)", "unknown_table", "no"),
    ("CREATE TABLE no WITH (retention = '1 day') AS SELECT 1 AS a, 2 AS b", "bad_sql", "no time column"),
    ("CREATE TABLE no (a, b INT)", "bad_sql", "needs a type"),
])
def test_a_refusal_names_its_cause_and_stores_nothing(reference, cluster, sql, code, why):
    before, error = count(cluster, "typed"), refused(cluster.ask, sql)
    assert error.code == code and why in error.message, error
    assert count(cluster, "typed") == before and refused(count, cluster, "no").code == "unknown_table"


def test_a_summary_has_a_retention_of_its_own(cluster):
    now = datetime.now(UTC).replace(tzinfo=None)
    cluster.ask("CREATE TABLE brief (ts TIMESTAMP, a INT, b INT)")
    cluster.deliver("brief", "ts,a,b\n" + "".join(f"{now - timedelta(days=days)},1,2\n" for days in (1, 40, 40, 500)))
    cluster.ask("""CREATE TABLE lasting WITH (retention = '1 year') AS
                   SELECT date_trunc('day', ts) AS day, count(*) AS n FROM brief GROUP BY 1""")
    cluster.ask("ALTER TABLE brief SET (retention = '14 days')")
    eventually(lambda: count(cluster, "brief") == 1 and cluster.rows("SELECT sum(n) FROM lasting") == [[3]], "rows to expire")
    assert cluster.ask("INSERT INTO lasting VALUES (now() - INTERVAL '2 years', 1)")["stored"] == {"rows": 1, "expired": 1}


def test_only_an_administrator_may_store_and_only_at_the_latest_snapshot(reference, cluster):
    sql = "INSERT INTO typed VALUES (1)"
    for role in ("read", "append"):
        token = cluster.command("token", "create", f"may-{role}", "--role", role).split()[0]
        assert refused(cluster.ask, sql, token=token).code == "forbidden"
    assert refused(cluster.ask, sql, snapshot=cluster.ask("SELECT 1")["snapshot"]).code == "bad_request"


def test_the_postgres_port_takes_parameters_and_counts_rows(reference, cluster):
    insert = """INSERT INTO by_port PRODUCER %s SEQUENCE %s
                SELECT region, count(*) FROM flows WHERE ts < %s AND region > %s GROUP BY 1"""
    with connect(cluster, autocommit=True) as session:
        assert session.execute("CREATE TABLE by_port AS SELECT %s::TEXT AS region, 0::BIGINT AS n", ["r"]).statusmessage == "SELECT 1"
        for _ in range(2):
            assert session.execute(insert, ["nightly", 1, datetime(2027, 1, 2), "r4"]).rowcount == 2
        with pytest.raises(psycopg.Error, match="no retry"):
            session.execute(insert, ["nightly", 1, datetime(2027, 1, 3), "r4"])
    for options, why in [({}, "autocommit"), ({"autocommit": True, "options": "-c default_transaction_read_only=on"}, "read-only")]:
        with connect(cluster, **options) as session, pytest.raises(psycopg.Error, match=why):
            session.execute("INSERT INTO by_port VALUES ('r', 1)")
    assert count(cluster, "by_port") == 3


def test_the_command_says_what_it_has_stored(reference, cluster):
    printed = cluster.command("sql", f"CREATE TABLE by_command AS {DAILY}; INSERT INTO by_command {DAILY} LIMIT 1")
    assert "Stored 35 rows at snapshot" in printed and "Stored 1 row at snapshot" in printed
    assert json.loads(cluster.command("sql", "--format", "json", f"INSERT INTO by_command {DAILY}"))["stored"]["rows"] == 35
