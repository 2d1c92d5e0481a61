"""The less usual ways to give a flow's times and counts, and a message's host."""
import struct

from test_listener_losses import BYTES, PACKETS, SOURCE_PORT, ipfix, record, template
from test_listeners import Listener
from test_totals_and_rates_of_flows import ACTIVE, END_SECONDS, ENDED, REASON, START_SECONDS, TOTAL_BYTES, at

SENT = 1_700_000_000
START_DELTA, END_DELTA, DURATION_MS, DURATION_US = 158, 159, 161, 162
OUT_BYTES, OUT_PACKETS, OUT_TOTAL_BYTES, OUT_TOTAL_PACKETS, INITIATOR_BYTES, INITIATOR_PACKETS = 23, 24, 171, 172, 231, 298
COUNTS = {BYTES: 1000, PACKETS: 3}
TIMES = {START_SECONDS: SENT - 90, END_SECONDS: SENT - 60}


def stored(cluster, *flows):
    """Each is sent from a port of its own."""
    listener = Listener(cluster, "netflow", outgoing_counts={"127.0.0.1": "same"})
    listener.send(*(at(SENT, ipfix(template(256, SOURCE_PORT, *flow), record(256, port, *flow.values()))) for port, flow in enumerate(flows)))
    listener.await_stored(len(flows))
    return listener.rows("SELECT max(extract(epoch FROM ts))::BIGINT, max(duration_ms), sum(bytes), sum(packets) FROM t GROUP BY src_port ORDER BY src_port")


def test_each_way_to_give_the_times_of_a_flow(cluster):
    times = [TIMES, {START_DELTA: 90_000_000, END_DELTA: 60_000_000}, {START_SECONDS: SENT - 90, DURATION_MS: 30_000},
             {START_DELTA: 90_000_000, DURATION_US: 30_000_000}, {END_SECONDS: SENT - 60, DURATION_MS: 30_000}]
    assert stored(cluster, *(COUNTS | each for each in times)) == [[SENT - 60, 30_000, 1000, 3]] * len(times)


def test_a_start_of_zero_does_not_date_a_flow(cluster):
    assert stored(cluster, COUNTS | {START_SECONDS: 0, DURATION_MS: 30_000}) == [[SENT, 30_000, 1000, 3]]


def test_nor_does_an_end_of_zero(cluster):
    times = [{START_SECONDS: SENT - 90}, {START_SECONDS: 0}, {START_SECONDS: SENT - 90, DURATION_MS: 30_000}]
    flows = stored(cluster, *(COUNTS | {END_SECONDS: 0} | each for each in times))
    assert [flow[:2] for flow in flows] == [[SENT, None], [SENT, None], [SENT - 60, 30_000]]


def test_totals_count_once_though_the_duration_does_not_grow(cluster):
    listener = Listener(cluster, "netflow")
    fields = template(256, START_SECONDS, DURATION_MS, TOTAL_BYTES, REASON)
    listener.send(*(at(SENT + 60 * n, ipfix(fields, record(256, SENT, 60_000, 1000 * n, ENDED if n == 3 else ACTIVE))) for n in (1, 2, 3)))
    listener.await_stored(3, deferred=2)
    assert listener.rows("SELECT sum(bytes) FROM t") == [[3000]]


def test_each_way_to_give_the_counts_of_a_flow(cluster):
    counts = [{OUT_BYTES: 1000, OUT_PACKETS: 3}, {OUT_TOTAL_BYTES: 1000, OUT_TOTAL_PACKETS: 3, REASON: ENDED}, {INITIATOR_BYTES: 1000, INITIATOR_PACKETS: 3},
              {OUT_BYTES: 7, OUT_PACKETS: 1} | COUNTS, {OUT_BYTES: 7, TOTAL_BYTES: 1000, PACKETS: 3, REASON: ENDED}]
    assert stored(cluster, *(TIMES | each for each in counts)) == [[SENT - 60, 30_000, 1000, 3]] * len(counts)


def test_no_host_is_made_up(cluster):
    headers = {
        "Oct 11 22:14:15 su:": [None, "su"],
        "Jan 06 2027 08:00:00: %ASA-6-302013:": [None, "%ASA-6-302013"],
        "Jan  6 08:00:00 2027 sw1 %%10IFNET/3/PHY_UPDOWN:": ["sw1", "%%10IFNET/3/PHY_UPDOWN"],
        "Jan  6 08:00:00 2027 su:": ["2027", "su"],
        "Jan  6 08:00:00 2001:db8:: su:": ["2001:db8::", "su"],
        "1 2027-01-06T08:00:00Z 2001:db8:: su - - -": ["2001:db8::", "su"],
        "Jan  6 08:00:00 sw1 su:": ["sw1", "su"],
    }
    listener = Listener(cluster, "syslog_udp")
    listener.send(*(f"<34>{header} ff02:: {n}".encode() for n, header in enumerate(headers)))
    listener.await_stored(len(headers))
    expected = [[f"ff02:: {n}", *names] for n, names in enumerate(headers.values())]
    assert listener.rows("SELECT message, max(host), max(app) FROM t GROUP BY 1 ORDER BY 1") == expected


def test_no_host_is_lost(cluster):
    headers = {
        "Jan  6 08:00:00 10.0.0.1:": ["10.0.0.1", None],
        "Jan  6 08:00:00 fe80::1:": ["fe80::1", None],
        "2027-01-06T08:00:00Z 2001 su": ["2001", "su"],
        "Jan 06 2027 08:00:00 2001 su": ["2001", "su"],
        "Jan  6 08:00:00 2027 fe80::1 su:": ["fe80::1", "su"],
        "Jan  6 08:00:00 2027 2001:db8:: su:": ["2001:db8::", "su"],
        "Jan  6 08:00:00 2027 10.0.0.1:": ["10.0.0.1", None],
    }
    listener = Listener(cluster, "syslog_udp")
    listener.send(*(f"<34>{header} up {n}".encode() for n, header in enumerate(headers)))
    listener.await_stored(len(headers))
    expected = [[f"up {n}", *names] for n, names in enumerate(headers.values())]
    assert listener.rows("SELECT message, max(host), max(app) FROM t GROUP BY 1 ORDER BY 1") == expected


def test_a_text_without_a_tag_is_kept_whole(cluster):
    texts = ['{"user":"bob"}', '{"user": "eve"}', "1,2027/01/06 08:00:00,TRAFFIC", "date=2027-01-06 time=08:00:00", "ids=[1] up"]
    listener = Listener(cluster, "syslog_udp")
    listener.send(*(f"<34>Jan  6 08:00:00 {host}{text}".encode() for text in texts for host in ["fw1 ", ""]))
    listener.await_stored(2 * len(texts))
    expected = [[text, host, None, None] for text in sorted(texts) for host in ["fw1", None]]
    assert listener.rows("SELECT message, host, max(app), max(pid) FROM t GROUP BY 1, 2 ORDER BY 1, 2") == expected


def test_an_odd_host_before_a_plain_tag_is_still_the_host(cluster):
    listener = Listener(cluster, "syslog_udp")
    listener.send(b"<34>Jan  6 08:00:00 fw1,east su: up")
    listener.await_stored(1)
    assert listener.rows("SELECT max(host), max(app), max(message) FROM t") == [["fw1,east", "su", "up"]]


def test_a_time_may_follow_the_priority_after_a_space(cluster):
    listener = Listener(cluster, "syslog_udp")
    listener.send(b"<34> 2026-01-06T08:00:00+02:00 sw1 su: up")
    listener.await_stored(1)
    assert listener.rows("SELECT max(ts), max(message) FROM t") == [["2026-01-06T06:00:00Z", "up"]]


def test_the_ports_that_a_sample_holds_are_read(cluster):
    def ipv4(protocol, fragment):
        return b"\x08\x00" + struct.pack(">BBHHHBBH8x", 0x45, 0, 1500, 1, fragment, 64, protocol, 0)

    def ipv6(fragment):
        return b"\x86\xdd" + struct.pack(">IHBB32xBxHI", 6 << 28, 1400, 44, 64, 17, fragment, 1)

    def datagram(interface, packet):
        header = (bytes(12) + packet + bytes(3))[:(len(packet) + 15) // 4 * 4]
        sample = struct.pack(">14I", 1, 1, 100, 100, 0, interface, 2, 1, 1, 16 + len(header), 1, 1518, 4, len(header)) + header
        return struct.pack(">9I", 5, 1, 1, 0, 1, 1000, 1, 1, len(sample)) + sample

    udp, tcp_without_its_options = struct.pack(">4H", 5555, 443, 1480, 0), struct.pack(">HH8xBB6x", 5555, 443, 8 << 4, 0x10)
    packets = {
        ipv4(6, 0) + tcp_without_its_options: [5555, 443, 0x10],
        ipv4(6, 0) + tcp_without_its_options[:6]: [5555, 443, None],
        ipv4(17, 0x2000) + udp: [5555, 443, None],
        ipv6(1) + udp: [5555, 443, None],
        # Later fragments, and ICMP.
        ipv4(17, 185) + udp: [None] * 3,
        ipv6(185 << 3) + udp: [None] * 3,
        ipv4(1, 0) + udp: [None] * 3,
    }
    listener = Listener(cluster, "sflow")
    listener.send(*(datagram(n, packet) for n, packet in enumerate(packets, 1)))
    listener.await_stored(len(packets))
    assert listener.rows("SELECT max(src_port), max(dst_port), max(tcp_flags) FROM t GROUP BY in_interface ORDER BY in_interface") == list(packets.values())
