"""Promises 67 and 223: a running total counts once, in the record that ends its flow, whichever listener hears what."""
import contextlib
import random
import socket
import struct
import time

import pytest

from cluster import eventually, own_address
from listeners.datagrams import BYTES, NOW, SRC_PORT, data, flows, message, template
from listening import PEER, PORT, UNSAMPLED, Listener, documented, terminate

START, END, TOTAL, PACKETS_TOTAL, REASON, THEN = (152, 8), (153, 8), (85, 8), (86, 8), (136, 1), NOW - 3000
IDLE, ACTIVE, ENDED = 1, 2, 3


def report(second, port=1, reason=ACTIVE):
    """Of a flow that has sent a packet of 100 bytes each second since THEN."""
    return {SRC_PORT: port, START: THEN * 1000, END: (THEN + second) * 1000, TOTAL: 100 * second, PACKETS_TOTAL: second, REASON: reason}


@contextlib.contextmanager
def two_listeners(cluster):
    """They fill one table. Gives a function that sends to either, and one that gives each flow's sums once there are so many rows."""
    first, host = Listener(cluster, "netflow"), own_address()
    second = {"protocol": "netflow", "listen": f"{host}:{PORT + 1}", "allow": ["127.0.0.1"], "default_sampling": UNSAMPLED, "table": first.table}
    cluster.reconfigure(PEER - 1, listeners=[second])
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(8)]

    def send(to, datagram, session=0):
        sockets[session].sendto(datagram, [(first.host, PORT), (host, PORT + 1)][to])
        time.sleep(0.002)

    def sums(rows):
        eventually(lambda: first.rows("SELECT count(*) FROM t") == [[rows]], "all rows")
        return {port: counts for port, *counts in first.rows("SELECT src_port, sum(bytes), sum(packets) FROM t GROUP BY 1")}

    with contextlib.ExitStack() as stack:
        for it in sockets:
            stack.enter_context(it).bind(("127.0.0.1", 0))
        yield send, sums


def reports_of_flows_that_end(luck):
    """Short and long ones, in the order in which they are sent, and each flow's true sums."""
    reports, truth = [], {}
    for port in range(50):
        step, times = luck.choice([2, 20, 60]), luck.randint(1, 6)
        reports += [(step * n, report(step * n, port, luck.choice([IDLE, ENDED]) if n == times else ACTIVE)) for n in range(1, times + 1)]
        truth[port] = [100 * step * times, step * times]
    return sorted(reports, key=lambda it: it[0]), truth


@pytest.mark.parametrize("version", [9, 10])
@pytest.mark.parametrize("share, ports, overtaking", [(0, 1, 0), (0, 8, 30), (0.1, 1, 30), (0.5, 1, 0), (0.5, 2, 30), (0.9, 1, 0), (0.9, 8, 30)])
def test_any_share_in_any_order_from_any_port(cluster, version, share, ports, overtaking):
    """Bugs 1541, 1640, 1641 and 1646."""
    luck = random.Random(f"{version} {share} {ports}")
    reports, truth = reports_of_flows_that_end(luck)
    with two_listeners(cluster) as (send, sums):
        for n in sorted(range(len(reports)), key=lambda n: n + luck.random() * overtaking):
            second, record = reports[n]
            send(int(luck.random() < share), flows(version, record, sequence=n, sent=THEN + second), session=luck.randrange(ports))
        assert sums(len(reports)) == truth


@pytest.mark.parametrize("turns", ["0000011111", "0111111110", "0101010101", "0000000001", "1101001010"])
@pytest.mark.parametrize("every", [3, 60])
def test_each_listener_hears_numbers_that_begin_anew(cluster, turns, every):
    """Bug 1053. RFC 7011, 3.1: the sequence counts the records of one transport session, so a new collector hears number 0 first."""
    with two_listeners(cluster) as (send, sums):
        for n, to in enumerate(turns, 1):
            records = (report(every * n, port, ENDED if n == 10 else ACTIVE) for port in range(20))
            send(int(to), flows(10, *records, sequence=20 * turns[:n - 1].count(to), sent=THEN + every * n), session=int(to))
        assert sums(200) == {port: [1000 * every, 10 * every] for port in range(20)}


@pytest.mark.parametrize("first", [0, 1, 5])
@pytest.mark.parametrize("listeners", [1, 2])
def test_an_exporter_that_begins_with_its_templates(cluster, first, listeners):
    """Bugs 1540 and 1642. A message of only templates takes no number, and some exporters number a message after its records."""
    with two_listeners(cluster) as (send, sums):
        send(listeners - 1, message(10, 1, template(10, 300, report(0)), sent=THEN + 599))
        for n in range(10):
            records = (report(600 + 10 * n, port, ENDED if n == 9 else ACTIVE) for port in range(5))
            send(n % listeners, flows(10, *records, sequence=first + 5 * n, sent=THEN + 600 + 10 * n))
        assert sums(50) == {port: [69_000, 690] for port in range(5)}


@pytest.mark.parametrize("version", [9, 10])
@pytest.mark.parametrize("between", ["templates", "overtaken_templates", "unread_options", "a_lost_report", "millions_of_records"])
@pytest.mark.parametrize("turns", ["000000", "010101", "011110"])
def test_whatever_comes_between_its_reports(cluster, version, between, turns):
    """Bugs 1053, 1642 and 1643. Each digit is a report to that listener. What lies between two goes to the first."""
    number = 0
    with two_listeners(cluster) as (send, sums):
        for n, to in enumerate(turns, 1):
            send(int(to), flows(version, report(60 * n, reason=ENDED if n == 6 else ACTIVE), sequence=number, sent=THEN + 60 * n))
            templates, options = template(version, 300, report(0)), data(256, {(149, 4): 1, (41, 8): 5})
            if between == "templates":
                send(0, message(version, 1, templates, sequence=number + 1, sent=THEN + 60 * n + 30))
            if between == "overtaken_templates":
                send(0, message(version, 1, templates, sequence=max(number - 1, 0), sent=THEN + 60 * n - 1))
            if between == "unread_options":
                send(0, message(version, 1, options, sequence=number + 1, sent=THEN + 60 * n + 30))
            number += {"millions_of_records": 17_000_000, "a_lost_report": 2, "unread_options": 2}.get(between, 2 if version == 9 else 1)
        assert sums(6) == {1: [36_000, 360]}


@pytest.mark.parametrize("version", [9, 10])
def test_flows_of_one_packet_behind_a_balancer(cluster, version):
    """Bug 1541. Each is reported once, at its idle timeout. The two of each port are alike in every field."""
    with two_listeners(cluster) as (send, sums):
        for n in range(80):
            single = report(1, n // 2, IDLE) | {END: THEN * 1000}
            send(n // 3 % 2, flows(version, single, sequence=n, sent=THEN + 15))
        assert sums(80) == {port: [200, 2] for port in range(40)}


@pytest.mark.parametrize("version", [9, 10])
@pytest.mark.parametrize("turns", ["!1111100", "01!0101", "01111?00", "00?0!0"])
def test_a_listener_restarts(cluster, version, turns):
    """Bug 1645. Each digit is a report to that listener. The first listener's peer is stopped at `!`, and killed at `?`."""
    reports, n = sum(map(str.isdigit, turns)), 0
    with two_listeners(cluster) as (send, sums):
        send(0, message(version, 1, template(version, 300, report(0)), sent=THEN))
        for turn in turns:
            if turn.isdigit():
                n += 1
                send(int(turn), flows(version, report(60 * n, reason=ENDED if n == reports else ACTIVE), sequence=n, sent=THEN + 60 * n))
                continue
            sums(n)
            if turn == "!":
                assert terminate(cluster) == 0
            else:
                cluster.kill(PEER)
            cluster.restart(PEER)
        assert sums(reports) == {1: [6000 * reports, 60 * reports]}


@pytest.mark.parametrize("field", [(15, 4), (6, 1), (148, 4), (1000, 4)], ids=["next_hop", "flags", "number", "unknown"])
def test_flows_that_look_alike_and_a_flow_that_changes(cluster, field):
    """Port 1 has two flows that differ only in this field. That of port 2 changes in it."""
    listener = Listener(cluster, "netflow")
    for n, reason in enumerate([ACTIVE, ACTIVE, ENDED], 1):
        records = (report(60 * n, port, reason) | {field: value} for port, value in [(1, 1), (1, 2), (2, n)])
        listener.send(flows(10, *records, sequence=3 * n, sent=THEN + 60 * n))
    assert listener.settled() == {"received": 9, "stored": 9, "deferred": 6}
    assert listener.rows("SELECT sum(bytes) FROM t GROUP BY src_port ORDER BY src_port") == [[36_000], [18_000]]


def test_what_each_report_said_is_stored(cluster):
    listener = Listener(cluster, "netflow", default_sampling={"127.0.0.1": 10})
    listener.send(flows(10, report(60), report(120), report(130, reason=ENDED), report(60, port=2), report(120, port=2)))
    assert listener.settled() == {"received": 5, "stored": 5, "deferred": 4}
    columns = "reported_bytes, reported_packets, reported_as, bytes, sampling, extract(epoch FROM started)::BIGINT"
    assert listener.rows(f"SELECT {columns} FROM t WHERE src_port = 1 GROUP BY 1, 2, 3, 4, 5, 6 ORDER BY 1") == [
        [6000, 60, "total", None, 10, THEN], [12_000, 120, "total", None, 10, THEN], [13_000, 130, "final", 130_000, 10, THEN],
    ]
    assert listener.rows(documented("sum(most)")) == [[250_000]]


def test_totals_that_never_say_that_they_end_are_counted_as_such(cluster):
    listener = Listener(cluster, "netflow")
    listener.send(flows(10, *({field: value for field, value in report(60 * n).items() if field != REASON} for n in (1, 2, 3))))
    assert listener.settled() == {"received": 3, "stored": 3, "no_end": 3}
    assert listener.rows("SELECT sum(bytes) FROM t") == [[None]]
    assert listener.rows(documented("sum(most)")) == [[18_000]]


def test_an_operator_declares_what_each_exporters_counts_are(cluster):
    listener = Listener(cluster, "netflow", allow=["127.0.1.0/24"], counts={"127.0.1.0/30": "deltas", "127.0.1.2": "totals", "127.0.1.3": "standard"})
    for host in 1, 2, 3, 4:
        for field in BYTES, TOTAL:
            records = ({SRC_PORT: field[0], field: 1000 * n, REASON: reason} for n, reason in enumerate([ACTIVE, ACTIVE, ENDED], 1))
            listener.send(flows(10, *records), source=f"127.0.1.{host}")
    sums = listener.answer("SELECT sum(bytes) FROM t GROUP BY exporter, src_port ORDER BY exporter, src_port")
    assert [it for [it] in sums] == [6000, 6000, 3000, 3000, 6000, 3000, 6000, 3000]


def test_version_9_with_uptimes_that_jitter(cluster):
    """The header's time is in whole seconds, so the flow's start and end seem to move."""
    listener, booted_ms = Listener(cluster, "netflow"), (NOW - 1000) * 1000
    for number, (uptime, last, total, reason) in enumerate([(60_100, 60_090, 1_000_000, ACTIVE), (120_800, 60_400, 1_000_040, IDLE)]):
        datagram = flows(9, {(22, 4): 10_000, (21, 4): last, (85, 4): total, REASON: reason}, sequence=number, sent=(booted_ms + uptime) // 1000)
        listener.send(datagram[:4] + struct.pack(">I", uptime) + datagram[8:])
    assert listener.answer("SELECT sum(bytes) FROM t") == [[1_000_040]]


def test_a_last_report_that_the_network_delivers_twice(cluster):
    listener, last = Listener(cluster, "netflow"), message(10, 1, data(300, report(90, reason=ENDED)), sequence=1)
    listener.send(flows(10, report(60)), last, last)
    assert listener.settled() == {"received": 2, "stored": 2, "deferred": 1, "duplicate": 1}
    assert listener.rows("SELECT sum(bytes) FROM t") == [[9000]]


def wrapped(cluster):
    """A flow of 9 GB, whose total has four bytes."""
    listener = Listener(cluster, "netflow")
    reports = ({START: THEN * 1000, END: (THEN + n) * 1000, (85, 4): n * 10**9 % 2**32, REASON: ENDED if n == 9 else ACTIVE} for n in range(1, 10))
    listener.send(flows(10, *reports))
    return listener


def test_the_manuals_query_finds_the_wraps_of_a_total(cluster):
    assert wrapped(cluster).answer(documented("lag(")) == [[9 * 10**9 - 9 * 10**9 % 2**32]]


def test_a_total_that_has_wrapped_counts_whole(cluster):
    assert wrapped(cluster).answer("SELECT sum(bytes) FROM t") == [[9 * 10**9]]
