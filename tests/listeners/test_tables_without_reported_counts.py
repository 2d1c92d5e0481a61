"""A table from before the `reported_` columns loses no row and no count. It gets the columns when a record needs them."""
import contextlib
import socket
import time

import pytest

from cluster import eventually
from listeners.datagrams import BYTES, FLOW, INTERVAL, NOW, PACKETS, flows
from listening import PEER, PORT, Listener, await_empty_spool, documented

TOTAL, REASON, OUT_BYTES, START = (85, 8), (136, 1), (23, 4), (150, 4)
RATE = {INTERVAL: 1}
RECORDS = [FLOW | RATE | {START: NOW - 5}, FLOW, RATE | {TOTAL: 500, REASON: 2}, RATE | {TOTAL: 700, REASON: 3}, FLOW | RATE | {OUT_BYTES: 9000},
           {BYTES: 0, PACKETS: 0}]
COUNTED = {"received": 6, "stored": 6, "no_rate": 2, "deferred": 1, "undeclared": 1}


def listener_of(cluster, columns):
    listener = Listener(cluster, "netflow", create=False, default_sampling={})
    cluster.ask(f"CREATE TABLE {listener.table} (ts TIMESTAMP, src_ip VARCHAR, {columns})")
    listener.send(*(flows(10, record) for record in RECORDS))
    return listener


def columns_of(listener):
    sql = f"SELECT column_name FROM information_schema.columns WHERE table_name = '{listener.table}' ORDER BY ordinal_position"
    return [name for [name] in listener.cluster.rows(sql)]


@pytest.mark.parametrize("families", ["", ", FAMILY (ts, src_ip), FAMILY (dst_ip), FAMILY (bytes, packets)"], ids=["chosen", "declared"])
def test_the_columns_are_added_and_the_manuals_statements_then_change_nothing(cluster, families):
    listener = listener_of(cluster, f"dst_ip VARCHAR, bytes BIGINT, packets BIGINT{families}")
    assert listener.settled() == COUNTED
    columns = columns_of(listener)
    cluster.command("sql", input=documented("ADD COLUMN").replace("flows", listener.table))
    assert columns_of(listener) == columns
    sums = "sum(bytes), sum(reported_bytes), sum(reported_packets), count(reported_as), sum(reported_out_bytes), count(started)"
    assert listener.rows(f"SELECT {sums} FROM t") == [[2700, 4200, 6, 6, 9000, 1]]


def test_a_table_stays_as_it_is_while_every_count_has_its_place(cluster):
    listener = Listener(cluster, "netflow", create=False)
    cluster.ask(f"CREATE TABLE {listener.table} (src_ip VARCHAR, dst_ip VARCHAR, bytes BIGINT)")
    listener.send(flows(10, FLOW))
    listener.await_stored(1)
    assert columns_of(listener) == ["src_ip", "dst_ip", "bytes"]
    listener.send(flows(10, {TOTAL: 500, REASON: 2}))
    listener.await_stored(2, deferred=1)
    assert "started" not in columns_of(listener), "it would have become the table's time"
    assert listener.rows("SELECT sum(bytes), sum(reported_bytes) FROM t") == [[1000, 500]]


def test_a_table_that_can_take_no_more_columns_gets_a_companion(cluster):
    listener = listener_of(cluster, ", ".join(["bytes BIGINT", "sampling BIGINT", *(f"c{n} INT" for n in range(508))]))
    assert listener.settled() == COUNTED | {"spooled": 2}
    assert listener.rows("SELECT sampling, sum(bytes) FROM t GROUP BY 1 ORDER BY 1") == [[0, 1000], [1, 2700]]
    sql = f"SELECT reported_as, sampling, sum(reported_bytes), sum(reported_out_bytes), count(*) FROM {listener.table}_reported GROUP BY 1, 2 ORDER BY 1"
    await_empty_spool(cluster)
    assert cluster.rows(sql) == [["delta", 1, None, 9000, 1], ["total", 1, 500, None, 1]]


def test_columns_of_those_names_that_mean_something_else_take_nothing(cluster):
    listener = listener_of(cluster, "bytes BIGINT, started VARCHAR, reported_as INT")
    assert listener.settled()["stored"] == 6
    assert listener.rows("SELECT sum(bytes), count(started), count(reported_as) FROM t") == [[2700, 0, 0]]


@pytest.mark.parametrize("columns", ["dst_ip VARCHAR", "bytes BIGINT, reported_bytes BIGINT, reported_out_bytes BIGINT"])
def test_a_table_may_leave_out_counts_that_it_does_not_want(cluster, columns):
    assert listener_of(cluster, columns).settled() == COUNTED


def test_two_listeners_ask_at_once_while_the_leader_is_frozen(start_cluster):
    cluster = start_cluster(peers=15)
    listener = Listener(cluster, "netflow", create=False, default_sampling={})
    cluster.ask(f"CREATE TABLE {listener.table} (ts TIMESTAMP, src_ip VARCHAR, dst_ip VARCHAR, bytes BIGINT, packets BIGINT)")
    cluster.reconfigure(PEER - 1, listeners=[{"protocol": "netflow", "listen": f"{listener.host}:{PORT + 1}", "allow": ["127.0.0.1"], "table": listener.table}])
    leader = int(eventually(lambda: cluster.status()["catalog"]["leader"], "a leader")[1:])
    with socket.socket(type=socket.SOCK_DGRAM) as exporter, contextlib.ExitStack() as frozen:
        for number in range(400):
            exporter.sendto(flows(10, FLOW, sequence=number // 2), (listener.host, PORT + number % 2))
            if number == 100:
                cluster.freeze(leader)
                frozen.callback(cluster.thaw, leader)
            time.sleep(0.01)
    eventually(lambda: listener.rows("SELECT count(*) FROM t") == [[400]], "all rows")
    assert listener.rows("SELECT count(bytes), sum(reported_bytes), sum(reported_packets), count(reported_as) FROM t") == [[0, 400_000, 800, 400]]
