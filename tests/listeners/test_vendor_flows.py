"""NetFlow, IPFIX and sFlow, laid out as real routers lay them out."""
import struct
import time

import pytest
from datagrams import (
    DOMAIN,
    DST,
    FLOW,
    FRAME,
    FRAME_SIZE,
    IN,
    INTERVAL,
    NOW,
    OUT,
    SAMPLER,
    SAMPLER_INTERVAL,
    SELECTOR,
    SKIPPED,
    SRC,
    SYSTEM_SCOPE,
    TAKEN,
    TEMPLATE,
    data,
    ethernet,
    flows,
    gateway,
    message,
    options,
    raw_header,
    sflow,
    template,
    udp,
    words,
)

from listening import Listener, dropped, heard

SUMS = "SELECT sum(bytes), sum(packets) FROM t"
ENDS = "SELECT max(src_ip), max(dst_ip), max(protocol), max(dst_port) FROM t"


@pytest.mark.parametrize("rates_under", [pytest.param(512, id="control"), pytest.param(6, id="another_source_id")])
def test_the_table_of_samplers_has_a_source_id_of_its_own(cluster, rates_under):
    rate = options(9, {SYSTEM_SCOPE: 1, SAMPLER: 3, SAMPLER_INTERVAL: 100}, source_id=rates_under)
    assert heard(cluster, "netflow", SUMS, rate, flows(9, FLOW | {SAMPLER: 3}, source_id=512)) == [[100_000, 200]]


def test_one_table_of_samplers_serves_several_source_ids(cluster):
    rate = options(9, {SYSTEM_SCOPE: 1, SAMPLER: 3, SAMPLER_INTERVAL: 100}, source_id=6)
    assert heard(cluster, "netflow", SUMS, rate, *(flows(9, FLOW | {SAMPLER: 3}, source_id=it) for it in (256, 512))) == [[200_000, 400]]


def test_a_sampled_frame_in_ipfix_is_counted(cluster):
    rate = options(10, {SELECTOR: 1, TAKEN: 1, SKIPPED: 99})
    sums = heard(cluster, "netflow", SUMS, rate, flows(10, {IN: 5, OUT: 6, FRAME_SIZE: 1014, FRAME: ethernet(udp())}))
    assert sums in ([[101_400, 100]], [[100_000, 100]]), "whole frames or IP packets"


def test_a_sampled_frame_in_ipfix_has_addresses(cluster):
    sample = flows(10, {IN: 5, OUT: 6, FRAME_SIZE: 1014, FRAME: ethernet(udp())})
    assert heard(cluster, "netflow", ENDS, sample) == [["192.0.2.1", "198.51.100.2", 17, 53]]


@pytest.mark.parametrize("also", [pytest.param({}, id="control"), pytest.param({TAKEN: 500}, id="beside_an_interval")])
def test_a_rate_as_size_and_population(cluster, also):
    algorithm, size, population = (304, 2), (309, 4), (310, 4)
    rate = options(10, {SELECTOR: 1} | also | {algorithm: 3, size: 1, population: 500})
    assert heard(cluster, "netflow", SUMS, rate, flows(10, FLOW | {SELECTOR: 1})) == [[500_000, 1000]]


def test_each_template_has_its_own_rate(cluster):
    rates = [{DOMAIN: 1, TEMPLATE: number, TAKEN: 1, SKIPPED: skipped} for number, skipped in [(300, 999), (301, 9)]]
    sent = options(10, *rates, scopes=2), flows(10, FLOW | {IN: 1}, number=300), flows(10, FLOW | {IN: 2}, number=301)
    assert heard(cluster, "netflow", "SELECT sum(bytes) FROM t GROUP BY in_interface ORDER BY in_interface", *sent) == [[1_000_000], [10_000]]


@pytest.mark.parametrize("port", [pytest.param(0, id="control"), pytest.param(1, id="another_port")])
def test_a_rate_stays_with_its_source_port(cluster, port):
    listener = Listener(cluster, "netflow", default_sampling={})
    with listener.senders(["127.0.0.1"] * 2) as send:
        send[0](options(9, {SYSTEM_SCOPE: 0, INTERVAL: 100}))
        send[port](flows(9, FLOW))
    assert listener.answer(SUMS) == [[None, None] if port else [100_000, 200]]


def test_a_rate_with_its_bytes_swapped_is_read_or_dropped(cluster):
    listener = Listener(cluster, "netflow", default_sampling={})
    listener.send(flows(9, FLOW | {INTERVAL: (100).to_bytes(4, "little")}))
    assert (dropped(listener.settled()), listener.rows(SUMS)) in [(0, [[100_000, 200]]), (1, [[None, None]])]


def test_what_a_firewall_saw_the_responder_send_is_counted(cluster):
    initiator_bytes, responder_bytes = (231, 4), (232, 4)
    download = {SRC: FLOW[SRC], DST: FLOW[DST], initiator_bytes: 400, responder_bytes: 90_000}
    assert heard(cluster, "netflow", "SELECT sum(bytes) FROM t", flows(9, download)) == [[90_400]]


@pytest.mark.parametrize("routers", [pytest.param(85, id="control"), 86])
def test_routers_with_three_source_ids_each(cluster, routers):
    listener = Listener(cluster, "netflow", allow=["127.0.1.0/24"])
    with listener.senders([f"127.0.1.{n + 1}" for n in range(routers)]) as everyone:
        for content in template(9, 300, FLOW), data(300, FLOW):
            for send in everyone:
                for source_id in 256, 512, 768:
                    send(message(9, source_id, content))
                time.sleep(0.005)
    assert listener.answer("SELECT count(*) FROM t") == [[3 * routers]]


@pytest.mark.parametrize("labels", [pytest.param((), id="control"), pytest.param([3000], id="mpls")])
def test_sflow_has_the_addresses_of_a_labelled_packet(cluster, labels):
    assert heard(cluster, "sflow", ENDS, sflow(raw_header(ethernet(udp(), labels=labels)))) == [["192.0.2.1", "198.51.100.2", 17, 53]]


@pytest.mark.parametrize("path", [pytest.param([64510, 64500], id="control"), pytest.param((), id="empty_path")])
def test_sflow_has_the_as_of_a_destination_at_home(cluster, path):
    sample = sflow(raw_header(ethernet(udp())), gateway(64500, 64501, path))
    assert heard(cluster, "sflow", "SELECT max(src_asn), max(dst_asn) FROM t", sample) == [[64501, 64500]]


@pytest.mark.parametrize("index", [pytest.param(1_000_000_000, id="control"), 1_200_000_000])
def test_an_expanded_sample_has_32_bits_for_an_interface(cluster, index):
    sample = sflow(raw_header(ethernet(udp())), interfaces=(7, index), expanded=True)
    assert heard(cluster, "sflow", "SELECT max(in_interface), max(out_interface) FROM t", sample) == [[7, index]]


def test_physical_interfaces_serve_if_there_are_no_others(cluster):
    flow = flows(10, FLOW | {(252, 4): 11, (253, 4): 12})
    assert heard(cluster, "netflow", "SELECT max(in_interface), max(out_interface) FROM t", flow) == [[11, 12]]


@pytest.mark.parametrize("version", [pytest.param(9, id="control"), pytest.param(10, id="ipfix")])
def test_two_uptimes_give_a_duration(cluster, version):
    flow = flows(version, FLOW | {(22, 4): 4_990_000, (21, 4): 4_997_500})
    assert heard(cluster, "netflow", "SELECT max(duration_ms) FROM t", flow) == [[7500]]


def test_each_direction_of_a_connection_is_a_row_at_the_time_of_its_event(cluster):
    ends = {SRC: FLOW[SRC], DST: FLOW[DST], (7, 2): 5000, (11, 2): 443, IN: 1, OUT: 2, (152, 8): (NOW - 90) * 1000, (323, 8): (NOW - 60) * 1000}
    sql = "SELECT src_ip, src_port, in_interface, sum(bytes), max(extract(epoch FROM ts))::BIGINT, max(duration_ms) FROM t GROUP BY 1, 2, 3 ORDER BY 1"
    assert heard(cluster, "netflow", sql, flows(9, ends | {(231, 4): 400, (232, 4): 90_000})) == [
        ["192.0.2.1", 5000, 1, 400, NOW - 60, 30_000],
        ["198.51.100.2", 443, 2, 90_000, NOW - 60, 30_000],
    ]


def test_the_reverse_half_of_an_ipfix_flow_is_counted(cluster):
    both_ways = 2, struct.pack(">6HI", 300, 2, 1, 4, 0x8001, 4, 29305)
    assert heard(cluster, "netflow", "SELECT count(*), sum(bytes) FROM t", message(10, 1, both_ways, (300, words(400, 90_000, 60, 0)))) == [[3, 90_460]]


def test_a_pseudowires_frame_is_not_taken_for_an_ip_packet(cluster):
    inner = bytes.fromhex("450000000001") + ethernet(udp())[6:]
    assert heard(cluster, "sflow", "SELECT count(src_ip), sum(bytes) FROM t", sflow(raw_header(ethernet(inner, 7, [3000, 16])))) == [[0, 101_800]]


def test_a_sampled_frame_without_a_rate_is_not_counted_as_one_packet(cluster):
    listener = Listener(cluster, "netflow", default_sampling={})
    listener.send(flows(10, {IN: 5, OUT: 6, FRAME_SIZE: 1014, FRAME: ethernet(udp())}))
    assert (listener.settled(), listener.rows(SUMS)) == ({"received": 1, "stored": 1, "no_rate": 1}, [[None, None]])
