"""Promises 67 and 223: no part of a running total is counted twice, and none is lost while no datagram is."""
import random

import pytest

from known_issues import open_bug
from listeners.datagrams import data, flows, message, template
from listeners.test_totals_at_two_listeners import END, REASON, THEN, TOTAL, report, two_listeners
from listening import PEER, Listener, terminate


def templates(second, version=10, sequence=0):
    return message(version, 1, template(version, 300, report(0)), sequence=sequence, sent=THEN + second)


@pytest.mark.parametrize("version", [9, 10])
@pytest.mark.parametrize("order", [pytest.param([0, 1, 3, 2], id="swapped"), pytest.param([0, 1, 2, 3], id="control")])
def test_a_flows_last_report_overtakes_its_first(cluster, order, version):
    """Bug 1640. The active timeout reports it at 60 s, and a FIN ends it 0.2 s later."""
    last = report(60) | {END: (THEN + 60) * 1000 + 200, TOTAL: 6040, REASON: 3}
    reports = [report(60, port=2), report(60, port=3), report(60), last]
    listener = Listener(cluster, "netflow")
    listener.send(*(flows(version, reports[n], sequence=n, sent=THEN + 60) for n in order))
    assert listener.answer("SELECT sum(bytes) FROM t WHERE src_port = 1") == [[6040]]


@open_bug(1640)
def test_so_does_that_of_a_short_flow_whose_exporters_active_timeout_is_not_known(cluster):
    reports = [report(9, port=2) | {REASON: 3}, report(9, port=3) | {REASON: 3}, report(10), report(11) | {REASON: 3}]
    listener = Listener(cluster, "netflow")
    listener.send(*(flows(10, reports[n], sequence=n, sent=THEN + 11) for n in (0, 1, 3, 2)))
    assert listener.answer("SELECT sum(bytes) FROM t WHERE src_port = 1") == [[1100]]


@pytest.mark.parametrize("share", [pytest.param(0.1, marks=open_bug(1641)), pytest.param(0.5, id="control")])
def test_a_balancer_leaves_the_first_listener_a_small_share(cluster, share):
    """100 flows, each reported every 20 s. After 20 s a second listener gets all but that share."""
    luck = random.Random(1)
    with two_listeners(cluster) as (send, total):
        for n in range(1500):
            second = 20 + n // 5
            send(int(n >= 100 and luck.random() >= share), flows(10, report(second, n % 100), sequence=n, sent=THEN + second))
        assert total(1500) <= sum(100 * (20 + n // 5) for n in range(1400, 1500))


@pytest.mark.parametrize("version", [10, pytest.param(9, id="control")])
def test_one_listener_gets_the_templates_and_the_other_the_records(cluster, version):
    """Bug 1642. A balancer deals both out in turn, every 20 s. Twice there is one more datagram, which shifts the turns."""
    with two_listeners(cluster) as (send, total):
        number = turn = rows = 0
        for second in range(20, 620, 20):
            extra = [[report(second, port=2) | {TOTAL: 0}]] * (second in (100, 580))
            for records in [[], *extra, [report(second)]][::-1 if second == 20 else 1]:
                send(turn % 2, flows(version, *records, sequence=number, sent=THEN + second) if records else templates(second, version, number))
                turn, rows, number = turn + 1, rows + len(records), number + (len(records) if version == 10 else 1)
        assert 0 < total(rows) <= 60_000


def test_templates_show_that_one_datagram_of_records_is_lost(cluster):
    """The gap is under 30 seconds, so it costs no counts, however long the templates are then alone."""
    listener = Listener(cluster, "netflow")
    listener.send(*(flows(10, report(second), sequence=n, sent=THEN + second) for n, second in enumerate([10, 20, 30])),
                  *(templates(second, sequence=4) for second in (50, 70, 90)), flows(10, report(100), sequence=4, sent=THEN + 100))
    assert listener.answer("SELECT sum(bytes) FROM t") == [[10_000]]


@pytest.mark.parametrize("order", [pytest.param([0, 2, 1, 3, 4], id="swapped"), pytest.param([0, 1, 2, 3, 4], id="control")])
def test_records_overtake_repeated_templates(cluster, order):
    """Bug 1643."""
    sent = [templates(0), templates(60)]
    for second, number, count in (60, 0, 5), (120, 5, 4), (180, 9, 4):
        sent.append(flows(10, *(report(second, port) for port in range(count)), sequence=number, sent=THEN + second))
    listener = Listener(cluster, "netflow")
    listener.send(*(sent[n] for n in order))
    assert listener.answer("SELECT sum(bytes) FROM t WHERE src_port < 4") == [[72_000]]


def restart(cluster):
    """The first listener's peer."""
    assert terminate(cluster) == 0
    cluster.restart(PEER)


@open_bug(1645)
@pytest.mark.parametrize("version, messages", [(9, 1), (10, 1), (9, 3)])
def test_a_restart_before_the_first_report_and_a_fail_over(cluster, version, messages):
    """Bug 1645. The first listener hears only templates. The second takes over for ten minutes."""
    with two_listeners(cluster) as (send, total):
        for number in range(messages):
            send(0, templates(0, version, number))
        # Another source's row shows that they have been read.
        send(0, message(version, 2, template(version, 300, report(0)), data(300, report(0)), sent=THEN))
        total(1)
        restart(cluster)
        for n in range(12):
            send(int(n < 10), flows(version, report(60 * n + 60), sequence=n + messages * (version == 9), sent=THEN + 60 * n + 60))
        assert 0 < total(13) <= 72_000


@open_bug(1645)
@pytest.mark.parametrize("version", [9, 10])
def test_a_balancer_and_a_restart_after_number_0(cluster, version):
    """Bug 1645."""
    with two_listeners(cluster) as (send, total):
        for n in range(60):
            send(n % 2, flows(version, report(10 * n + 10), sequence=n, sent=THEN + 10 * n + 10))
            if n == 1:
                total(2)
                restart(cluster)
        assert 0 < total(60) <= 60_000


def test_a_restart_after_ipfix_options_costs_no_report(cluster):
    """Bug 1645. The three options records take three numbers, so nothing is missed."""
    options = {(149, 4): 1, (41, 8): 5}
    with two_listeners(cluster) as (send, total):
        send(0, message(10, 1, template(10, 300, report(0)), template(10, 256, options, 1), data(256, *[options] * 3), sequence=0, sent=THEN))
        # Another source's row shows that they have been read.
        send(0, message(10, 2, template(10, 300, report(0)), data(300, report(0)), sent=THEN))
        total(1)
        restart(cluster)
        for n in range(5):
            send(0, flows(10, report(60 * n + 60), sequence=3 + n, sent=THEN + 60 * n + 60))
        assert total(6) == 30_000


def test_a_lone_listener_ends_its_trial_though_datagrams_of_several_ports_are_swapped(cluster):
    """Bug 1646. Nothing is lost. The exporter was running already, so its first 30 seconds and a report are only baselines."""
    luck, order = random.Random(1), list(range(1000))
    for at in range(50, 1000, 2):
        if luck.random() < 0.2:
            order[at:at + 2] = order[at + 1], order[at]
    with two_listeners(cluster) as (send, total):
        for n in order:
            second = 20 + n // 5
            send(0, flows(9, report(second, n % 100), sequence=500 + n, sent=THEN + second), session=n % 8)
        assert 1_400_000 <= total(1000) <= 1_800_000


@pytest.mark.parametrize("share", [pytest.param(0.5, marks=open_bug(1646)), pytest.param(0, id="control")])
def test_a_balancer_and_an_exporter_with_two_ports(cluster, share):
    """Bug 1646. After 20 s a second listener gets that share."""
    luck, truth = random.Random(1), sum(100 * (20 + n // 5) for n in range(900, 1000))
    with two_listeners(cluster) as (send, total):
        for n in range(1000):
            second, to = 20 + n // 5, int(n >= 100 and luck.random() >= 1 - share)
            send(to, flows(9, report(second, n % 100), sequence=n, sent=THEN + second), session=int(2 * luck.random()))
        assert total(1000) <= truth if share else total(1000) == truth


@open_bug(1646)
def test_a_balancer_and_a_port_for_each_datagram(cluster):
    with two_listeners(cluster) as (send, total):
        for n, to in enumerate([1, 1, 0, 0, 1, 0, 1, 0]):
            send(to, flows(9, report(20 * n + 20) | {REASON: 3 if n == 7 else 2}, sequence=n, sent=THEN + 20 * n + 20), session=n)
        assert total(8) <= 16_000
