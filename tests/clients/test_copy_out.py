"""COPY TO STDOUT sends the bytes that PostgreSQL sends."""
import asyncio
import csv
import io

import asyncpg
import psycopg
import pytest

from analyst import log_in, psql, url
from postgres_oracle import postgres  # noqa: F401

COLUMNS = '(id INT NOT NULL, "a,""b" VARCHAR, n BIGINT, small SMALLINT, price DECIMAL(9, 2), ratio DOUBLE PRECISION, at TIMESTAMP, day DATE, up BOOLEAN)'
TEXTS = ["plain", "", "a,b", 'say "hi"', "tab\there", "two\nlines\r", "back\\slash", "\\.", "\\N", "none", "ø;|'", "\b\v\f", " "]
ALL = "SELECT * FROM odd ORDER BY id"


@pytest.fixture(scope="module")
def both(cluster, postgres):
    body = io.StringIO()
    rows = [(n, text, -2 ** 62 * (n % 3), n, f"{n - 3}.05", n / 8, "2027-01-04 09:15:00.123456", "1999-12-31", n % 2 == 0) for n, text in enumerate(TEXTS)]
    csv.writer(body, quoting=csv.QUOTE_ALL, lineterminator="\n").writerows([["id", 'a,"b', *"n small price ratio at day up".split()], *rows])
    body.write("99,,,,,,,,\n")
    cluster.ask(f"CREATE LOOKUP TABLE odd {COLUMNS}")
    cluster.deliver("odd", body.getvalue())
    cluster.ask("CREATE TABLE log (ts TIMESTAMP, a INT, b VARCHAR)")
    cluster.deliver("log", "a,b\n1,fine\n2,with\0nul\n")
    with postgres.connect() as oracle, log_in(cluster) as session:
        oracle.execute(f"CREATE TABLE odd {COLUMNS}")
        with oracle.cursor().copy("COPY odd FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(body.getvalue())
        yield session, oracle


def copied(session, statement):
    """Each message, and the count in the tag."""
    cursor = session.cursor()
    with cursor.copy(statement) as copy:
        messages = list(map(bytes, copy))
    return messages, cursor.rowcount


@pytest.mark.parametrize("options", [
    "", "(HEADER)", "(DELIMITER '|', NULL 'none')", "WITH DELIMITER AS ',' NULL AS ''", "CSV", "CSV HEADER", "WITH (FORMAT csv, HEADER false)",
    "(FORMAT 'csv', DELIMITER E'\\t', NULL 'none', HEADER 'on')", "(FORMAT csv, QUOTE '''', ESCAPE '\\')", "(FORMAT csv, FORCE_QUOTE *, HEADER)",
    "(FORMAT csv, FORCE_QUOTE (id, up))", "CSV FORCE QUOTE id, n HEADER", "BINARY", 'WITH (FORMAT "binary")', "(ENCODING 'UTF8')",
])
def test_every_format_is_postgresqls(both, options):
    queries = [ALL, f"{ALL} LIMIT 0", 'SELECT "a,""b" AS id FROM odd ORDER BY 1']
    for query in queries[:2] if "id, " in options else queries:
        ours, theirs = (copied(session, f"COPY ({query}) TO STDOUT {options}") for session in both)
        assert ours == theirs


def test_a_look_up_table_is_copied_by_its_name(both):
    for table in ["odd", 'public.odd (up, "a,""b")']:
        ours, theirs = (sorted(copied(session, f"COPY {table} TO STDOUT")[0]) for session in both)
        assert ours == theirs


def test_psql_and_a_driver_with_parameters_copy(cluster, both):
    assert psql(cluster, "\\copy (SELECT a, count(*) FROM log GROUP BY 1 ORDER BY 1) TO STDOUT CSV HEADER") == "a,count\n1,1\n2,1\n"

    async def copy():
        connection, output = await asyncpg.connect(url(cluster)), io.BytesIO()
        tag = await connection.copy_from_query("SELECT count(*) FROM log WHERE a > $1", 1, output=output)
        await connection.close()
        return tag, output.getvalue()
    assert asyncio.run(copy()) == ("COPY 1", b"1\n")


def test_a_prepared_copy_runs(both):
    for link in (session.pgconn for session in both):
        link.prepare(b"", b"COPY (SELECT 7::INT) TO STDOUT BINARY")
        assert link.describe_prepared(b"").nfields == 0
        assert link.exec_prepared(b"", None).status == psycopg.pq.ExecStatus.COPY_OUT
        messages = [bytes(link.get_copy_data(0)[1]) for _ in range(3)]
        assert messages == [b"PGCOPY\n\xff\r\n" + bytes(9) + b"\0\1\0\0\0\4\0\0\0\7", b"\xff\xff", b""]
        assert (link.get_result().command_status, link.get_result()) == (b"COPY 1", None)


@pytest.mark.parametrize("statement, state, cause", [
    ("COPY log TO STDOUT", "0A000", "raw records"),
    ("COPY (SELECT * FROM log) TO STDOUT", "0A000", "raw records"),
    ("COPY odd FROM 'odd.csv'", "0A000", "only FROM STDIN"),
    ("COPY odd TO 'odd.csv'", "0A000", "only TO STDOUT"),
    ("COPY (DROP TABLE odd) TO STDOUT", "42601", "takes a query"),
    ("COPY (SELECT 1 TO STDOUT", "42601", "at the end"),
    ("COPY missing TO STDOUT", "42P01", "no table missing"),
    ("COPY odd TO STDOUT (FORMAT json)", "42601", "json"),
    ("COPY odd TO STDOUT (FORMAT binary, HEADER)", "22023", "no HEADER"),
    ("COPY odd TO STDOUT (QUOTE 'x')", "22023", "FORMAT csv"),
    ("COPY odd TO STDOUT (DELIMITER '||')", "0A000", "one ASCII character"),
    ("COPY odd TO STDOUT (FORMAT csv, DELIMITER '\"')", "22023", "in common"),
    ("COPY odd TO STDOUT (FORMAT csv, FORCE_QUOTE (nope))", "42703", "nope"),
    ("COPY (SELECT b FROM log GROUP BY 1 ORDER BY 1) TO STDOUT", "22021", "NUL"),
])
def test_a_refusal_names_its_cause_and_leaves_the_session_usable(both, statement, state, cause):
    with pytest.raises(psycopg.Error, match=cause) as refusal:
        copied(both[0], statement)
    assert refusal.value.sqlstate == state
    assert both[0].execute("SELECT count(*) FROM odd").fetchone() == (len(TEXTS) + 1,)
