"""The kinds of question that JDBC, ODBC, ADBC, DuckDB and Superset ask get PostgreSQL's answers. tools/clients runs those tools themselves."""
import psycopg
import pytest

from analyst import log_in, psql
from cluster import refused
from postgres_oracle import postgres  # noqa: F401

TABLE = "CREATE TABLE flows (ts TIMESTAMP NOT NULL, port SMALLINT, n INT, bytes BIGINT, price DECIMAL(9, 2), ratio FLOAT8, app VARCHAR, day DATE, up BOOLEAN)"
OURS = "typname = ANY('{bool,name,int2,int4,int8,float8,text,varchar,date,timestamp,numeric}')"


@pytest.fixture(scope="module")
def both(cluster, postgres):
    with postgres.connect() as oracle, log_in(cluster) as session:
        session.execute(TABLE)
        oracle.execute(TABLE)
        cluster.deliver("flows", "ts,n\n2027-01-04,1\n")
        yield session, oracle


@pytest.mark.parametrize("sql", [
    "SELECT attname, attlen, attndims FROM pg_attribute WHERE attrelid = 'flows'::regclass AND attnum > 0 ORDER BY attnum",
    f"SELECT typname, typlen, typcategory, typreceive::text, typsend::text, typinput = 'pg_catalog.int4in'::regproc FROM pg_type WHERE {OURS} ORDER BY oid",
    f"SELECT count(*) FROM pg_catalog.pg_type WHERE (typreceive != 0 OR typsend != 0) AND typreceive::TEXT != 'array_recv' AND {OURS}",
    "SELECT (pg_catalog.current_schemas(true))[1], (current_schemas(true))[3], 'public' = ANY(current_schemas(false))",
    "SELECT s.r, (current_schemas(false))[s.r] FROM generate_series(1, array_upper(current_schemas(false), 1)) AS s(r)",
    "SELECT name, setting FROM pg_catalog.pg_settings WHERE name IN ('max_index_keys', 'TimeZone') OR name LIKE 'rds%' ORDER BY 1",
    "SELECT word FROM pg_catalog.pg_get_keywords() WHERE word <> ALL ('{like,limit}'::text[]) AND word LIKE '%like'",
    "SELECT nspname FROM pg_namespace WHERE (nspname !~ '^pg_' OR oid = pg_my_temp_schema()) ORDER BY 1",
    "SELECT tablename, indexname FROM pg_indexes JOIN pg_namespace ON schemaname = nspname WHERE nspname = 'public'",
    "WITH a AS (SELECT conname, unnest(conkey) AS k FROM pg_constraint WHERE conrelid = 'flows'::regclass AND contype = 'f'), "
    "b AS (SELECT conname, array_agg(k ORDER BY k) AS ks FROM a GROUP BY conname) SELECT conname, ks FROM b",
    "WITH a AS (SELECT conname FROM pg_constraint WHERE false) SELECT (WITH a AS (SELECT 1 AS x) SELECT x FROM a)",
    "SELECT 'a' < 'B' COLLATE \"C\", 2 = ANY('{1,2}'), 2 <> ALL('{1,NULL}'::int[]), 'a,b' = ANY('{\"a,b\"}')",
    "SELECT pg_size_pretty(n), pg_size_pretty(-n * 1.5) FROM (VALUES (0::BIGINT), (10239), (10240), (10485247), (10485248), (1e18::BIGINT)) AS v (n)",
    "SELECT to_char(1234567.891, 'FM999,999,990.00'), to_char(-0.5, '99.9%'), to_char(1000, '99'), to_char(2 / 3.0, '0.999'), to_char(0, 'FM9.9')",
], ids=lambda sql: sql[:50])
def test_a_question_gets_postgresqls_answer(both, sql):
    ours, theirs = (session.execute(sql).fetchall() for session in both)
    assert ours == theirs


@pytest.mark.parametrize("sql", [
    "SELECT * FROM flows LIMIT 0",
    "SELECT * FROM flows WHERE 1=0",
    "SELECT * FROM (SELECT app, bytes + 1 AS m FROM flows WHERE n > 0 ORDER BY ts) AS q WHERE m > 0 AND false",
    "SELECT a.*, b.n AS other FROM flows a JOIN flows b USING (ts) FETCH FIRST 0 ROWS ONLY",
])
def test_no_rows_of_a_log_may_be_asked_for(cluster, both, sql):
    ours, theirs = ([(column.name, column.type_code) for column in session.execute(sql).description] for session in both)
    assert ours == theirs
    answer = cluster.ask(sql)
    assert (answer["rows"], answer["stats"]["peers_asked"]) == ([], 0)


@pytest.mark.parametrize("sql", [
    "SELECT * FROM flows LIMIT 1",
    "SELECT * FROM flows WHERE 1=0 OR n = 1",
    "(SELECT * FROM flows LIMIT 0) UNION ALL SELECT * FROM flows",
    "SELECT * FROM flows LEFT JOIN (SELECT 1 AS one LIMIT 0) AS e ON true",
])
def test_a_row_still_may_not(cluster, both, sql):
    assert refused(cluster.ask, sql).code == "raw_rows"


def test_a_session_knows_its_number(both):
    assert both[0].execute("SELECT pg_backend_pid()").fetchone() == (both[0].info.backend_pid,)


def test_nobody_is_told_to_create_a_system_table(cluster):
    assert "(0 rows)" in psql(cluster, "\\df")
    assert "only the parts of PostgreSQL's catalog" in refused(cluster.ask, "SELECT * FROM pg_stat_activity").message
    assert "create it first" in refused(cluster.ask, "SELECT * FROM missing").message


def test_a_query_that_runs_out_of_time_is_not_said_to_have_changed_anything(cluster):
    slow = "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE a + b = 7"
    error = refused(cluster.ask, slow, timeout_ms=1)
    assert error.code == "timeout" and "change" not in error.message
    with log_in(cluster, options="-c statement_timeout=1") as session, pytest.raises(psycopg.errors.QueryCanceled, match="raise statement_timeout"):
        session.execute(slow)
