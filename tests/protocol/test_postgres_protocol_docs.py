"""Each test runs on PostgreSQL, as a control, and on Shardcount."""
import socket
import struct

import psycopg
import pytest

from analyst import log_in
from cluster import PATIENCE
from postgres_oracle import postgres  # noqa: F401


@pytest.fixture(params=["control", "shardcount"])
def connect(request, cluster, postgres):
    if request.param == "control":
        return lambda **keys: psycopg.connect(host=str(postgres.directory), user="oracle", dbname="postgres", autocommit=True, **keys)
    return lambda **keys: log_in(cluster, **keys)


@pytest.mark.parametrize("number", [443, 0x31323334])
def test_a_binary_parameter_whose_type_the_server_finds(connect, number):
    with connect() as session:
        result = session.pgconn.exec_params(b"SELECT $1::int4", [struct.pack(">i", number)], None, [1])
        assert (result.error_message or result.get_value(0, 0)) == b"%d" % number


def test_a_cursor_ends_with_its_savepoint(connect):
    with connect() as session:
        session.execute("BEGIN; SAVEPOINT attempt; DECLARE c CURSOR FOR SELECT 1; ROLLBACK TO attempt")
        session.execute("DECLARE c CURSOR FOR SELECT 2")
        assert session.execute("FETCH ALL FROM c").fetchall() == [(2,)]


def test_a_setting_at_login_may_have_dashes(connect):
    with connect(options="--statement-timeout=5s") as session:
        assert session.execute("SHOW statement_timeout").fetchone() == ("5s",)


def test_a_cursor_from_before_the_savepoint_stays(connect):
    with connect() as session:
        session.execute("BEGIN; DECLARE c CURSOR FOR SELECT 1; SAVEPOINT attempt; ROLLBACK TO attempt")
        assert session.execute("FETCH ALL FROM c").fetchall() == [(1,)]


def test_settings_that_are_accepted_take_effect(connect):
    with connect() as session:
        notices = []
        session.add_notice_handler(notices.append)
        for level in "warning", "error":
            session.execute(f"SET client_min_messages = {level}")
            session.execute("COMMIT")
        assert len(notices) == 1
        session.execute("SET extra_float_digits = 0; SET DateStyle = 'ISO, DMY'")
        assert session.execute("SELECT 0.1::FLOAT8 + 0.2::FLOAT8").fetchone() == (0.3,)
        assert session.info.parameter_status("DateStyle") == "ISO, DMY"
        date = session.pgconn.exec_(b"SELECT DATE '01/02/2027'")
        assert date.error_message or date.get_value(0, 0) == b"2027-02-01"
        assert session.info.parameter_status("is_superuser") in ("on", "off")


def message(tag, body=b""):
    return tag + struct.pack(">I", 4 + len(body)) + body


def replies(session, *messages, until=b"Z"):
    """The tags of the replies but ParameterStatus, up to the next ReadyForQuery or the end of the connection. An error is its SQLSTATE."""
    with socket.socket(fileno=socket.dup(session.fileno())) as link:
        link.settimeout(PATIENCE)
        link.sendall(b"".join(messages))
        with link.makefile("rb") as stream:
            tags = []
            while tags[-1:] != [until] and (head := stream.read(5)):
                body = stream.read(int.from_bytes(head[1:], "big") - 4)
                tags.append(body.split(b"\0C")[1][:5] if head[:1] == b"E" else head[:1])
    return b" ".join(tag for tag in tags if tag != b"S").decode()


PARSE, BIND, SYNC = message(b"P", b"\0SELECT 1\0\0\0"), message(b"B", bytes(8)), message(b"S")
QUERY = message(b"Q", b"SELECT 2\0")


def test_a_session_outlives_messages_of_copy_and_a_function_call(connect):
    with connect(sslmode="disable") as session:
        assert replies(session, message(b"d", b"1\n"), message(b"c"), message(b"f", b"no\0"), QUERY) == "T D C Z"
        assert replies(session, message(b"F", bytes(10))) in ("42883 Z", "0A000 Z")
        assert replies(session, QUERY) == "T D C Z"


def test_an_execute_for_exactly_the_rows_that_are_left_suspends(connect):
    one_row = message(b"E", b"\0" + struct.pack(">I", 1))
    with connect(sslmode="disable") as session:
        assert replies(session, PARSE, BIND, one_row, one_row, SYNC) == "1 2 D s C Z"


def test_a_simple_query_ends_the_unnamed_statement(connect):
    with connect(sslmode="disable") as session:
        assert replies(session, PARSE, QUERY) == "1 T D C Z"
        assert replies(session, BIND, SYNC) == "26000 Z"


def test_an_idle_transaction_ends_its_session(connect):
    with connect(sslmode="disable", options="-c idle_in_transaction_session_timeout=1h") as session:
        begin = message(b"Q", b"BEGIN; SET idle_in_transaction_session_timeout = 100\0")
        assert replies(session, begin, until=None) == "C C Z 25P03"
