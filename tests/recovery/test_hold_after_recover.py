"""A recovery may give up a longer retention that nobody remembers, so nothing expires until an administrator confirms."""
from datetime import date, timedelta

import pytest
from lost_end import PATIENT, LostEnd, ask, await_sealed, files, status

from cluster import eventually, refused


def row(days):
    return f"ts,k,v\n{date.today() - timedelta(days=days)} 00:00:00,1,1\n"


@pytest.mark.parametrize("witness", ["runs", "restarts", "was_off"])
def test_nothing_expires_until_an_administrator_confirms(start_cluster, witness):
    cluster = start_cluster(flags=["--expiry-seconds", 1, *PATIENT])
    count = lambda table: ask(cluster, f"SELECT count(*) FROM {table}")["rows"][0][0]
    for table in "t", "u", "dropped":
        ask(cluster, f"CREATE TABLE IF NOT EXISTS {table} (ts TIMESTAMP, k INT, v INT)")
        ask(cluster, f"ALTER TABLE {table} SET (retention = '1 day')")
    end = LostEnd(cluster)
    off = end.others if witness == "was_off" else []
    cluster.kill(*off)
    ask(cluster, "ALTER TABLE t SET (retention = '365 days')")
    assert "Nothing expires" in end.recover(blackout=witness == "restarts")
    cluster.restart(*off)
    for table in "tu":
        cluster.deliver(table, row(5))

    # The rounds that count this table's age would also have purged it, and expired the rows.
    ask(cluster, cluster.dated("DROP TABLE IF EXISTS dropped"))
    eventually(lambda: [entry for entry in cluster.status()["trash"] if entry["table"] == "dropped" and entry["age_seconds"] >= 5], "time to pass")
    assert (count("t"), count("u")) == (1, 1)
    assert (status(cluster)["expiry_held"], status(cluster)["retentions_held"]) == ("recover", ["t", "u"])
    assert "RESUME EXPIRY" in cluster.command("status")

    ask(cluster, "ALTER TABLE t SET (retention = '365 days')")
    ask(cluster, "RESUME EXPIRY")
    # One round deals with all tables, so the row of `t` would have gone by the time that of `u` has.
    eventually(lambda: count("u") == 0, "the row of u to expire")
    assert count("t") == 1
    assert (status(cluster)["expiry_held"], status(cluster)["retentions_held"]) == (None, [])


def test_a_held_retention_refuses_a_row_that_no_query_would_see(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (ts TIMESTAMP, k INT, v INT)")
    ask(cluster, "ALTER TABLE t SET (retention = '1 day')")
    cluster.deliver("t", row(3))
    eventually(lambda: cluster.rows("SELECT count(*) FROM t") == [[0]], "a first horizon")
    end = LostEnd(cluster)
    ask(cluster, "ALTER TABLE t SET (retention = '365 days')")
    end.recover()
    assert status(cluster)["retentions_held"] == ["t"]

    assert refused(cluster.deliver, "t", row(5)).code == "bad_rows"
    cluster.deliver("t", row(-1))
    assert ask(cluster, "SELECT count(*) FROM t")["rows"] == [[1]]


def test_of_the_tables_in_the_trash_just_those_that_were_purged_in_the_lost_end_stay_purged(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 1, *PATIENT])
    for table in "purged", "restored":
        ask(cluster, f"CREATE TABLE IF NOT EXISTS {table} (ts TIMESTAMP, k INT, v INT)")
        cluster.deliver(table, row(0))
        ask(cluster, f"DROP TABLE IF EXISTS {table}")
    await_sealed(cluster)
    end = LostEnd(cluster)
    ask(cluster, "UNDROP TABLE restored")
    ask(cluster, "PURGE TRASH")
    eventually(lambda: all(len(files(cluster, peer, "fragments/*")) <= 1 for peer in cluster.healthy()), "the members to delete it")
    end.recover(blackout=True)
    assert [entry["table"] for entry in status(cluster)["trash"]] == ["restored"]
    cluster.await_whole()
    ask(cluster, "UNDROP TABLE restored")
    assert ask(cluster, "SELECT count(*) FROM restored")["rows"] == [[1]]
