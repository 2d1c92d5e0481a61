"""Which changes a transaction refuses, and which outlast its rollback. Promise 236."""
import psycopg
import pytest

from analyst import log_in, sqlstate


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    for table in "t", "dropped":
        cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, a INT, b INT)")
        cluster.deliver(table, "ts,a\n2001-01-01,1\n")
    cluster.ask("DROP TABLE dropped")


@pytest.mark.parametrize("place", ["BEGIN; {}", "{}; SELECT 1"])
@pytest.mark.parametrize("change", [
    "DROP TABLE t", "PURGE TRASH AS OF {}", "RESUME EXPIRY AS OF {}", "ALTER TABLE t SET (retention = '1 day')", "INSERT INTO t (a) VALUES (1)",
])
def test_what_cannot_be_taken_back_is_refused(cluster, place, change):
    trash = [entry["id"] for entry in cluster.status()["trash"]]
    with log_in(cluster) as session:
        assert sqlstate(session, place.format(change.format(cluster.ask("SELECT 1")["snapshot"]))) == "25001"
    assert cluster.rows("SELECT sum(a) FROM t", peer=0) == [[1]] and "retention_seconds" not in cluster.request("/v1/tables/t", peer=0)
    assert [entry["id"] for entry in cluster.status()["trash"]] == trash


@pytest.mark.parametrize(("change", "query", "answer"), [
    ("CREATE TABLE made (a INT, b INT)", "SELECT count(*) FROM made", 0),
    ("UNDROP TABLE dropped", "SELECT sum(a) FROM dropped", 1),
    ("ALTER TABLE t ADD COLUMN c INT", "SELECT count(c) FROM t", 0),
])
def test_the_rest_takes_effect_at_once_and_a_rollback_fails_with_what_has_stayed(cluster, change, query, answer):
    with log_in(cluster) as session:
        session.execute(f"BEGIN; SET application_name = undone; {change}")
        assert cluster.rows(query) == [[answer]]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=f"not rolled back: {change.split(' (')[0]}"):
            session.execute("ROLLBACK")
        assert session.info.transaction_status.name == "IDLE" and session.execute("SHOW application_name").fetchone() == ("",)
    assert cluster.rows(query) == [[answer]]


def test_so_does_the_commit_of_a_failed_transaction(cluster):
    with log_in(cluster) as session:
        assert sqlstate(session, "BEGIN; CREATE VIEW before_failure AS SELECT 1; SELECT 1 / 0") == "22012"
        assert sqlstate(session, "COMMIT") == "0A000" and session.info.transaction_status.name == "IDLE"


def test_a_savepoint_minds_only_what_came_after_it(cluster):
    with log_in(cluster) as session:
        session.execute("BEGIN; CREATE VIEW early AS SELECT 1; SAVEPOINT a; ROLLBACK TO a; CREATE VIEW later AS SELECT 1")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"back: CREATE VIEW later\."):
            session.execute("ROLLBACK TO a")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"back: CREATE VIEW early\."):
            session.execute("ROLLBACK")


def test_ddl_that_had_nothing_to_do_is_rolled_back_in_silence(cluster):
    with log_in(cluster) as session:
        session.execute("BEGIN; CREATE TABLE IF NOT EXISTS t (a INT, b INT); ALTER TABLE t ADD COLUMN IF NOT EXISTS a INT; ROLLBACK")
        assert session.info.transaction_status.name == "IDLE"
