"""A flow gets the wraps that its table's reports show, once, whichever listeners heard them and however late."""
import contextlib
import itertools
import random
import socket
import time
from pathlib import Path

import pytest

from cluster import eventually, refused
from listeners.datagrams import NOW, SRC_PORT, flows
from listeners.test_totals_that_wrap import ACTIVE, END, ENDED, GB, PACKETS, START, THEN, flow, report, send
from listening import PEER, PORT, UNSAMPLED, Listener, documented

OTHER, SPAN, DAY = PEER - 1, 2**32, 86400
SUMS = "SELECT src_port, sum(bytes) FROM t GROUP BY 1 ORDER BY 1"
REPORTS = "SELECT count(*) FROM t WHERE reported_as NOT IN ('wraps', 'withdrawn')"


@contextlib.contextmanager
def two_listeners(cluster, columns=None):
    """A listener, and a function that sends to another listener of its table."""
    listener = Listener(cluster, "netflow", create=not columns)
    if columns:
        cluster.ask(f"CREATE TABLE {listener.table} ({columns})")
    other = {"protocol": "netflow", "listen": f"{listener.host}:{PORT + 1}", "allow": ["127.0.0.1"], "default_sampling": UNSAMPLED, "table": listener.table}
    cluster.reconfigure(OTHER, listeners=[other])
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind(("127.0.0.1", 0))
        yield listener, lambda datagram: sender.sendto(datagram, (listener.host, PORT + 1))


@pytest.fixture
def pair(cluster):
    with two_listeners(cluster) as both:
        yield both


def await_rows(listener, count):
    eventually(lambda: listener.rows(REPORTS) == [[count]], f"{count} rows")


def await_sums(listener, sums):
    """No flow counts more meanwhile, unless it is to lose its count."""
    def are_right():
        found = dict(listener.rows(SUMS))
        assert all((found.get(port) or 0) <= whole for port, whole in sums.items() if whole), found
        return found == sums

    eventually(are_right, f"the sums {sums}")


def without(record, *fields):
    return {field: value for field, value in record.items() if field not in fields}


def event(minute, kind, sent, port=1):
    return {(148, 4): port, SRC_PORT: port, START: THEN * 1000, (323, 8): (THEN + 60 * minute) * 1000, (233, 1): kind, (231, 4): sent % SPAN}


@pytest.mark.parametrize("loss", ["the latest reports", "the file", "the disk"])
def test_a_restart_that_loses_stored_reports(cluster, loss):
    listener, wrapping, small = Listener(cluster, "netflow"), flow(9), flow(3, port=2)
    send(listener, wrapping[:1])
    listener.settled()
    directory = Path(cluster.peers[PEER]["dir"])
    eventually(lambda: list(directory.glob("listeners/*.wraps")), "the file of reports")
    [file] = directory.glob("listeners/*.wraps")
    synced = file.read_bytes()
    send(listener, wrapping[1:8] + small[:2], first=1)
    listener.settled()
    cluster.kill(PEER)
    file.write_bytes(synced if loss == "the latest reports" else b"")
    cluster.restart(PEER, empty=loss == "the disk")
    cluster.await_whole()
    send(listener, [wrapping[8], small[2]], first=10)
    await_sums(listener, {1: 9 * GB, 2: 3 * GB})


@pytest.mark.parametrize("lacks", [(), (PACKETS,), (PACKETS, START)])
def test_a_fail_over(pair, lacks):
    listener, send_to_other = pair
    wrapping, small = ([without(it, *lacks) for it in records] for records in (flow(9), flow(3, port=2)))
    send_to_other(flows(10, *wrapping[:8], *small[:2]))
    await_rows(listener, 10)
    send(listener, [wrapping[8], small[2]], first=10)
    await_sums(listener, {1: 0 if START in lacks else 9 * GB, 2: 3 * GB})
    corrections = "SELECT reported_as, src_ip, dst_ip, count(*) FROM t WHERE reported_bytes IS NULL GROUP BY 1, 2, 3"
    assert listener.rows(corrections) == [["withdrawn" if START in lacks else "wraps", "192.0.2.77", "198.51.100.2", 1]]
    assert listener.rows(documented("lag(")) == [[2 * SPAN]]
    if START in lacks:
        metrics = lambda: "".join(listener.cluster.request("/metrics", peer=peer) for peer in listener.cluster.healthy())
        eventually(lambda: "shardcount_listener_withdrawn_total 1" in metrics(), "the withdrawal to be counted")


def test_a_firewall_fails_over(pair):
    listener, send_to_other = pair
    send_to_other(flows(9, *(event(n, 5, GB) for n in range(1, 10)), event(1, 5, 500, port=2), event(2, 5, 300, port=2)))
    await_rows(listener, 11)
    send(listener, [event(10, 2, 9 * GB), event(10, 2, 900, port=2)], version=9, first=1)
    await_sums(listener, {1: 9 * GB, 2: 900})


def test_a_wrap_that_takes_the_reports_of_both_listeners(pair):
    listener, send_to_other = pair
    send_to_other(flows(10, report(2, 4 * GB)))
    await_rows(listener, 1)
    listener.send(flows(10, report(1, GB), report(3, 7 * GB, ENDED)))
    await_sums(listener, {1: 7 * GB})


def test_other_flows_take_no_count_away(pair):
    """Each has a larger total than the flow that ends. They have another start or address, or have ended before."""
    listener, send_to_other = pair
    others = [report(1, 3 * GB, start=THEN - 60), report(1, 3 * GB) | {(12, 4): 7}, report(1, 3 * GB, port=2), report(2, 3 * GB, ENDED, port=2)]
    send_to_other(flows(10, *(without(it, PACKETS) for it in others)))
    await_rows(listener, 4)
    send(listener, [without(report(3, GB, ENDED, port), PACKETS) for port in (1, 2)], first=4)
    listener.send(flows(10, report(3, 5 * GB, ENDED, port=3)))
    listener.settled()
    send_to_other(flows(10, report(1, 3 * GB, port=3), sequence=4))
    await_sums(listener, {1: GB, 2: 4 * GB, 3: 5 * GB})


def test_a_balancer_under_load_with_a_peer_frozen(start_cluster):
    """There are more flows than one query takes, and more reports than one answer has. The leader dies while it corrects them."""
    cluster, luck, sequence = start_cluster(peers=19), random.Random(1932), itertools.count(0, 50)
    steps = {port: luck.randrange(GB, 2 * GB, 1000) if port % 50 == 0 else luck.randrange(1000, GB // 5, 1000) for port in range(1500)}
    reports = [flow(12, port, step) for port, step in steps.items()]

    def deal(minute):
        for at in range(0, len(reports), 50):
            datagram = flows(10, *(it[minute] for it in reports[at:at + 50]), sequence=next(sequence))
            luck.choice([listener.send, send_to_other])(datagram)
            time.sleep(0.005)

    with two_listeners(cluster) as (listener, send_to_other):
        for minute in range(11):
            deal(minute)
        await_rows(listener, 11 * len(steps))
        with cluster.while_frozen(3):
            deal(11)
            await_rows(listener, 12 * len(steps))
    leader = int(eventually(lambda: cluster.status()["catalog"]["leader"], "a leader")[1:])
    cluster.kill(leader)
    await_sums(listener, {port: 12 * step for port, step in steps.items()})


def test_a_table_that_cannot_be_read_is_not_waited_for(start_cluster):
    """The listener that heard the last record is gone for good when the earlier report can be read again."""
    cluster = start_cluster(peers=19)
    with two_listeners(cluster) as (listener, send_to_other):
        send_to_other(flows(10, report(1, 3 * GB)))
        await_rows(listener, 1)
    away = cluster.most_dispensable(9, [peer for peer in cluster.healthy() if peer != PEER])
    cluster.kill(*away)
    assert refused(listener.rows, "SELECT sum(reported_bytes * src_port) FROM t").code == "range_unavailable"
    listener.send(flows(10, report(2, 5 * GB, ENDED), report(2, 5000, ENDED, port=2)))
    cluster.restart(*away)
    assert listener.settled() == {"received": 2, "stored": 2}
    cluster.kill(PEER)
    await_sums(listener, {1: 5 * GB, 2: 5000})


def test_a_report_that_another_listener_stores_after_the_last_one(pair):
    listener, send_to_other = pair
    send(listener, [report(3, 9 * GB, ENDED)], first=1)
    listener.settled()
    send_to_other(flows(10, report(1, 3 * GB)))
    await_sums(listener, {1: 9 * GB - SPAN})
    for send_to_one in (listener.send, send_to_other):
        send_to_one(flows(10, report(2, 6 * GB), sequence=2))
    await_rows(listener, 4)
    await_sums(listener, {1: 9 * GB})


def test_a_listener_and_the_leader_add_the_same_wraps_at_once(pair):
    """Each late report goes to both listeners. The one that heard the last record corrects the flow by itself."""
    listener, send_to_other = pair
    reports = [flow(8, port, 3 * GB) for port in range(25)]
    listener.send(flows(10, *(it[-1] for it in reports)))
    for minute in range(7):
        for send_to_one in (send_to_other, listener.send):
            send_to_one(flows(10, *(it[minute] for it in reports), sequence=25 * (minute + 1)))
        listener.settled()
    await_rows(listener, 15 * len(reports))
    await_sums(listener, dict.fromkeys(range(25), 24 * GB))
    assert listener.rows("SELECT count(*) FROM t WHERE bytes < 0") == [[0]], "a wrap was added twice, and taken back"


def test_an_exporter_that_numbers_its_messages_for_each_listener(pair):
    listener, send_to_other = pair
    with listener.senders(["127.0.0.1"]) as [send_to_first]:
        send_to_first(flows(10, report(1, 1000, ACTIVE, port=2)))
        listener.settled()
        time.sleep(6)
        send_to_other(flows(10, report(0, 3 * GB) | {END: (THEN + 1) * 1000}, sent=THEN + 1))
        await_rows(listener, 2)
        send_to_first(flows(10, report(0, 5 * GB, ENDED) | {END: (THEN + 3) * 1000}, sequence=1, sent=THEN + 3))
    await_sums(listener, {1: 5 * GB, 2: None})


@pytest.mark.parametrize("columns", ["src_port INT, bytes BIGINT", "ts TIMESTAMPTZ, src_ip VARCHAR, src_port INT, started INT, bytes DOUBLE, mine BOOLEAN"])
def test_a_table_whose_columns_do_not_name_the_flow(cluster, columns):
    """The larger report of port 2 has another destination."""
    with two_listeners(cluster, columns) as (listener, send_to_other):
        send_to_other(flows(10, report(1, 3 * GB), report(1, 3 * GB, port=2) | {(12, 4): 7}))
        eventually(lambda: listener.rows("SELECT count(*) FROM t") == [[2]], "the reports")
    listener.send(flows(10, report(2, 5 * GB, ENDED), report(2, 5 * GB, ENDED, port=2)))
    await_sums(listener, {1: 5 * GB, 2: 5 * GB - SPAN})


def test_a_table_that_can_keep_no_notes_counts_no_flow_that_may_hide_a_wrap(cluster):
    listener = Listener(cluster, "netflow", create=False)
    cluster.ask(f"CREATE TABLE {listener.table} (src_port INT, bytes BIGINT, wrap_note INT)")
    listener.send(flows(10, report(2, GB, ENDED), report(2, 5000, ENDED, port=2)))
    assert listener.settled() == {"received": 2, "stored": 2, "wrapped": 1}
    assert listener.rows(SUMS) == [[1, None], [2, 5000]]


def test_a_report_that_is_a_day_older_than_the_last_one(pair):
    """The records have a number, and no start."""
    listener, send_to_other = pair
    first, last = (without(it, START) | {(148, 4): 7} for it in (report(-1440, 3 * GB), report(1, 5 * GB, ENDED)))
    listener.send(flows(10, last))
    listener.settled()
    send_to_other(flows(10, first))
    await_sums(listener, {1: 5 * GB})


@pytest.mark.parametrize("heard_by", ["the listener", "the other"])
def test_a_twin_that_differs_only_in_a_field_that_no_column_has(pair, heard_by):
    listener, send_to_other = pair
    twin = [it | {(138, 4): 2} for it in (report(1, 1000), report(2, 2000, ENDED))]
    send_to_other(flows(10, report(1, 3 * GB)))
    (listener.send if heard_by == "the listener" else send_to_other)(flows(10, *twin, sequence=1))
    await_rows(listener, 3)
    listener.send(flows(10, report(3, 5 * GB, ENDED), sequence=3))
    await_sums(listener, {1: 5 * GB + 2000})


def test_the_latest_report_stands_for_those_whose_rows_have_expired(pair):
    listener, send_to_other = pair
    records = [it | {START: (NOW - 20 * DAY) * 1000, END: (NOW - (19 - 2 * n) * DAY) * 1000} for n, it in enumerate(flow(10))]
    listener.send(flows(10, *records[:9]))
    await_rows(listener, 9)
    listener.cluster.ask(f"ALTER TABLE {listener.table} SET (retention = '4 days')")
    await_rows(listener, 1)
    send_to_other(flows(10, records[9]))
    await_sums(listener, {1: 10 * GB})


def test_a_firewall_with_totals_in_its_updates(cluster):
    """Its packets tell it from one with deltas. Without them it sends what a connection of 7.8 GB would."""
    listener, totals = Listener(cluster, "netflow"), [GB, 2 * GB, 3 * GB, 3 * GB + GB // 2]
    kinds = [5, 5, 5, 2]
    with_packets = [event(n, kinds[n], total) | {(298, 4): total // 1000} for n, total in enumerate(totals)]
    of_totals = [event(n, kinds[n], total, port=2) for n, total in enumerate(totals)]
    assert of_totals == [event(n, kinds[n], sent, port=2) for n, sent in enumerate([GB, 2 * GB, 3 * GB, SPAN + totals[3]])]
    send(listener, with_packets + of_totals, version=9)
    finals = "SELECT src_port, sum(bytes), sum(reported_bytes) FROM t WHERE reported_as = 'final' GROUP BY 1 ORDER BY 1"
    assert listener.answer(finals) == [[1, totals[3], totals[3]], [2, None, totals[3]]]
