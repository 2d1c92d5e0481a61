"""`COPY FROM STDIN` stores what PostgreSQL would, all of it or nothing, and reads a line as an append over HTTP does."""
import asyncio
import datetime
import io
import itertools
from decimal import Decimal

import asyncpg
import psycopg
import psycopg2
import pytest

from analyst import log_in, psql, sqlstate, url
from cluster import eventually
from postgres_oracle import postgres  # noqa: F401

COLUMNS = "id INT NOT NULL, s VARCHAR, small SMALLINT, big BIGINT, price DECIMAL(9, 2), ratio FLOAT8, up BOOLEAN, day DATE, ts TIMESTAMP, at TIMESTAMPTZ"
TYPES = ["int4", "varchar", "int2", "int8", "numeric", "float8", "bool", "date", "timestamp", "timestamptz"]
TEXTS = ["plain", "", " padded ", "a,b", 'say "hi"', "two\nlines", "cr\r", "tab\t", "back\\slash", "\\N", "\\.", "NULL", "n/a", "Total", "Tromsø", "a|b"]
WHEN = datetime.datetime(2027, 1, 4, 9, 15, 0, 250001)
ROWS = [(n, text, -n, 2**62 + n, Decimal(n) / 4, n / 3, n % 2 == 0, WHEN.date(), WHEN, WHEN.replace(tzinfo=datetime.UTC)) for n, text in enumerate(TEXTS)]
ROWS.append((99, *[None] * 9))
numbers = itertools.count()


def new_table(cluster, columns="ts TIMESTAMP, n INT, s VARCHAR", kind=""):
    name = f"t{next(numbers)}"
    cluster.ask(f"CREATE {kind} TABLE {name} ({columns})")
    return name


def send(session, statement, data):
    cursor = session.cursor()
    with cursor.copy(statement) as copy:
        copy.write(data)
    return cursor.rowcount


def count(cluster, table):
    return cluster.rows(f"SELECT count(*) FROM {table}")[0][0]


def lines(rows):
    return "".join(f"2027-01-04 09:00:00\t{n}\tname {n % 7}\n" for n in range(rows))


@pytest.mark.parametrize("options", [
    "", "(HEADER)", "(DELIMITER '|', NULL 'nothing')", "CSV", "CSV HEADER", "(FORMAT csv, DELIMITER ';', NULL 'NULL')", "(FORMAT csv, NULL '\\N')", "BINARY",
])
def test_what_postgresql_writes_comes_in_as_it_was(cluster, postgres, options):
    table = new_table(cluster, COLUMNS, "LOOKUP")
    with postgres.connect() as oracle, log_in(cluster) as session:
        oracle.execute(f"SET TIME ZONE 'Asia/Kolkata'; CREATE TABLE {table} ({COLUMNS})")
        oracle.cursor().executemany(f"INSERT INTO {table} VALUES ({', '.join(['%s'] * len(TYPES))})", ROWS)
        with oracle.cursor().copy(f"COPY {table} TO STDOUT {options}") as copy:
            data = b"".join(map(bytes, copy))
        assert send(session, f"COPY public.{table} FROM STDIN {options}", data) == len(ROWS)
        assert session.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() == ROWS


def test_a_line_is_read_as_over_http(cluster):
    tables = [new_table(cluster, "id INT, price DECIMAL(9, 2), day DATE, s VARCHAR", "LOOKUP") for _ in range(2)]
    text = 'id,price,day,s\n1,"1,234.50",4 Jan 2027,""\n\n2,n/a,13/01/2027,\n3, 7 ,2027-01-04,"a ""b"""\r\n'
    cluster.deliver(tables[0], text)
    with log_in(cluster) as session:
        assert send(session, f"COPY {tables[1]} FROM STDIN CSV HEADER", text) == 3
    over_http, copied = (cluster.rows(f"SELECT * FROM {table} ORDER BY id") for table in tables)
    assert over_http == copied


@pytest.mark.parametrize(("columns", "options", "data"), [
    ("s TEXT, n INT", "", "a\t1\nb\t2\nTotal\t3\n"), ("s TEXT, t TEXT", "CSV", "s,t\nt,s\n"), ("s TEXT, n INT", "CSV", "-,\n,\n"),
    ("s TEXT, d DECIMAL(9, 3)", "CSV DELIMITER ';'", "a;1.234\nb;12.500\n"),
    ("n INT, m INT", "CSV", "1,1\n2,2\nTotal,3\n"), ("n INT, m INT", "CSV", "1,1\nn,m\n"), ("n INT NOT NULL, m INT", "CSV", "1,1\n,\n"),
    ("n INT, m INT", "CSV", "1,1\n,,\n"), ("n INT, m INT, k INT", "", "1\t1\t1\n\\N\t\\N\n"),
])
def test_no_line_is_taken_for_a_header_or_totals(cluster, postgres, columns, options, data):
    """Bug 2160."""
    table = new_table(cluster, columns, "LOOKUP")

    def outcome(session):
        try:
            sent = send(session, f"COPY {table} FROM STDIN {options}", data)
        except psycopg.DatabaseError:
            sent = "refused"
        return sent, sorted(session.execute(f"SELECT * FROM {table}"), key=str)

    with postgres.connect() as oracle, log_in(cluster) as session:
        oracle.execute(f"CREATE TABLE {table} ({columns})")
        assert outcome(session) == outcome(oracle)


def test_an_instant_without_an_offset_is_in_the_sessions_zone(cluster, postgres):
    table = new_table(cluster, "id INT, at TIMESTAMPTZ, ts TIMESTAMP", "LOOKUP")
    times = ["2027-01-04 09:00:00", "2027-07-04", "2027-03-28 02:30:00", "2027-10-31 02:30:00", "2027-01-04T09:00:00Z", "2027-01-04 09:00:00+00",
             "2027-01-04 09:00:00.5-03:30", "2027-01-04 09:00", "2027-01-04 09:00:00 UTC"]
    with postgres.connect() as oracle, log_in(cluster) as session:
        oracle.execute(f"CREATE TABLE {table} (id INT, at TIMESTAMPTZ, ts TIMESTAMP)")
        for server in (session, oracle):
            server.execute("SET TIME ZONE 'Europe/Oslo'")
            send(server, f"COPY {table} (at, id, ts) FROM STDIN CSV", "".join(f"{time},{n},2027-01-04 09:00\n" for n, time in enumerate(times)))
        ours, theirs = (server.execute(f"SELECT id, extract(epoch FROM at)::FLOAT8, ts FROM {table} ORDER BY id").fetchall() for server in (session, oracle))
    assert ours == theirs


def test_psql_and_the_drivers_copy_into_a_log(cluster, tmp_path):
    table, path = new_table(cluster), tmp_path / "rows.csv"
    path.write_text("when,number\n2027-01-04,1\n2027-01-05,2\n")
    script = f"\\copy {table} (ts, n) FROM '{path}' CSV HEADER\nCOPY {table} FROM STDIN;\n{lines(3)}\\.\nSELECT count(*) FROM {table};"
    assert psql(cluster, script, "-At") == "COPY 2\nCOPY 3\n5\n"

    with log_in(cluster, autocommit=False) as session, session.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write_row((WHEN, 1, "a\tb"))
    older = psycopg2.connect(url(cluster))
    older.cursor().copy_from(io.StringIO("2027-01-04,,x\n"), table, sep=",", null="")
    older.commit()
    older.close()

    async def records():
        connection = await asyncpg.connect(url(cluster))
        tag = await connection.copy_records_to_table(table, records=[(WHEN, n, None) for n in range(4)])
        await connection.close()
        return tag
    assert asyncio.run(records()) == "COPY 4"
    assert cluster.rows(f"SELECT count(*), count(n), count(s) FROM {table}") == [[11, 10, 5]]


def test_a_prepared_copy_takes_one_long_message(cluster):
    table = new_table(cluster)
    with log_in(cluster) as session:
        link = session.pgconn
        link.nonblocking = 0
        for data, status in [(lines(100_000), b"COPY 100000"), ("x\n" + lines(100_000), None)]:
            assert link.exec_params(f"COPY {table} FROM STDIN".encode(), None).status == psycopg.pq.ExecStatus.COPY_IN
            link.put_copy_data(data.encode())
            link.put_copy_end()
            assert (link.get_result().command_status or None, link.get_result()) == (status, None)
        assert session.execute(f"SELECT count(*), sum(n) FROM {table}").fetchone() == (100_000, sum(range(100_000)))


@pytest.mark.parametrize(("statement", "data", "state", "cause"), [
    ("COPY {} FROM STDIN", lines(5000) + "2027-01-04\tx\ty\n", "22023", "line 5001, column n"),
    ("COPY {} FROM STDIN CSV HEADER", "ts,n,s\n2027-01-04,1\n", "22023", "line 2"),
    ("COPY {} FROM STDIN CSV HEADER", "ts,s,n\n2027-01-04,1,2\n", "22023", "header's order"),
    ("COPY {} FROM STDIN", "2027-01-04\t1\ta\\012b\n", "22023", "escape"),
    ("COPY {} FROM STDIN", lines(1) + "\\.\n" + lines(1), "22023", "line 2"),
    ("COPY {} FROM STDIN", lines(1000) * 2200, "54000", "64 MiB"),
    ("COPY {} FROM STDIN BINARY", b"PGCOPY\n\xff\r\n" + bytes(9) + b"\0\3\0\0\0\x08\0", "22023", "ends within a row"),
    ("COPY {} (n) FROM STDIN BINARY", b"PGCOPY\n\xff\r\n" + bytes(9) + b"\0\1\0\0\0\x08" + bytes(8), "22023", "binary form"),
    ("COPY {} (n, nope) FROM STDIN", "", "42703", "nope"),
    ("COPY {} (n, n) FROM STDIN", "1\t1\n", "22023", "twice"),
    ("COPY {} FROM STDIN (FORMAT csv, QUOTE '''')", "", "0A000", "QUOTE"),
    ("COPY {} FROM STDIN WHERE n > 0", "", "42601", "where"),
    ("COPY {} FROM STDIN; SELECT 1", "", "25001", "nothing may follow"),
    ("COPY other.{} FROM STDIN", "", "42P01", "no table"),
], ids=lambda it: it[:30] if isinstance(it, str) and it.startswith("COPY") else "")
def test_a_refusal_stores_nothing_and_leaves_the_session_usable(cluster, statement, data, state, cause):
    table = new_table(cluster)
    with log_in(cluster) as session:
        with pytest.raises(psycopg.Error, match=cause) as refusal:
            send(session, statement.format(table), data)
        assert refusal.value.sqlstate == state
        assert session.execute(f"SELECT count(*) FROM {table}").fetchone() == (0,)


def test_a_copy_that_is_given_up_stores_nothing(cluster):
    table = new_table(cluster)
    with log_in(cluster) as session:
        with pytest.raises(ZeroDivisionError), session.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write(lines(50_000))
            raise ZeroDivisionError
        assert send(session, f"COPY {table} FROM STDIN", "") == 0
        session.pgconn.exec_(f"COPY {table} FROM STDIN".encode())
        session.pgconn.put_copy_data(lines(1000).encode())
        session.pgconn.flush()
        session.close()
    cluster.deliver(table, "n\n1\n")
    assert count(cluster, table) == 1


def test_a_transaction_stores_its_rows_only_by_its_commit(cluster):
    table = new_table(cluster)
    statement = f"COPY {table} FROM STDIN"
    with log_in(cluster) as session:
        for ending, stored in [("ROLLBACK", 0), ("ROLLBACK TO earlier; COMMIT", 0), ("SAVEPOINT later; ROLLBACK TO later; COMMIT", 3)]:
            session.execute("BEGIN; SAVEPOINT earlier")
            assert (send(session, statement, lines(3)), count(cluster, table)) == (3, 0)
            session.execute(ending)
            assert count(cluster, table) == stored
        snapshot, = session.execute("SHOW shardcount.snapshot").fetchone()
        assert cluster.rows(f"SELECT count(*) FROM {table}", snapshot=int(snapshot)) == [[3]]
        for refused in [statement, f"SELECT count(*) FROM {table}"]:
            session.execute("BEGIN")
            send(session, statement, lines(3))
            assert sqlstate(session, refused) == "25001"
            assert session.execute("COMMIT").statusmessage == "ROLLBACK"
        assert count(cluster, table) == 3


def test_a_commit_goes_to_the_table_that_was_copied_into(cluster):
    table = new_table(cluster)
    with log_in(cluster) as session:
        session.execute("BEGIN")
        send(session, f"COPY {table} FROM STDIN", lines(3))
        cluster.ask(f"ALTER TABLE {table} ADD COLUMN more INT")
        session.execute("COMMIT; BEGIN")
        assert cluster.rows(f"SELECT count(*), count(more) FROM {table}") == [[3, 0]]
        send(session, f"COPY {table} (n) FROM STDIN", "1\n")
        cluster.ask(f"DROP TABLE {table}")
        cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, n INT, s VARCHAR)")
        assert sqlstate(session, "COMMIT") == "42P01"
        assert session.execute(f"SELECT count(*) FROM {table}").fetchone() == (0,)


def test_rows_that_await_their_commit_make_way_for_another_append(cluster):
    table = new_table(cluster)
    with log_in(cluster) as idle, log_in(cluster) as busy:
        idle.execute("BEGIN")
        send(idle, f"COPY {table} FROM STDIN", lines(60_000))
        assert send(busy, f"COPY {table} FROM STDIN", lines(70_000)) == 70_000
        with pytest.raises(psycopg.OperationalError):
            idle.execute("COMMIT")
    assert count(cluster, table) == 70_000


def test_it_takes_a_token_that_may_append_until_the_commit(cluster):
    table = new_table(cluster)
    statement = f"COPY {table} FROM STDIN"
    reader, writer = (cluster.request("/v1/tokens", f'{{"name": "{role}", "role": "{role}"}}'.encode())["token"] for role in ["read", "append"])
    with log_in(cluster, reader) as session:
        assert sqlstate(session, statement) == "42501"
    with log_in(cluster, writer) as session:
        send(session, statement, lines(2))
        session.execute("BEGIN READ ONLY")
        assert sqlstate(session, statement) == "25006"
        session.execute("ROLLBACK; BEGIN")
        send(session, statement, lines(3))
        cluster.command("token", "revoke", "append")
        assert sqlstate(session, "COMMIT") == "28P01"
    assert count(cluster, table) == 2


def test_copies_while_peers_die_are_each_stored_whole_or_not_at_all(start_cluster):
    cluster = start_cluster(peers=18)
    table, outcomes = new_table(cluster, "ts TIMESTAMP, batch INT, n INT"), {}

    def copy_one():
        batch = len(outcomes)
        try:
            with log_in(cluster, peer=17, autocommit=batch % 2 == 0) as session:
                send(session, f"COPY {table} FROM STDIN", "".join(f"2027-01-04\t{batch}\t{n}\n" for n in range(2000)))
            outcomes[batch] = "stored"
        except psycopg.Error as error:
            outcomes[batch] = "unknown" if error.sqlstate == "40003" else "refused"
        return outcomes[batch] == "stored"
    for victim in range(4):
        eventually(copy_one, "a COPY to be stored")
        cluster.kill(victim)
    eventually(copy_one, "a COPY to be stored")
    found = dict(cluster.rows(f"SELECT batch, count(*) FROM {table} GROUP BY 1", peer=17))
    allowed = {"stored": [2000], "refused": [None], "unknown": [2000, None]}
    assert all(found.get(batch) in allowed[outcome] for batch, outcome in outcomes.items()), (outcomes, found)
