"""Promises 67 and 223 (bug 1053): no part of a running total is counted twice, wherever its exporter sends."""
import contextlib
import socket
import time

import pytest

from cluster import eventually, own_address
from known_issues import open_bug
from listeners.datagrams import NOW, SRC_PORT, data, flows, message, template
from listening import PEER, PORT, Listener

START, END, TOTAL, REASON, THEN = (152, 8), (153, 8), (85, 8), (136, 1), NOW - 3000


def report(second, port=1):
    """Of a flow that has sent 100 bytes a second since THEN, and goes on."""
    return {SRC_PORT: port, START: THEN * 1000, END: (THEN + second) * 1000, TOTAL: 100 * second, REASON: 2}


@contextlib.contextmanager
def two_listeners(cluster):
    """They fill one table. Gives a function that sends to either, and one that gives the sum of so many rows."""
    first, host = Listener(cluster, "netflow", default_sampling={"127.0.0.1": 1}), own_address()
    settings = {"protocol": "netflow", "listen": f"{host}:{PORT + 1}", "allow": ["127.0.0.1"], "default_sampling": {"127.0.0.1": 1}}
    cluster.reconfigure(PEER - 1, listeners=[settings | {"table": first.table}])
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(10)]

    def send(to, datagram, session=0):
        sockets[session].sendto(datagram, [(first.host, PORT), (host, PORT + 1)][to])
        time.sleep(0.005)

    def total(rows):
        eventually(lambda: first.rows("SELECT count(*) FROM t") == [[rows]], "all rows")
        return first.rows("SELECT sum(bytes) FROM t")[0][0]

    with contextlib.ExitStack() as stack:
        for it in sockets:
            stack.enter_context(it).bind(("127.0.0.1", 0))
        yield send, total


@pytest.mark.parametrize("anew", [pytest.param(True, id="numbers_begin_anew", marks=open_bug(1053)), pytest.param(False, id="control")])
def test_an_exporter_is_given_another_collector(cluster, anew):
    """RFC 7011, 3.1: the sequence counts the records of one transport session, so a new collector hears number 0 first."""
    with two_listeners(cluster) as (send, total):
        for minute in range(10):
            to = minute // 5
            for port in range(20):
                number, second = 20 * (minute % 5 if anew else minute) + port, 60 * (minute + 1)
                send(to, flows(10, report(second, port), sequence=number, sent=THEN + second), session=to)
        assert total(200) <= 20 * 60_000


@pytest.mark.parametrize("version", [9, 10])
@pytest.mark.parametrize("first", [pytest.param(0, id="from_its_start"), pytest.param(10, id="control")])
def test_a_balancer_deals_the_datagrams_out_in_turn(cluster, first, version):
    with two_listeners(cluster) as (send, total):
        for number in range(21 * 10):
            second = 10 * (number // 21 + 1)
            send(number % 2, flows(version, report(second, number % 21), sequence=first + number, sent=THEN + second))
        assert (total(210) or 0) <= 21 * 10_000


@pytest.mark.parametrize("case", ["unread_set", "busy", "control"])
def test_an_exporter_moves_away_and_back(cluster, case):
    """Before it leaves it sends options whose template has not come yet. Or it sends 17 million records while it is away."""
    with two_listeners(cluster) as (send, total):
        number = 0
        for minute in range(1, 41):
            send(int(5 < minute <= 35), flows(10, report(60 * minute), sequence=number, sent=THEN + 60 * minute))
            number += 1
            if (minute, case) == (5, "unread_set"):
                send(0, message(10, 1, data(256, {(149, 4): 1, (41, 8): 5}), sequence=number, sent=THEN + 301))
                number += 1
            if (minute, case) == (35, "busy"):
                number += 17_000_000
        assert total(40) <= 240_000


@pytest.mark.parametrize("order", [pytest.param([1, 3, 0, 2], id="two_gaps"), pytest.param([1, 0, 2, 3], id="control")])
def test_one_listener_gets_every_datagram(cluster, order):
    """Two paths of unequal length take turns. Nothing is lost, so no count may be given up."""
    listener, sent = Listener(cluster, "netflow"), []
    for minute, ports in enumerate([range(20), [*order, *range(4, 20)], range(20)]):
        second = 60 * (minute + 1)
        sent += [flows(10, report(second, port), sequence=20 * minute + port, sent=THEN + second) for port in ports]
    listener.send(*sent)
    assert listener.answer("SELECT sum(bytes) FROM t") == [[20 * 18_000]]


@pytest.mark.parametrize("first", [0, 1])
def test_a_balancer_and_an_ipfix_exporter_that_begins_with_its_templates(cluster, first):
    """Bug 1540. A message of only templates takes no number, so both listeners hear the first."""
    with two_listeners(cluster) as (send, total):
        send(1, message(10, 1, template(10, 300, report(0)), sequence=first, sent=THEN))
        for n in range(21 * 10):
            second = 10 * (n // 21 + 1)
            send(n % 2, flows(10, *(report(second, 5 * (n % 21) + it) for it in range(5)), sequence=first + 5 * n, sent=THEN + second))
        assert 0 < total(1050) <= 105 * 10_000


@pytest.mark.parametrize("turns", ["0000101", "0000001"])
def test_a_balancer_and_flows_that_end(cluster, turns):
    """Bug 1541. The second listener is on trial, and the first has counted what the second has missed."""
    with two_listeners(cluster) as (send, total):
        for n, to in enumerate(turns, 1):
            reports = (report(10 * n, it) | {REASON: 3 if n == 7 else 2} for it in range(5))
            send(int(to), flows(10, *reports, sequence=5 * n - 5, sent=THEN + 10 * n))
        assert 0 < total(35) <= 5 * 7000


@pytest.mark.parametrize("seconds", [pytest.param(4, marks=open_bug(1541)), 30])
def test_a_balancer_and_a_flow_that_begins_and_ends_during_a_trial(cluster, seconds):
    other = {SRC_PORT: 2, START: (THEN - 60) * 1000, TOTAL: 0}
    turns = [(0, -15, other), (0, -10, other), (1, -5, other), (0, 2, {}), (1, 2, other), (0, 3, other), (1, seconds, {REASON: 3})]
    with two_listeners(cluster) as (send, total):
        for number, (to, second, fields) in enumerate(turns):
            if REASON in fields:
                time.sleep(seconds + 2)
            send(to, flows(10, report(second) | fields, sequence=number, sent=THEN + second))
        assert total(len(turns)) <= 100 * seconds


@pytest.mark.parametrize("active_timeout", [pytest.param(2, marks=open_bug(1541)), 20])
def test_a_short_flow_counts_during_a_trial_only_if_it_is_too_young_for_an_earlier_report(cluster, active_timeout):
    """Bug 1541. Another flow shows the second listener the active timeout. It leaves that one's counts to the first."""
    idle = {SRC_PORT: 2, START: (THEN - 60) * 1000, TOTAL: 0}
    another = {SRC_PORT: 3, START: (THEN + 2 - active_timeout) * 1000}
    turns = [(0, -15, idle), (0, -10, idle), (1, -5, idle), (0, 2, {} if active_timeout == 2 else idle), (1, 2, another), (0, 3, idle), (1, 4, {REASON: 3})]
    with two_listeners(cluster) as (send, total):
        for number, (to, second, fields) in enumerate(turns):
            if REASON in fields:
                # A flow is new only to a listener that has been hearing its exporter for longer than it is old.
                total(number)
                time.sleep(6)
            send(to, flows(10, report(second) | fields, sequence=number, sent=THEN + second))
        assert total(len(turns)) == {2: 200, 20: 400}[active_timeout]


def test_flows_of_one_packet_keep_their_counts_behind_a_balancer(cluster):
    """Bug 1541. Each is reported once, at an idle timeout that is longer than the active timeout."""
    with two_listeners(cluster) as (send, total):
        for n in range(200):
            second = 10 + n // 2
            seen = (THEN + second - 15) * 1000
            short = {SRC_PORT: 100 + n, START: seen, END: seen, TOTAL: 100, REASON: 1}
            send(n % 2, flows(9, report(second, n) | {TOTAL: 1} if n < 2 else short, sequence=n, sent=THEN + second))
        # Flows that began before a listener heard the exporter, or before its trial, may be only baselines.
        assert 8400 <= total(200) <= 19_802


@pytest.mark.parametrize("records", [1, 2])
def test_one_of_two_listeners_counts_whatever_the_first_message_holds(cluster, records):
    """Bug 1540. One hears the templates, the other the first so many records, and then they take turns."""
    with two_listeners(cluster) as (send, total):
        send(1, message(10, 1, template(10, 300, report(0)), sent=THEN))
        send(0, flows(10, *(report(5, it) for it in range(records)), sent=THEN + 5))
        for n in range(61):
            send(1 - n % 2, flows(10, *(report(10 * n + 10, it) for it in range(5)), sequence=records + 5 * n, sent=THEN + 10 * n + 10))
        assert 290_000 <= total(305 + records) <= 305_000


@pytest.mark.parametrize("first", [pytest.param(5, id="numbered_after_its_records", marks=open_bug(1540)), pytest.param(0, id="control")])
def test_one_listener_hears_the_templates_and_all_that_follows(cluster, first):
    listener = Listener(cluster, "netflow")
    listener.send(message(10, 1, template(10, 300, report(0)), sent=THEN + 599),
                  *(flows(10, *(report(600 + 10 * n, it) for it in range(5)), sequence=first + 5 * n, sent=THEN + 600 + 10 * n) for n in range(10)))
    assert listener.answer("SELECT sum(bytes) FROM t") == [[345_000]]
