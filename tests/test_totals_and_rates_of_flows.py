"""Flows as real exporters describe them."""
import struct
import time

import pytest

from test_listener_losses import BYTES, INTERFACE, PACKETS, SAMPLING_INTERVAL, SOURCE_PORT, ipfix, options_template, record, settled, template
from test_listeners import Listener

TOTAL_BYTES, TOTAL_PACKETS, SAMPLER, SAMPLER_INTERVAL, START_SECONDS, END_SECONDS = 85, 86, 48, 50, 150, 151
NEXT_HOP, REASON, ACTIVE, ENDED = 15, 136, 2, 3


def under(domain, message):
    return message[:12] + struct.pack(">I", domain) + message[16:]


def test_a_long_flow_that_is_reported_three_times_counts_once(cluster):
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    fields = TOTAL_BYTES, TOTAL_PACKETS, REASON
    reports = [(n * 1000, n * 10, ENDED if n == 3 else ACTIVE) for n in (1, 2, 3)]
    listener.send(*(ipfix(template(256, SOURCE_PORT, START_SECONDS, *fields), record(256, 443, start, *report)) for report in reports))
    assert settled(listener) == {"received": 3, "stored": 3, "deferred": 2}
    assert listener.rows("SELECT sum(bytes), sum(packets) FROM t") == [[3000, 30]]


def test_other_flows_between_the_same_ports_count_in_full(cluster):
    """One starts later, and one ends at the same time, so it differs in a field that is not read."""
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    flows = [(start, start + 60, 1000), (start, start + 60, 2000), (start + 60, start + 120, 4000)]
    listener.send(*(ipfix(template(256, START_SECONDS, END_SECONDS, TOTAL_BYTES, REASON), record(256, *flow, ENDED)) for flow in flows))
    settled(listener)
    assert listener.rows("SELECT sum(bytes) FROM t") == [[7000]]


@pytest.mark.parametrize("names_sampler", [False, True], ids=["no_sampler", "named_sampler"])
def test_a_rate_that_the_exporter_announced_under_another_source_id(cluster, names_sampler):
    listener = Listener(cluster, "netflow")
    rate = under(0, ipfix(options_template(300, SAMPLER, SAMPLER_INTERVAL), record(300, 7, 1000)))
    flows = ipfix(template(256, SAMPLER if names_sampler else SOURCE_PORT, BYTES, PACKETS), record(256, 7, 1000, 10))
    listener.send(rate, flows, rate, flows)
    counts = settled(listener)
    assert listener.rows("SELECT sum(bytes) FROM t") == [[2_000_000]], counts


def test_rates_that_are_announced_for_each_interface(cluster):
    listener, rates = Listener(cluster, "netflow"), (100, 1000)
    listener.send(ipfix(options_template(300, INTERFACE, SAMPLING_INTERVAL), record(300, 1, rates[0], 2, rates[1])),
                  ipfix(template(256, INTERFACE, BYTES, PACKETS), record(256, 1, 1000, 10, 2, 1000, 10)))
    counts = settled(listener)
    assert listener.rows("SELECT sum(bytes) FROM t") == [[1000 * sum(rates)]], counts


def at(seconds, message):
    return message[:4] + struct.pack(">I", seconds) + message[8:]


def test_reports_that_are_idle_close_together_or_swapped(cluster):
    listener, t = Listener(cluster, "netflow"), int(time.time()) - 600
    report = lambda port, end, reason, total: ipfix(template(257, SOURCE_PORT, START_SECONDS, END_SECONDS, REASON, TOTAL_BYTES), record(257, port, t, t + end, reason, total))
    cases = {
        "control": (1040, [report(2, 60, ACTIVE, 1000), report(2, 61, ENDED, 1040)]),
        # A permanent cache exports every entry at each interval, also one that has had no packet since.
        "idle flow reported again": (1000, [at(t + 60 * n, report(3, 30, ENDED if n == 5 else ACTIVE, 1000)) for n in range(1, 6)]),
        "last packet just after a report": (1040, [report(4, 60, ACTIVE, 1000), report(4, 60, ENDED, 1040)]),
        "two reports swapped": (4000, [report(7, 60 * n, ENDED if n == 4 else ACTIVE, 1000 * n) for n in (1, 3, 2, 4)]),
    }
    listener.send(*(message for _, messages in cases.values() for message in messages))
    settled(listener)
    sums = [total for _, total in listener.rows("SELECT src_port, sum(bytes) FROM t GROUP BY 1 ORDER BY 1")]
    assert dict(zip(cases, sums)) == {name: total for name, (total, _) in cases.items()}


def test_a_rate_for_one_interface_under_source_0_is_not_given_to_another_source(cluster):
    listener = Listener(cluster, "netflow")
    listener.send(under(0, ipfix(options_template(300, INTERFACE, SAMPLING_INTERVAL), record(300, 1, 1000))),
                  under(5, ipfix(template(256, INTERFACE, BYTES), record(256, 2, 1000))))
    settled(listener)
    assert listener.rows("SELECT sum(bytes) FROM t") == [[1000]]


def test_a_source_of_its_own_rate_keeps_it(cluster):
    """Source 5 announces 1 in 10 for its sampler, with an interface as the scope; source 0 has a sampler of that number too."""
    listener = Listener(cluster, "netflow")
    listener.send(under(0, ipfix(options_template(300, 48, SAMPLING_INTERVAL), record(300, 1, 1000))),
                  under(5, ipfix(options_template(300, INTERFACE, 48, SAMPLING_INTERVAL), record(300, 9, 1, 10))),
                  under(5, ipfix(template(256, 48, BYTES), record(256, 1, 1000))))
    settled(listener)
    assert listener.rows("SELECT sum(bytes) FROM t") == [[10_000]]


def test_active_timeouts_do_not_hide_other_bytes(cluster):
    listener, t = Listener(cluster, "netflow"), int(time.time()) - 600
    fields = SOURCE_PORT, START_SECONDS, END_SECONDS, NEXT_HOP, REASON, TOTAL_BYTES
    flow = lambda port, end, hop, reason, total: ipfix(template(256, *fields), record(256, port, t, t + end, hop, reason, total))
    cases = {
        "control: two ended flows": (3000, [flow(1, 60, 1, ENDED, 1000), flow(1, 60, 2, ENDED, 2000)]),
        "two flows that are reported together": (3000, [flow(2, 60, hop, reason, 1000 * hop) for reason in (ACTIVE, ENDED) for hop in (1, 2)]),
        "a small flow that ended before a long one's report": (2500, [flow(5, 60, 1, ACTIVE, 2000), flow(5, 10, 2, ENDED, 500), flow(5, 60, 1, ENDED, 2000)]),
        "last report overtakes the one before": (3000, [flow(6, 60, 1, ACTIVE, 1000), flow(6, 121, 1, ENDED, 3000), flow(6, 120, 1, ACTIVE, 2000)]),
    }
    listener.send(*(message for _, messages in cases.values() for message in messages))
    settled(listener)
    sums = [total for _, total in listener.rows("SELECT src_port, sum(bytes) FROM t GROUP BY 1 ORDER BY 1")]
    assert dict(zip(cases, sums)) == {name: total for name, (total, _) in cases.items()}


def test_totals_that_begin_anew_at_each_report_are_declared_as_deltas(cluster):
    listener = Listener(cluster, "netflow", counts={"127.0.0.1": "deltas"})
    listener.send(*(ipfix(template(256, REASON, TOTAL_BYTES), record(256, ACTIVE, 4000 - 1000 * n)) for n in (1, 2, 3)))
    assert listener.answer("SELECT sum(bytes) FROM t") == [[6000]]


def test_the_rate_for_a_flows_interface_wins_over_that_for_another(cluster):
    listener, rate = Listener(cluster, "netflow"), lambda *values: ipfix(options_template(300, INTERFACE, SAMPLING_INTERVAL), record(300, *values))
    listener.send(under(0, rate(2, 100)), under(5, rate(1, 10)), under(5, ipfix(template(256, INTERFACE, BYTES), record(256, 2, 1000))))
    settled(listener)
    assert listener.rows("SELECT sum(bytes) FROM t") == [[100_000]]


def test_a_flow_gets_the_rate_of_the_sampler_that_it_names(cluster):
    listener = Listener(cluster, "netflow")
    listener.send(under(0, ipfix(options_template(300, INTERFACE, SAMPLER, SAMPLING_INTERVAL), record(300, 9, 1, 100))),
                  under(5, ipfix(template(256, SAMPLER, BYTES), record(256, 1, 1000))))
    counts = settled(listener)
    assert listener.rows("SELECT sum(bytes) FROM t") == [[100_000]], counts
