"""Flows as real exporters describe them."""
import struct
import time

import pytest

from known_issues import open_bug
from test_listener_losses import BYTES, INTERFACE, PACKETS, SAMPLING_INTERVAL, SOURCE_PORT, ipfix, options_template, record, settled, template
from test_listeners import Listener

TOTAL_BYTES, TOTAL_PACKETS, SAMPLER, SAMPLER_INTERVAL, START_SECONDS, END_SECONDS = 85, 86, 48, 50, 150, 151


def under(domain, message):
    return message[:12] + struct.pack(">I", domain) + message[16:]


def test_a_long_flow_that_is_reported_three_times_counts_once(cluster):
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    fields = TOTAL_BYTES, TOTAL_PACKETS
    reports = [(n * 1000, n * 10) for n in (1, 2, 3)]
    listener.send(*(ipfix(template(256, SOURCE_PORT, START_SECONDS, *fields), record(256, 443, start, *report)) for report in reports))
    assert settled(listener) == {"received": 3, "stored": 3}
    assert listener.rows("SELECT sum(bytes), sum(packets) FROM t") == [[3000, 30]]


def test_other_flows_between_the_same_ports_count_in_full(cluster):
    """One starts later, and one ends at the same time, so it differs in a field that is not read."""
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    flows = [(start, start + 60, 1000), (start, start + 60, 2000), (start + 60, start + 120, 4000)]
    listener.send(*(ipfix(template(256, START_SECONDS, END_SECONDS, TOTAL_BYTES), record(256, *flow)) for flow in flows))
    settled(listener)
    assert listener.rows("SELECT sum(bytes) FROM t") == [[7000]]


@open_bug(269)
def test_a_long_flow_counts_once_among_very_many(cluster):
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    send = lambda *values: listener.send(ipfix(template(256, SOURCE_PORT, START_SECONDS, TOTAL_BYTES), record(256, *values)))
    send(443, start, 1000)
    for first in range(1000, 31_000, 3000):
        send(*(value for port in range(first, first + 3000) for value in (port, start, 0)))
        settled(listener)
    send(443, start, 2000)
    settled(listener)
    assert listener.rows("SELECT sum(bytes) FROM t") == [[2000]]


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
