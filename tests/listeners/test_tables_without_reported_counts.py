"""A table from before the `reported_` columns loses no row, and no count unnoticed. The manual's statements bring it up to date."""
import pytest

from listeners.datagrams import BYTES, FLOW, INTERVAL, NOW, PACKETS, flows
from listening import Listener, documented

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


def test_the_loss_is_counted_until_the_columns_are_added(cluster):
    listener = listener_of(cluster, "dst_ip VARCHAR, bytes BIGINT, packets BIGINT, FAMILY (ts, src_ip), FAMILY (dst_ip), FAMILY (bytes, packets)")
    assert listener.settled() == COUNTED | {"no_column": 3}
    cluster.command("sql", input=documented("ADD COLUMN").replace("flows", listener.table))
    listener.send(*(flows(10, record) for record in RECORDS))
    assert listener.settled() == {name: 2 * count for name, count in COUNTED.items()} | {"no_column": 3}
    sums = "sum(bytes), sum(reported_bytes), sum(reported_packets), count(reported_as), sum(reported_out_bytes), count(started)"
    assert listener.rows(f"SELECT {sums} FROM t") == [[2 * 2700, 4200, 6, 6, 9000, 1]]


def test_columns_of_those_names_that_mean_something_else_take_nothing(cluster):
    listener = listener_of(cluster, "bytes BIGINT, started VARCHAR, reported_as INT")
    assert listener.settled()["stored"] == 6
    assert listener.rows("SELECT sum(bytes), count(started), count(reported_as) FROM t") == [[2700, 0, 0]]


@pytest.mark.parametrize("columns", ["dst_ip VARCHAR", "bytes BIGINT, reported_bytes BIGINT, reported_out_bytes BIGINT"])
def test_a_table_may_leave_out_counts_that_it_does_not_want(cluster, columns):
    assert listener_of(cluster, columns).settled() == COUNTED
