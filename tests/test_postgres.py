"""The PostgreSQL port, through libpq as psql uses it, and through psql itself where it is installed."""
import os
import shutil
import struct
import subprocess
from datetime import date, datetime
from decimal import Decimal

import psycopg
import pytest

from cluster import connect


def log_in(cluster, password=None, database="shardcount"):
    host, port = cluster.peers[3]["postgres"].split(":")
    return psycopg.connect(host=host, port=port, user="admin", dbname=database, password=password or cluster.token,
                           autocommit=True, prepare_threshold=None)


@pytest.fixture(scope="module")
def session(cluster):
    with log_in(cluster) as session:
        created = session.execute("CREATE TABLE t (ts TIMESTAMP, port SMALLINT, n INT, bytes BIGINT, price DECIMAL(5, 2), "
                                  "ratio DOUBLE, note VARCHAR, day DATE)")
        assert created.statusmessage == "CREATE TABLE"
        row = f'2027-01-04 09:15:00.25,7,,{2 ** 63 - 1},-0.05,1.5,"",2027-01-04\n'
        cluster.deliver("t", "ts,port,n,bytes,price,ratio,note,day\n" + row * 2)
        yield session


def test_values_arrive_with_their_types(session):
    cursor = session.execute("SELECT min(ts), min(port), min(n), count(*), sum(bytes), min(price), avg(ratio), min(note), "
                             "min(day), count(*) > 1 FROM t")
    assert cursor.fetchall() == [(datetime(2027, 1, 4, 9, 15, 0, 250000), 7, None, 2, 2 ** 64 - 2, Decimal("-0.05"), 1.5, "",
                                  date(2027, 1, 4), True)]
    assert [column.type_display for column in cursor.description] == [
        "timestamp", "int2", "int4", "int8", "numeric(38,0)", "numeric(5,2)", "float8", "varchar", "date", "bool"]
    assert int(session.info.parameter_status("shardcount.snapshot")) > 0


def test_an_approximate_column_announces_its_bound(session):
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    session.execute("SELECT approx_quantile(bytes, 0.5) AS median FROM t")
    assert len(notices) == 1 and notices[0].startswith("median is approximate")


@pytest.mark.parametrize("sql, parameters, state", [
    ("SELEKT 1", None, "42601"),
    ("SELECT count(*) FROM nowhere", None, "42P01"),
    ("SELECT * FROM t", None, "0A000"),
    ("SELECT count(*) FROM t WHERE port = %s", [b"bytea"], "0A000"),
])
def test_an_error_has_its_sqlstate_and_the_session_goes_on(session, sql, parameters, state):
    with pytest.raises(psycopg.Error) as caught:
        session.execute(sql, parameters)
    assert caught.value.sqlstate == state
    assert session.execute("SELECT count(*) FROM t").fetchall() == [(2,)]


def test_a_wrong_password_or_database_is_refused(cluster):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        log_in(cluster, password="wrong")
    with pytest.raises(psycopg.OperationalError, match="no such database"):
        log_in(cluster, database="other")


def test_a_query_in_place_of_the_password_is_not_answered(cluster, session):
    def message(tag, body):
        return tag + struct.pack("!i", len(body) + 4) + body

    with connect(cluster.peers[0]["postgres"]) as link:
        link.sendall(message(b"", b"\0\3\0\0user\0admin\0\0") + message(b"Q", b"SELECT count(*) FROM t\0") * 2)
        assert link.makefile("rb").read() == message(b"R", struct.pack("!i", 3))


@pytest.mark.skipif(not shutil.which("psql"), reason="psql is not installed")
def test_psql(cluster, session):
    script = "CREATE TABLE u (a INT, b INT);\nSELECT port, sum(price) FROM t GROUP BY port;\nDROP TABLE u;\n"
    output = subprocess.check_output(["psql", "-XAt", f"postgresql://admin@{cluster.peers[5]['postgres']}/shardcount"],
                                     input=script, text=True, env=os.environ | {"PGPASSWORD": cluster.token})
    assert output == "CREATE TABLE\n7|-0.10\nDROP TABLE\n"
