"""Real drivers and tools on the PostgreSQL port. Where PostgreSQL would answer the same, it is the oracle."""
import asyncio
import shutil
import subprocess
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal

import asyncpg
import pandas
import psycopg
import psycopg2
import pytest
import sqlalchemy

from analyst import PSQL, log_in, psql, sqlstate, url
from postgres_oracle import postgres  # noqa: F401

TABLES = ['''CREATE TABLE flows (ts TIMESTAMP NOT NULL, port SMALLINT NOT NULL, n INT, bytes BIGINT, price DECIMAL(9, 2),
                                 ratio DOUBLE PRECISION, note VARCHAR, day DATE, up BOOLEAN)''',
          '''CREATE TABLE "It's odd" ("select" INT, "a ""b""" VARCHAR)''']
ROWS = "ts,port,n,bytes,price,ratio,note,day,up\n" + "".join(
    f"2027-01-04 09:{i:02}:00.25,{i % 4},{i - 20 if i % 7 else ''},{2 ** 62 + i},{(i - 30) * 1234.05:.2f},{i / 8},it's {i % 3},"
    f"{1970 + i}-01-04,{i % 2 == 0}\n" for i in range(60))
OSLO = timezone(timedelta(hours=1))
NINE = datetime(2027, 1, 4, 9)

QUESTIONS = [
    ("SELECT min(ts), max(port), min(n), count(*), sum(bytes), min(price), sum(price), max(ratio), min(note), min(day), "
     "count(*) > 1, min(n) FILTER (WHERE false) FROM flows", []),
    ("SELECT count(*) FROM flows WHERE port = %s AND n > %s AND bytes > %s", [1, -5, 2 ** 62 + 9]),
    ("SELECT count(*) FROM flows WHERE price > %s AND ratio < %s AND up = %s", [Decimal("-1234.051"), 5.25, True]),
    ("SELECT count(*) FROM flows WHERE note = %s", ["it's 1"]),
    ("SELECT count(*) FROM flows WHERE note = %s", ["' OR true --"]),
    ("SELECT count(*) FROM flows WHERE note LIKE %s AND day >= %s", ["%2", date(1999, 1, 4)]),
    ("SELECT count(*) FROM flows WHERE ts BETWEEN %s AND %s", [NINE, NINE.replace(minute=7, microsecond=250_000)]),
    ("SELECT count(*) FROM flows WHERE ts < %s", [NINE.replace(hour=10, minute=30, tzinfo=OSLO)]),
    ("SELECT count(*) FROM flows WHERE ts > %s::timestamp - %s::interval", [NINE + timedelta(1), timedelta(days=1, seconds=-600)]),
    ("SELECT count(*) FROM flows WHERE ts::time < %s", [time(9, 20, 0, 250_001)]),
    ("SELECT count(*) FROM flows WHERE n = %s", [None]),
    ("SELECT count(*) FROM flows WHERE note = ANY(%s)", [["it's 1", 'a, "b"\\', None]]),
    ("SELECT date_trunc(%s, ts), count(*) FROM flows GROUP BY 1 HAVING count(*) > %s ORDER BY 1 LIMIT %s", ["minute", 0, 3]),
    ("SELECT percentile_disc(%s::float8) WITHIN GROUP (ORDER BY n) FROM flows", [0.25]),
    ("SELECT %s::numeric, %s::numeric, %s::numeric", [Decimal("0.00001"), Decimal("-100000000"), Decimal("0.000")]),
]
LISTS = [("SELECT count(*) FROM flows WHERE port = ANY(%s)", [[1, 3]]),
         ("SELECT count(*) FROM flows WHERE n <> ALL(%s::int[])", [[1, 2]]),
         ("SELECT count(*) FROM flows WHERE n = ANY(%s)", [[]]),
         ("SELECT count(*) FROM flows WHERE n <> ALL(%s)", [[]])]


@pytest.fixture(scope="module")
def oracle(cluster, postgres):
    """PostgreSQL, with the same tables as the cluster."""
    with postgres.connect() as oracle:
        for table in TABLES:
            cluster.ask(table)
            oracle.execute(table)
        cluster.deliver("flows", ROWS)
        with oracle.cursor().copy("COPY flows FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(ROWS)
        yield oracle


@pytest.fixture(params=["psycopg", "psycopg2"])
def engine(cluster, oracle, request):
    engine = sqlalchemy.create_engine(url(cluster, scheme=f"postgresql+{request.param}"), pool_pre_ping=True)
    yield engine
    engine.dispose()


@pytest.mark.parametrize("in_binary", [False, True])
@pytest.mark.parametrize("sql, parameters", QUESTIONS + LISTS)
def test_psycopg_gets_postgresqls_answers(cluster, oracle, sql, parameters, in_binary):
    expected = oracle.execute(sql, parameters).fetchall()
    with log_in(cluster, autocommit=False) as session:
        sql = sql.replace("%s", "%b" if in_binary and [[]] != parameters else "%t")
        for prepare in (False, True, True):
            assert repr(session.execute(sql, parameters, binary=in_binary, prepare=prepare).fetchall()) == repr(expected)
        session.rollback()


def test_asyncpg_learns_the_types_of_parameters_before_it_sends_them(cluster, oracle):
    async def ask():
        async with asyncpg.create_pool(url(cluster), min_size=1, max_size=1) as pool:
            for sql, parameters in QUESTIONS:
                numbered = sql % tuple(f"${place + 1}" for place in range(len(parameters)))
                if not any(getattr(value, "tzinfo", None) for value in parameters):
                    rows = await pool.fetch(numbered, *parameters)
                    assert list(map(tuple, rows)) == oracle.execute(sql, parameters).fetchall(), sql
            assert await pool.fetchval("SELECT quantile_disc(port, $1) FROM flows", 1.0) == 3
            async with pool.acquire() as session, session.transaction(isolation="repeatable_read", readonly=True):
                cursor = session.cursor("SELECT day FROM flows GROUP BY day ORDER BY day", prefetch=7)
                assert [row["day"].year async for row in cursor] == list(range(1970, 2030))

    asyncio.run(ask())


def test_a_prepared_statement_never_sends_rows_of_another_type_than_it_said(cluster):
    async def ask():
        session = await asyncpg.connect(url(cluster))
        await session.execute("CREATE TABLE changing (a BIGINT, b INT)")
        statement = await session.prepare("SELECT max(a) FROM changing")
        await session.execute("DROP TABLE changing")
        await session.execute("CREATE TABLE changing (a DOUBLE, b INT)")
        with pytest.raises(asyncpg.PostgresError, match="cached"):
            await statement.fetch()
        await session.execute("DROP TABLE changing")
        await session.close()

    asyncio.run(ask())


def test_a_pipeline_stops_at_its_first_error(cluster, oracle):
    with log_in(cluster) as session:
        with pytest.raises(psycopg.errors.UndefinedTable), session.pipeline():
            first = session.execute("SELECT count(*) FROM flows WHERE port = %s", [1])
            session.execute("SELECT count(*) FROM nowhere")
            session.execute("DROP TABLE flows")
        assert first.fetchall() == [(15,)]
        assert session.execute("SELECT count(*) FROM flows").fetchall() == [(60,)]


def test_a_cursor_gives_its_rows_in_parts(cluster, oracle):
    with log_in(cluster, autocommit=False) as session, session.cursor("days") as cursor:
        cursor.execute("SELECT day FROM flows WHERE port < %s GROUP BY day ORDER BY day", [9])
        assert [len(cursor.fetchmany(25)), cursor.fetchone(), len(cursor.fetchall())] == [25, (date(1995, 1, 4),), 34]


def test_pandas_reads_through_sqlalchemy(engine, oracle):
    sql = "SELECT note, count(*) AS flows, max(ts) AS last, avg(ratio) FROM flows WHERE port <> %s GROUP BY 1 ORDER BY 1"
    expected = pandas.DataFrame(oracle.execute(sql, [2]).fetchall(), columns=["note", "flows", "last", "avg"])
    question = sqlalchemy.text(sql.replace("%s", ":port"))
    pandas.testing.assert_frame_equal(pandas.read_sql(question, engine, params={"port": 2}), expected)
    pandas.testing.assert_frame_equal(pandas.read_sql(sql % 2, engine), expected)
    with engine.connect().execution_options(stream_results=True) as connection:
        assert [len(part) for part in pandas.read_sql(sql % 2, connection, chunksize=2)] == [2, 1]


def test_sqlalchemy_reflects_the_tables_as_it_does_postgresqls(engine, postgres):
    def reflect(engine):
        metadata = sqlalchemy.MetaData()
        metadata.reflect(engine, views=True)
        columns = {name: [(it.name, repr(it.type), it.nullable) for it in table.c] for name, table in metadata.tables.items()}
        return metadata.tables["flows"], columns, sqlalchemy.inspect(engine).get_schema_names()

    flows, *ours = reflect(engine)
    theirs = sqlalchemy.create_engine("postgresql+psycopg://", creator=postgres.connect, poolclass=sqlalchemy.NullPool)
    assert ours == list(reflect(theirs)[1:])
    question = sqlalchemy.select(flows.c.port, sqlalchemy.func.count()).where(flows.c.note.in_(["it's 0"]))
    with engine.connect() as connection:
        assert connection.execute(question.group_by(flows.c.port).order_by(flows.c.port).limit(2)).all() == [(0, 5), (1, 5)]


@pytest.mark.parametrize("sql", [
    "SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 2",
    "SELECT table_name, quote_ident(column_name), ordinal_position, is_nullable, data_type, udt_name, numeric_precision, "
    "numeric_scale, datetime_precision FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 3",
    "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'flows'::regclass AND attnum > 0 ORDER BY attnum",
    "SELECT tablename FROM pg_catalog.pg_tables WHERE schemaname = current_schema() ORDER BY 1",
    "SELECT count(*), max(polname) FROM pg_policy",
    "SELECT c.relname, i.inhrelid FROM pg_class c LEFT JOIN pg_inherits i ON inhparent = c.oid WHERE relname = 'flows'",
    "WITH pg_index AS (SELECT 1 AS one) SELECT one FROM pg_index",
    "SELECT to_regclass('nowhere') IS NULL, current_setting('nothing', true), current_setting('TimeZone')",
])
def test_the_catalog_says_what_postgresqls_does(cluster, oracle, sql):
    with log_in(cluster) as session:
        assert session.execute(sql).fetchall() == oracle.execute(sql).fetchall()


@pytest.mark.parametrize("program", dict.fromkeys([PSQL, PSQL.parents[2] / "pginstall/bin/psql", shutil.which("psql") or PSQL]))
def test_psql_describes_the_tables_as_it_does_postgresqls(cluster, oracle, postgres, program):
    script = '\\dt\n\\d\n\\dt public.fl*\n\\d flows\n\\d "It\'s odd"\n\\dv\n\\di\n'
    theirs = subprocess.run([program, "-XA", "-h", postgres.directory, "-U", "oracle", "postgres"], input=script, text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    assert "price|numeric(9,2)" in theirs
    assert psql(cluster, script, "-A", program=program) == theirs.replace("oracle", "admin")
    more = psql(cluster, "\\dt+\n\\d+ flows\n\\dn\n\\du\n\\l\n", "-A", program=program)
    assert "ERROR" not in more and "shardcount|admin|UTF8" in more


def test_psycopg2_sends_its_parameters_in_the_text(cluster, oracle):
    session = psycopg2.connect(url(cluster))
    with session, session.cursor() as cursor:
        for sql, parameters in QUESTIONS:
            cursor.execute(sql, parameters)
            assert cursor.fetchall() == oracle.execute(sql, parameters).fetchall(), sql
    session.close()


def test_parameters_open_no_way_to_raw_rows(cluster, oracle):
    with log_in(cluster) as session:
        assert sqlstate(session, "SELECT note FROM flows WHERE port = %s", [1]) == "0A000"
        assert sqlstate(session, "SELECT note, version() FROM flows, pg_class") == "0A000"
