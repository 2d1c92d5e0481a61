"""Which changes a transaction refuses, and which outlast its rollback. Promise 236."""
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
def test_the_rest_takes_effect_at_once_and_a_rollback_warns_that_it_stays(cluster, change, query, answer):
    notices = []
    with log_in(cluster) as session:
        session.execute(f"BEGIN; {change}")
        assert cluster.rows(query) == [[answer]]
        session.add_notice_handler(lambda notice: notices.append(notice.severity))
        session.execute("ROLLBACK")
    assert notices == ["WARNING"] and cluster.rows(query) == [[answer]]
