"""The examples of docs/analysts.md, and Grafana. It is in no package registry, so its statements are replayed."""
import json
import os
import random
import re
import subprocess
from datetime import datetime, timedelta
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest

from analyst import PSQL, log_in, psql
from postgres_oracle import postgres  # noqa: F401
from test_differential import EXAMPLES, errors, traffic

PAGE = (Path(__file__).parent.parent / "docs/analysts.md").read_text()
DASHBOARD = json.loads((EXAMPLES / "grafana.json").read_text())
ON_SEARCH_PATH = """quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
    FROM generate_series(array_lower(string_to_array(current_setting('search_path'),','),1),
                         array_upper(string_to_array(current_setting('search_path'),','),1)) as i,
         string_to_array(current_setting('search_path'),',') s)"""
COLUMNS_OF = f"""SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns WHERE
    CASE WHEN array_length(parse_ident('@'),1) = 2
    THEN quote_ident(table_schema) = (parse_ident('@'))[1] AND quote_ident(table_name) = (parse_ident('@'))[2]
    ELSE quote_ident(table_name) = '@' AND {ON_SEARCH_PATH} END"""
GRAFANA_SENDS = [
    "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'",
    """SELECT schema_name AS "name" FROM information_schema.schemata
       WHERE schema_name NOT IN ('information_schema', 'pg_catalog', 'pg_toast') ORDER BY schema_name""",
    f"""SELECT CASE WHEN {ON_SEARCH_PATH} THEN quote_ident(table_name)
               ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
        FROM information_schema.tables WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog', '_timescaledb_cache')
        ORDER BY CASE WHEN {ON_SEARCH_PATH} THEN 0 ELSE 1 END, 1""",
    COLUMNS_OF.replace("@", "traffic"),
    COLUMNS_OF.replace("@", "public.errors"),
    # $__timeGroupAlias(ts, '5m') and $__unixEpochFilter(...)
    'SELECT floor(extract(epoch from ts)/300)*300 AS "time", max(bytes) FROM traffic WHERE $__timeFilter(ts) GROUP BY 1 ORDER BY 1',
    "SELECT count(*) FROM errors WHERE extract(epoch from ts) >= 1799030000 AND extract(epoch from ts) <= 1799090000",
]


def examples(language):
    found = re.findall(rf"^```{language}\n(.*?)^```", PAGE, re.M | re.S)
    assert found
    return found


def expand(sql):
    """Grafana's macros and the dashboard's variable, as Grafana writes them."""
    sql = sql.replace("$__timeFilter(ts)", "ts BETWEEN '2027-01-04T03:10:20.345Z' AND '2027-01-04T21:10:20.345Z'")
    return sql.replace("$region", "'region-0','region-1','region-5'")


@pytest.fixture(scope="module")
def oracle(cluster, postgres):
    """PostgreSQL, with the same day of Larchmont's logs as the cluster."""
    rng, schema = random.Random(1), re.sub(r"--.*", "", (EXAMPLES / "schema.sql").read_text())
    with log_in(cluster) as session, postgres.connect() as oracle:
        session.execute(schema)
        for (table, body), make in zip(re.findall(r"CREATE TABLE (\w+) \((.*?),\s*FAMILY", schema, re.S), (traffic, errors)):
            oracle.execute(f"CREATE TABLE {table} ({body})")
            with oracle.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                for row in range(4320):
                    copy.write_row(make(rng, datetime(2027, 1, 4) + timedelta(seconds=20 * row)))
            with oracle.cursor().copy(f"COPY {table} TO STDOUT (FORMAT csv, HEADER)") as copy:
                cluster.deliver(table, b"".join(copy))
        yield oracle


@pytest.fixture(scope="module")
def token(cluster):
    return cluster.request("/v1/tokens", json.dumps({"name": "analyst", "role": "read"}))["token"]


@pytest.fixture
def grafana(cluster, token):
    """Like Grafana's driver, it sends simple queries."""
    with log_in(cluster, token, cursor_factory=psycopg.ClientCursor, options=r"-c extra_float_digits=2 -c datestyle=ISO,\ MDY") as session:
        yield session


def test_the_examples_for_psql(cluster, oracle):
    printed = psql(cluster, "".join(examples("sql")), "--set=ON_ERROR_STOP=1")
    for part in ["public | traffic | table", "rtt_us        | integer", "p99 is approximate: within", '{"p99":{', "| 5min"]:
        assert part in printed
    assert all(line in printed for line in "".join(examples("text")).splitlines())


def test_the_examples_in_python(cluster, oracle, token, monkeypatch):
    host, port = cluster.peers[0]["postgres"].split(":")
    variables = dict(re.findall(r"(PG\w+)=(\S+)", PAGE)) | {"PGHOST": host, "PGPORT": port, "PGPASSWORD": token}
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    monkeypatch.chdir(cluster.directory / "config")
    names = {}
    exec("".join(examples("python")), names)
    names["engine"].dispose()
    assert names["total"] == names["by_app"].sum().sum() == oracle.execute("SELECT sum(bytes) FROM traffic").fetchone()[0]


def test_the_examples_of_names_and_views(cluster, oracle):
    host, port = cluster.peers[0]["postgres"].split(":")
    variables = {"PGHOST": host, "PGPORT": port, "PGUSER": "admin", "PGDATABASE": "shardcount", "PGPASSWORD": cluster.token,
                 "SHARDCOUNT_CLUSTER": str(cluster.directory), "PATH": f"{PSQL.parent}:{Path(cluster.binary).parent}:{os.environ['PATH']}"}
    setup, = examples("shell")
    subprocess.run(["sh", "-ec", setup], env=os.environ | variables, check=True)
    with log_in(cluster) as session, oracle.transaction(force_rollback=True):
        oracle.execute("CREATE FUNCTION in_subnet(text, text) RETURNS boolean RETURN $1::inet <<= $2::inet")
        for table, columns in re.findall(r"CREATE LOOKUP TABLE (\w+) (.*\))'", setup):
            oracle.execute(f"CREATE TABLE {table} {columns}")
            with oracle.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                for row in session.execute(f"SELECT * FROM {table}"):
                    copy.write_row(row)
        for sql in "".join(examples("pgsql")).split(";")[:-1]:
            ours, theirs = session.execute(sql), oracle.execute(sql)
            assert ours.statusmessage == "CREATE VIEW" or [] != ours.fetchall() == theirs.fetchall(), sql
        session.execute("DROP TABLE switches CASCADE")
        session.execute("DROP TABLE networks")


def test_grafana_finds_the_source_healthy(grafana):
    for ping in (";", "-- ping"):
        assert grafana.execute(ping).pgresult.status == psycopg.pq.ExecStatus.EMPTY_QUERY
    assert grafana.execute("SELECT current_setting('server_version_num')::int/100 as version").fetchall() == [(1600,)]


@pytest.mark.parametrize("sql", GRAFANA_SENDS + [DASHBOARD["templating"]["list"][1]["query"]], ids=lambda sql: sql[:40])
def test_grafanas_own_statements_get_postgresqls_answers(grafana, oracle, sql):
    ours, theirs = grafana.execute(expand(sql)), oracle.execute(expand(sql))
    assert [column.name for column in ours.description] == [column.name for column in theirs.description]
    assert sorted(ours) == sorted(theirs)


@pytest.mark.parametrize("panel", DASHBOARD["panels"], ids=lambda panel: panel["title"])
def test_each_panel_shows_what_postgresql_would(grafana, oracle, panel):
    sql = expand(panel["targets"][0]["rawSql"])
    rows = grafana.execute(sql).fetchall()
    snapshot, bounds = (grafana.execute(f"SHOW shardcount.{name}").fetchone()[0] for name in ("snapshot", "bounds"))
    exact = re.sub(r"approx_quantile\((\w+), (\S+)\)", r"percentile_disc(\2) WITHIN GROUP (ORDER BY \1)", sql)
    expected = oracle.execute(exact.replace("current_snapshot()", snapshot)).fetchall()
    error = 0.01 if "within 1%" in panel["title"] else 1e-12
    assert all(bound["error"] <= error for bound in json.loads(bounds).values())
    near = lambda value: pytest.approx(float(value), rel=error) if isinstance(value, (int, Decimal)) else value
    plain = lambda value: float(value) if isinstance(value, Decimal) else value
    assert rows and [list(map(plain, row)) for row in rows] == [list(map(near, row)) for row in expected]
