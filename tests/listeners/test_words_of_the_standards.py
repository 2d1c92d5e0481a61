"""A flow's fields mean what their standards say, and what cannot be valued is counted as a loss. Bugs 3016, 3025 and 3031."""
import struct

import pytest

from cluster import eventually
from listeners.datagrams import BYTES, DOMAIN, DST, FLOW, NOW, PROTOCOL, SELECTOR, SKIPPED, SRC, SRC_PORT, TAKEN, data, flows, ip, message, template, version_5
from listening import PEER, Listener, heard, terminate

START, TOTAL, REASON, EVENT, INITIATOR = (152, 8), (85, 8), (136, 1), (233, 1), (231, 8)
FIRST, LAST, BOOTED, OBSERVED, FLAGS, SRC6, DST6, SEQUENCE = (22, 4), (21, 4), (160, 8), (323, 8), (6, 2), (27, 16), (28, 16), (301, 4)
IDLE, ACTIVE, CLOSED = 1, 2, 3
FILTER = {SELECTOR: 7, (390, 2): 5}
BY_PORT = "SELECT src_port, sum(bytes) FROM t GROUP BY 1 ORDER BY 1"


def report(total, reason, began=0, port=1, field=TOTAL):
    return {SRC_PORT: port, START: (NOW - 600 + began) * 1000, field: total, REASON: reason}


def send(listener, *records):
    listener.send(*(flows(10, record, sequence=n, number=300 + n) for n, record in enumerate(records)))
    return {name: count for name, count in listener.settled().items() if name not in ("received", "stored", "deferred")}


def test_a_total_with_an_unknown_reason_or_event_is_a_loss(cluster):
    listener = Listener(cluster, "netflow")
    assert send(listener, report(5000, 0x83), report(5000, 0x1F, port=2), {SRC_PORT: 3, INITIATOR: 5000, EVENT: 9}) == {"no_end": 3}
    assert listener.rows("SELECT sum(bytes), sum(reported_bytes) FROM t") == [[None, 15_000]]


def test_a_total_that_goes_on_after_an_idle_timeout_counts_once(cluster):
    """Port 2 has a narrow total, port 3 has two flows, and the reports of port 4 come in the wrong order."""
    listener, pauses = Listener(cluster, "netflow"), [(1000, IDLE), (1400, IDLE), (1500, CLOSED)]
    records = [report(*it) for it in pauses] + [report(*it, port=2, field=(85, 4)) for it in pauses]
    records += [report(1000, IDLE, port=3), report(1400, IDLE, began=60, port=3), report(1400, IDLE, port=4), report(1000, IDLE, port=4)]
    assert send(listener, *records) == {"ended_twice": 1}
    assert listener.rows(BY_PORT) == [[1, 1500], [2, 1500], [3, 2400], [4, 1400]]


def test_a_flow_goes_on_though_its_flags_grow_and_its_replies_do_not(cluster):
    listener = Listener(cluster, "netflow", outgoing_counts={"127.0.0.1": "replies"})
    assert send(listener, *(report(total, IDLE) | {FLAGS: flags, (171, 8): 500} for total, flags in [(1000, 0x02), (1400, 0x12)])) == {}
    assert listener.rows("SELECT sum(bytes) FROM t") == [[1900]]


def test_a_total_that_goes_on_after_an_idle_timeout_and_a_restart_counts_once(cluster):
    listener = Listener(cluster, "netflow")
    send(listener, report(1000, IDLE))
    assert terminate(cluster) == 0
    cluster.restart(PEER)
    send(listener, report(1500, CLOSED))
    eventually(lambda: listener.rows(BY_PORT) == [[1, 1500]], "the first end's count to be taken back")


def test_totals_that_begin_anew_at_each_active_timeout_are_a_loss(cluster):
    assert send(Listener(cluster, "netflow"), report(1000, ACTIVE), report(1000, ACTIVE, began=60), report(1000, IDLE, began=120)) == {"no_end": 2}


def test_a_total_beside_a_delta_of_0_is_a_loss_until_its_exporter_fills_a_delta(cluster):
    records = (report(3000, IDLE, port=port) | {BYTES: delta} for port, delta in enumerate([0, 3000, 0]))
    assert send(Listener(cluster, "netflow"), *records) == {"no_delta": 1}


def test_rates_of_flows_and_of_hashes(cluster):
    """RFC 7014's every hundredth flow and its times, and RFC 5476's range of hashes."""
    rates = [{(396, 1): 1, (397, 2): 99}, {(398, 4): 10, (399, 4): 90}, {(329, 8): 0, (330, 8): 2**64 - 1, (331, 8): 0, (332, 8): 2**62 - 1}]
    options = [{DOMAIN: 1, SELECTOR: selector} | rate for selector, rate in enumerate(rates, 1)]
    announced = message(10, 1, *(it for n, option in enumerate(options, 256) for it in (template(10, n, option, scopes=1), data(n, option))))
    sampled = flows(10, *(FLOW | {SRC_PORT: selector, SELECTOR: selector} for selector in (1, 2, 3)), sequence=3)
    assert heard(cluster, "netflow", BY_PORT, announced, sampled) == [[1, 100_000], [2, 10_000], [3, 4000]]


def test_a_rate_holds_beside_a_sequence_and_unused_fields_of_hashes(cluster):
    options = [{DOMAIN: 1, (304, 2): 1, TAKEN: 1, SKIPPED: 99}, {DOMAIN: 1, (330, 8): 65535, (331, 8): 0, (332, 8): 0}, {SEQUENCE: 1, SELECTOR: 7}]
    announced = message(10, 1, *(it for n, option in enumerate(options, 256) for it in (template(10, n, option, scopes=1), data(n, option))))
    assert heard(cluster, "netflow", "SELECT sum(bytes) FROM t", announced, flows(10, FLOW | {SEQUENCE: 1}, sequence=3)) == [[100_000]]


def test_a_sequence_has_no_rate_while_one_of_its_selectors_is_not_announced(cluster):
    listener = Listener(cluster, "netflow")
    options = [{SELECTOR: 5, TAKEN: 1, SKIPPED: 9}, {SEQUENCE: 1, SELECTOR: 5, (302, 2): 6}]
    announced = message(10, 1, *(it for n, option in enumerate(options, 256) for it in (template(10, n, option, scopes=1), data(n, option))))
    listener.send(announced, flows(10, FLOW | {SEQUENCE: 1}, sequence=2))
    assert listener.settled()["no_rate"] == 1 and listener.rows("SELECT sum(bytes) FROM t") == [[None]]


def test_flows_that_name_their_selection_sequence_also_after_a_restart(cluster):
    """Selector 7 only filters. Sequence 3 samples twice."""
    listener = Listener(cluster, "netflow")
    selectors = [{SELECTOR: selector, TAKEN: 1, SKIPPED: one_in - 1} for selector, one_in in [(5, 10), (6, 1000)]]
    sequences = [{SEQUENCE: n, SELECTOR: first, (302, 2): second} for n, first, second in [(1, 7, 5), (2, 6, 7), (3, 5, 6)]]
    sets = template(10, 257, sequences[0], scopes=1), data(257, *sequences), template(10, 256, selectors[0], scopes=1), data(256, *selectors)
    sets += template(10, 258, FILTER, scopes=1), data(258, FILTER)
    with listener.senders(["127.0.0.1"]) as [send_from_one_port]:
        send_from_one_port(message(10, 1, *sets))
        assert terminate(cluster) == 0
        cluster.restart(PEER)
        send_from_one_port(flows(10, *(FLOW | {SRC_PORT: n, SEQUENCE: n} for n in (1, 2, 3)), sequence=5))
    assert listener.answer(BY_PORT) == [[1, 10_000], [2, 1_000_000], [3, 10_000_000]]


@pytest.mark.parametrize("datagram, before_ms", [
    pytest.param(flows(10, FLOW | {FIRST: 4_000_000, LAST: 4_005_000, BOOTED: 0}), 0, id="boot_of_0"),
    pytest.param(flows(9, FLOW | {FIRST: 0, LAST: 0, OBSERVED: (NOW - 2) * 1000}), 2000, id="uptimes_of_0"),
    pytest.param(version_5()[:12] + struct.pack(">I", 900_000_000) + version_5()[16:], 2100, id="nanoseconds"),
])
def test_the_time_of_a_flow(cluster, datagram, before_ms):
    assert heard(cluster, "netflow", "SELECT (extract(epoch FROM min(ts)) * 1000)::BIGINT FROM t", datagram) == [[NOW * 1000 - before_ms]]


def test_unused_bits_and_addresses_are_no_values(cluster):
    record = {SRC: 0, DST: 0, SRC6: ip("::"), DST6: ip("ff02::1:ff00:7"), BYTES: 72, PROTOCOL: 6, FLAGS: 0x8002}
    assert heard(cluster, "netflow", "SELECT min(src_ip), min(dst_ip), min(tcp_flags) FROM t", flows(10, record)) == [["::", "ff02::1:ff00:7", 2]]
