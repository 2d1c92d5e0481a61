"""Promises 19 and 47: a record that is sent after ADD COLUMN was answered is stored with that column."""
import time

import pytest

from cluster import eventually
from listening import PEER, Listener


@pytest.mark.parametrize("fault", ["control", "short_pause", "control_slow_link"])
def test_a_listener_fills_a_column_once_the_alter_is_answered(start_cluster, fault):
    cluster = start_cluster(flags=["--drag"])
    listener, sent, missed = Listener(cluster, "syslog_udp", create=False), 0, []
    cluster.ask(f"CREATE TABLE {listener.table} (ts TIMESTAMP, message VARCHAR, spare INT)")
    listener.send(b"<13>first")
    listener.await_stored(sent := 1)
    for column in "host", "app", "pid", "msgid", "sender", "facility", "severity":
        if fault == "control_slow_link":
            cluster.drag(PEER, round_trip_ms=1500)
        listener.send(b"<13>before")
        eventually(lambda sent=sent: listener.counts()["received"] == sent + 1, "the record to be read")
        if fault == "short_pause":
            cluster.freeze(PEER)
        time.sleep(1.1 if fault == "short_pause" else 0.6)
        eventually(lambda column=column: cluster.ask(f"ALTER TABLE {listener.table} ADD COLUMN IF NOT EXISTS {column} VARCHAR", peer=0), "the column")
        listener.send(b"<13>1 - web1 nginx 42 ID7 - after " + column.encode())
        cluster.thaw(PEER)
        time.sleep(0.6)
        cluster.drag(PEER)
        listener.await_stored(sent := sent + 2)
        if listener.rows(f"SELECT count(*), count({column}) FROM t WHERE message = 'after {column}'") != [[1, 1]]:
            missed.append(column)
    assert missed == []
