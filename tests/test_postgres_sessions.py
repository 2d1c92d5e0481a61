"""Transactions, settings, snapshots, cancelling and roles on the PostgreSQL port."""
import json
import threading

import psycopg
import pytest
from psycopg.pq import TransactionStatus

from analyst import log_in, psql, sqlstate
from cluster import eventually

ENDLESS = "WITH k AS (SELECT n FROM many GROUP BY n) SELECT count(*) FROM k a, k b, k c WHERE a.n + b.n + c.n < 0"


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    cluster.ask("CREATE TABLE t (n INT, m INT)")
    cluster.ask("CREATE TABLE many (n INT, m INT)")
    cluster.deliver("many", "n,m\n" + "".join(f"{n},{n}\n" for n in range(20_000)))


@pytest.fixture
def session(cluster):
    with log_in(cluster) as session:
        yield session


def one(session, sql):
    return session.execute(sql).fetchone()[0]


def count(session):
    return one(session, "SELECT count(*) FROM t")


def append(cluster):
    return cluster.deliver("t", "n,m\n1,1\n")["snapshot"]


def token(cluster, name, role):
    return cluster.request("/v1/tokens", json.dumps({"name": name, "role": role}))["token"]


@pytest.mark.parametrize("begin, sees_appends", [
    ("BEGIN", True),
    ("BEGIN ISOLATION LEVEL REPEATABLE READ", False),
    ("START TRANSACTION READ ONLY, ISOLATION LEVEL SERIALIZABLE", False),
    ("BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", False),
    ("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN", False),
])
def test_repeatable_read_keeps_the_snapshot_of_its_first_query(cluster, session, begin, sees_appends):
    before = count(session)
    session.execute(begin)
    append(cluster)
    session.execute("SAVEPOINT early")
    assert count(session) == before + 1
    append(cluster)
    session.execute("ROLLBACK TO early")
    assert count(session) == before + 1 + sees_appends
    session.execute("COMMIT")
    assert count(session) == before + 2


@pytest.mark.parametrize("change", ["SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "SET shardcount.snapshot = 1"])
def test_a_transaction_cannot_leave_its_snapshot(session, change):
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
    assert sqlstate(session, change) == "25001"


def test_a_setting_pins_a_snapshot_on_any_peer(cluster, session):
    snapshot, before = append(cluster), count(session)
    append(cluster)
    with log_in(cluster, peer=7, options=f"-c shardcount.snapshot={snapshot}") as pinned:
        assert pinned.execute("SELECT count(*), current_snapshot() FROM t").fetchone() == (before, snapshot)
    session.execute(f"SET shardcount.snapshot = {snapshot}")
    assert (count(session), one(session, "SHOW shardcount.snapshot")) == (before, str(snapshot))
    session.execute("RESET shardcount.snapshot")
    assert count(session) == before + 1
    with session.transaction():
        session.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        assert count(session) == before
    assert count(session) == before + 1
    session.execute(f"SET shardcount.snapshot = {2 ** 60}")
    assert sqlstate(session, "SELECT count(*) FROM t") == "22023"


def test_an_answers_snapshot_and_bounds_are_those_over_http(cluster, session):
    sql, earliest = "SELECT current_snapshot(), approx_count_distinct(n) AS about FROM many", append(cluster)
    snapshot = one(session, sql)
    session.execute("SELECT relname FROM pg_class")
    assert earliest <= snapshot == int(one(session, "SHOW shardcount.snapshot"))
    assert session.info.parameter_status("shardcount.snapshot") == str(snapshot)
    answer = cluster.ask(sql, snapshot=snapshot)
    assert answer["rows"][0][0] == snapshot
    assert json.loads(one(session, "SHOW shardcount.bounds")) == {"about": answer["columns"][1]["bound"]}
    count(session)
    assert one(session, "SHOW shardcount.bounds") == "{}"


def test_a_failed_transaction_takes_nothing_until_it_is_rolled_back(session):
    session.execute("BEGIN; SAVEPOINT a")
    assert [sqlstate(session, sql) for sql in ("SELEKT", "SELECT 1", "SHOW TimeZone", "ROLLBACK TO b")] == [
        "42601", "25P02", "25P02", "3B001"]
    assert session.info.transaction_status == TransactionStatus.INERROR
    session.execute("ROLLBACK TO SAVEPOINT a")
    assert one(session, "SELECT 1") == 1
    sqlstate(session, "SELEKT")
    assert session.execute("COMMIT").statusmessage == "ROLLBACK"
    assert session.info.transaction_status == TransactionStatus.IDLE


def test_settings_follow_transactions(cluster):
    script = """SET application_name TO 'a;''b'; BEGIN; SET application_name = undone; ROLLBACK; SHOW application_name;
                BEGIN; SET application_name = kept; SET LOCAL application_name = brief; SHOW application_name; COMMIT;
                SELECT current_setting('application_name'); RESET ALL; SHOW application_name;"""
    assert psql(cluster, script, "-Atq").split() == ["a;'b", "brief", "kept", "psql"]


@pytest.mark.parametrize("sql, state", [
    ("SET TIME ZONE 'Europe/Olso'", "22023"), ("SET client_encoding = 'LATIN1'", "0A000"), ("SET nothing = 1", "42704"),
    ("SHOW nothing", "42704"), ("SET server_version = 1", "55P02"), ("SET statement_timeout = soon", "22023"),
    ("SET shardcount.snapshot = -1", "22023"), ("SAVEPOINT a", "25P01"), ("BEGIN SOON", "42601"), ("DEALLOCATE a", "26000"),
    ("FETCH a", "34000"), ("BEGIN READ ONLY; CREATE TABLE u (a INT, b INT)", "25006"), ("BEGIN; DROP TABLE t", "25001"),
])
def test_what_cannot_be_honoured_is_refused(session, sql, state):
    assert sqlstate(session, sql) == state


def test_rolling_back_a_definition_fails(cluster):
    assert "ERROR:  DDL takes effect at once, so this was not rolled back: CREATE TABLE v." in psql(cluster, "BEGIN; CREATE TABLE v (a INT, b INT); ROLLBACK;")


@pytest.mark.parametrize("tls", ["disable", "require"])
def test_a_statement_can_be_cancelled(cluster, tls):
    with log_in(cluster, sslmode=tls, options="-c statement_timeout=0") as session:
        errors = []

        def ask():
            with pytest.raises(psycopg.errors.QueryCanceled) as caught:
                session.execute(ENDLESS + " AND a.n > %s", [-1])
            errors.append(str(caught.value))

        asking = threading.Thread(target=ask)
        asking.start()
        eventually(lambda: session.cancel_safe() or not asking.is_alive(), "the statement to end")
        assert errors == ["the statement was cancelled"]
        assert one(session, "SELECT 1") == 1


def test_a_statement_has_a_limit_on_time_and_on_memory(session):
    assert sqlstate(session, "SELECT n, repeat('x', %s) FROM many GROUP BY n", [100_000]) == "54000"
    assert sqlstate(session, "SELECT " + " || ".join(["%(long)s"] * 20), {"long": "x" * 100_000}) == "54000"
    assert sqlstate(session, "SELECT " + "quote_ident(" * 30 + "'a'" + ")" * 30) == "54000"
    session.execute("SET statement_timeout = '100ms'")
    assert sqlstate(session, ENDLESS) == "57014"


def test_roles_hold(cluster):
    with log_in(cluster, token(cluster, "switch", "append")) as switch:
        assert [sqlstate(switch, "SELECT relname FROM pg_class"), sqlstate(switch, "SELECT %s", [1])] == ["42501"] * 2
        switch.pgconn.prepare(b"peek", b"SELECT max(n) FROM t")
        assert switch.pgconn.describe_prepared(b"peek").error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"42501"
    with log_in(cluster, token(cluster, "analyst", "read")) as analyst:
        assert sqlstate(analyst, "DROP TABLE t", prepare=True) == "42501"
        analyst.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        analyst.execute("SELECT count(*) FROM t", prepare=True)
        cluster.request("/v1/tokens/revoke", json.dumps({"name": "analyst"}))
        assert sqlstate(analyst, "SELECT count(*) FROM t", prepare=True) == "28P01"


def test_over_tls_the_token_is_proved_and_never_sent(cluster):
    strict = {"sslmode": "verify-full", "sslrootcert": cluster.directory / "config/authority.pem", "require_auth": "scram-sha-256"}
    newcomer = token(cluster, "newcomer", "read")
    with log_in(cluster, newcomer, **strict) as session:
        assert (one(session, "SELECT 1"), sqlstate(session, "DROP TABLE t")) == (1, "42501")
    log_in(cluster, max_protocol_version="latest", **strict).close()
    cluster.request("/v1/tokens/revoke", json.dumps({"name": "newcomer"}), peer=3)
    for wrong in (newcomer, cluster.token + "x"):
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            log_in(cluster, wrong, **strict)


@pytest.mark.parametrize("sql, state", [
    ("SELECT max(nothing) FROM t", "42703"), ("SELECT n, count(*) FROM t", "42803"), ("CREATE TABLE t (a INT, b INT)", "42P07"),
    ("SELECT a FROM (SELECT 1 AS a) x, (SELECT 1 AS a) y", "42702"), ("SELECT sum(n / (m - m)) FROM many", "22012"),
    ("SELECT max(n::smallint * 30000::smallint) FROM many", "22003"), ("SELECT 'soon'::date", "22000"),
    ("SELECT (SELECT n FROM many GROUP BY n)", "21000"),
])
def test_mistakes_are_told_apart(session, sql, state):
    assert sqlstate(session, sql) == state


def test_an_error_points_at_its_place(cluster, session):
    for sql, place in [("SELECT 'é';\nSELECT 'ü',\n  max(nothing) FROM t", "nothing"), ("SELECT 'é'; SELECT 1 + ) 2", ")")]:
        with pytest.raises(psycopg.Error) as caught:
            session.execute(sql)
        assert int(caught.value.diag.statement_position) == sql.index(place) + 1
    assert psql(cluster, "SELECT max(k) FROM t;") == "ERROR:  there is no column k\nLINE 1: SELECT max(k) FROM t;\n" + " " * 19 + "^\n"


def test_a_revoked_token_gets_no_more_rows_from_its_cursor(cluster):
    with log_in(cluster, token(cluster, "leaver", "read")) as leaver:
        leaver.execute("BEGIN; DECLARE c CURSOR FOR SELECT n FROM many GROUP BY n ORDER BY n LIMIT 9")
        assert one(leaver, "FETCH c") == 0
        cluster.request("/v1/tokens/revoke", json.dumps({"name": "leaver"}))
        assert sqlstate(leaver, "FETCH c") == "28P01"
