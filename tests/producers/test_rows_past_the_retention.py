"""A sender is told how many of its rows no query will see."""
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest

from cluster import PATIENCE, eventually


def aged(*days):
    return "ts,v\n" + "".join(f"{datetime.now(UTC) - timedelta(days=day):%F %T},1\n" for day in days)


def keep(cluster, table, days, rows_left):
    cluster.ask(f"ALTER TABLE {table} SET (retention = '{days} days')")
    eventually(lambda: cluster.rows(f"SELECT count(*) FROM {table}") == [[rows_left]], "the horizon to move")


def create(cluster, table):
    cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, v INT)")
    cluster.append(table, aged(100))
    keep(cluster, table, 90, 0)


def test_a_reply_counts_them_and_a_retry_gets_that_count_wherever_the_horizon_is(cluster):
    create(cluster, "counted")
    body = aged(0, 50, 200) + "1970-01-01 00:00:07,1\n,1\n"
    first = cluster.append("counted", body, producer="p", sequence=1, peer=3)
    assert (first["rows"], first["expired"]) == (5, 2)
    assert cluster.rows("SELECT count(*) FROM counted", snapshot=first["snapshot"]) == [[3]]
    assert "\nshardcount_rows_expired_on_arrival_total 2\n" in cluster.request("/metrics", peer=3)
    for days, rows_left in (10, 2), (300, 5):
        keep(cluster, "counted", days, rows_left)
        assert [cluster.append("counted", body, producer="p", sequence=1, peer=peer) for peer in range(4, 8)] == [first] * 4
    assert cluster.append("counted", aged(400, 200))["expired"] == 1
    assert cluster.append("counted", aged(200)).keys() == {"snapshot", "rows"}


def test_a_load_reports_them(cluster):
    create(cluster, "loaded")
    argv = [cluster.binary, "load", "loaded", "-", "--format", "csv", "--batch-rows", "2", "--token", cluster.token, "--peer", cluster.peers[0]["http"]]
    load = subprocess.run(argv, input=aged(0, 200, 300, 1, 400), capture_output=True, text=True, timeout=PATIENCE, check=True)
    assert "3 of the rows just sent were already past the retention of loaded" in load.stderr
    assert cluster.rows("SELECT count(*) FROM loaded") == [[2]]


def test_the_retry_of_an_insert_counts_the_rows_that_the_horizon_had_yet_to_pass(cluster):
    create(cluster, "clocks_are_read")
    cluster.ask("CREATE TABLE inserted (ts TIMESTAMP, v INT)")
    keep(cluster, "inserted", 30, 0)
    insert = lambda: cluster.ask("INSERT INTO inserted PRODUCER 'p' SEQUENCE 1 VALUES ('2020-01-01', 1), (NULL, 2)")["stored"]
    assert [insert(), insert()] == [{"rows": 2, "expired": 1}] * 2


@pytest.fixture(scope="module")
def inserts_just_after_a_retention(cluster):
    """Each statement, and what its reply said was stored. Some were under way when the retention was set."""
    def insert(table, peer, stop):
        replies = {}
        while not stop.is_set():
            sql = f"INSERT INTO {table} PRODUCER 'p{peer}-{len(replies)}' SEQUENCE 1 VALUES ('2020-01-01', 1)"
            replies[sql] = eventually(lambda sql=sql: cluster.ask(sql, peer=peer), "a reply")
        return replies

    create(cluster, "clocks_are_known")
    stored = {}
    for table in (f"raced_{number}" for number in range(4)):
        cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, v INT)")
        with ThreadPoolExecutor(4) as pool:
            stop = threading.Event()
            writers = [pool.submit(insert, table, peer, stop) for peer in range(4)]
            try:
                time.sleep(0.3)
                since = cluster.ask(f"ALTER TABLE {table} SET (retention = '1 day')")["snapshot"]
                time.sleep(0.4)
            finally:
                stop.set()
        stored |= {sql: reply["stored"] for writer in writers for sql, reply in writer.result().items() if reply["snapshot"] > since}
    return stored


def test_an_insert_counts_by_the_retention_at_its_commit(inserts_just_after_a_retention):
    assert {stored["expired"] for stored in inserts_just_after_a_retention.values()} == {1}


def test_so_does_its_retry(cluster, inserts_just_after_a_retention):
    assert {cluster.ask(sql)["stored"]["expired"] for sql in inserts_just_after_a_retention} == {1}
