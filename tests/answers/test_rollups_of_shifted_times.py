"""An hourly rollup serves a time that is shifted by whole hours, and `to_char` down to the hour, and gives what the rows give."""
import pytest

from cluster import eventually


@pytest.fixture(scope="module")
def rolled_up(cluster):
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, app VARCHAR, bytes BIGINT, other INT)")
    cluster.ask("CREATE ROLLUP hourly AS SELECT date_trunc('hour', ts), app, sum(bytes), count(*) FROM t GROUP BY 1, 2")
    # From 27 January to 2 February, over the ends of months that a shift of a month runs into.
    cluster.deliver("t", "ts,app,bytes\n" + "".join(f"{1_801_008_000 + 7 * n},app{n % 3},{n}\n" for n in range(80_000)) + ",app0,5\n")
    cluster.ask("ALTER TABLE t ADD COLUMN closes_the_stripe INT")
    eventually(lambda: cluster.ask("SELECT app, sum(bytes) FROM t GROUP BY 1")["stats"]["routes"] == ["coded"], "the rollup")
    return cluster


@pytest.mark.parametrize(("key", "is_served"), [
    ("date_trunc('hour', ts + INTERVAL '7 days')", True), ("(ts - INTERVAL '6 hours')::DATE", True),
    ("date_trunc('day', ts + INTERVAL '1 month' - INTERVAL '1 hour')", True), ("ts + INTERVAL '2 days' >= '2027-02-01 05:00'", True),
    ("to_char(ts, 'YYYY-MM')", True), ("to_char(ts + INTERVAL '1 day', 'Dy HH12 AM \"MI\"')", True),
    ("to_char(local_time('Europe/Oslo', ts), 'DD')", True), ("date_trunc('day', local_time('Asia/Tokyo', ts) + INTERVAL '3 hours')", True),
    ("date_trunc('hour', ts + INTERVAL '30 minutes')", False), ("to_char(ts, 'HH24:MI')", False), ("to_char(ts, 'DD SS')", False),
    ("to_char(local_time('Asia/Kolkata', ts), 'DD')", False), ("ts + INTERVAL '1 day' >= '2027-02-01 05:01'", False),
])
def test_a_rollup_serves_just_what_its_hours_decide(rolled_up, key, is_served):
    sql = f"SELECT {key}, app, sum(bytes), count(*) FROM t GROUP BY 1, 2 ORDER BY 1, 2"
    answer = rolled_up.ask(sql)
    # No analysis of time sees through text.
    opaque = sql.replace(key, key.replace("ts", "ts::TEXT::TIMESTAMP"))
    assert answer["rows"] == rolled_up.ask_with({"sql": opaque, "rollups": False})["rows"]
    assert (answer["stats"]["routes"] == ["coded"]) == is_served
    assert ("The rollup hourly answers" in str(rolled_up.rows(f"EXPLAIN {sql}"))) == is_served
