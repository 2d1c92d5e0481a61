"""What a request without a date puts into the trash stays there until it is purged, and status says so."""
import contextlib
import json
import os
import time

import pytest

from analyst import log_in
from cluster import Refused, eventually
from trash.trash_helpers import aged, count, create, in_trash, keep

PERIOD = 2


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(flags=["--disk-mib", 72, "--trash-seconds", PERIOD, "--expiry-seconds", 1])


def send_undated(cluster, sql):
    eventually(lambda: cluster.request("/v1/sql", json.dumps({"sql": sql})), "an answer")


def keep_undated(cluster, table, period):
    send_undated(cluster, f"ALTER TABLE {table} SET (retention = '{period}')")


def outlast_the_period(cluster):
    """A table that is dropped with a date is the witness."""
    create(cluster, "witness", 1)
    cluster.command("sql", "DROP TABLE witness")
    eventually(lambda: not in_trash(cluster, "witness"), "a dated drop to age out")
    time.sleep(PERIOD)


def test_every_row_comes_back_after_any_number_of_plain_drops(cluster):
    with contextlib.closing(log_in(cluster)) as session:
        for rows, send in enumerate([cluster.ask, session.execute] * 2, 1):
            create(cluster, "t", *range(rows))
            send("DROP TABLE t")
            send("DROP TABLE IF EXISTS t")
    outlast_the_period(cluster)
    entries = in_trash(cluster, "t")
    assert [(entry["cause"], entry["awaits_purge"]) for entry in entries] == [("dropped", True)] * 4
    assert cluster.command("status").count("kept until a PURGE") == 4
    assert "\nshardcount_cluster_trash_entries_awaiting_purge 4.0\n" in cluster.request("/metrics/cluster")
    for rows, entry in enumerate(entries[:3], 1):
        cluster.ask(f"UNDROP TABLE t ID {entry['id']} AS back_{rows}")
        assert count(cluster, f"back_{rows}") == rows
    cluster.ask("PURGE TABLE t")
    assert cluster.status()["trash"] == []


def test_an_undated_retention_hides_rows_and_deletes_none(cluster):
    """Bug 3007 was that of a name that never had a table."""
    create(cluster, "t", 9)
    cluster.ask("DROP TABLE t PURGE")
    for table in "t", "new", "dated":
        create(cluster, table, 9, 5, 0)
    send_undated(cluster, "CREATE TABLE IF NOT EXISTS stored WITH (retention = '7 days') AS SELECT localtimestamp AS ts, 1 AS k, 1 AS v")
    cluster.deliver("stored", aged(9, 5))
    for table, period in ("t", "1 day"), ("t", "1 day"), ("t", "7 days"), ("new", "7 days"):
        keep_undated(cluster, table, period)
    keep(cluster, "dated", "7 days")
    eventually(lambda: all(count(cluster, table) == 2 for table in ("t", "new", "stored", "dated")), "the rows to expire")
    eventually(lambda: not in_trash(cluster, "dated"), "a dated retention to purge its rows")
    outlast_the_period(cluster)
    for table in "t", "new", "stored":
        assert [(entry["cause"], entry["awaits_purge"]) for entry in in_trash(cluster, table)] == [("expired", True)]
        assert "retention = '7 days'" in str(cluster.rows(f"SHOW CREATE TABLE {table}"))
        keep_undated(cluster, table, "90 days")
        assert count(cluster, table) == 3


@pytest.mark.parametrize("order", ["ALTER TABLE t SET (retention = '1 day')", "PURGE EXPIRED FROM t"])
def test_a_dated_order_frees_its_room(cluster, order):
    create(cluster, "t")
    cluster.ask("DROP TABLE t PURGE")
    create(cluster, "t", 9)
    keep_undated(cluster, "t", "1 day")
    eventually(lambda: in_trash(cluster, "t"), "the row to expire")
    cluster.command("sql", order)
    eventually(lambda: cluster.status()["stripes"]["total"] == 0, "the stripe to go")


def test_full_disks_purge_neither(cluster):
    def is_full():
        try:
            cluster.append("filler", "a,b\n" + "".join(f"{os.urandom(250).hex()},{os.urandom(250).hex()}\n" for _ in range(5000)))
        except Refused as error:
            if error.code != "too_few_peers":
                raise
            return "purge the trash" in error.message
        return False

    create(cluster, "t", 1)
    cluster.ask("DROP TABLE t")
    create(cluster, "t")
    keep_undated(cluster, "t", "3 seconds")
    create(cluster, "t", 0)
    eventually(lambda: count(cluster, "t") == 0, "time to pass")
    cluster.ask("CREATE TABLE filler (a VARCHAR, b VARCHAR)")
    eventually(is_full, "the disks to fill")
    time.sleep(5 * PERIOD)
    eventually(lambda: cluster.ask("UNDROP TABLE t AS before"), "the table to come back")
    keep_undated(cluster, "t", "1 day")
    assert (count(cluster, "before"), count(cluster, "t")) == (1, 1)
