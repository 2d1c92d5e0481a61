"""A flow's direction, type of service and next hop, and the agent that an sFlow sample is from."""
import pytest
from datagrams import FLOW, IN, ethernet, flows, ip, raw_header, sflow, tagged, udp, words

from listening import heard

DIRECTION, TOS, DSCP, HOP, HOP6 = (61, 1), (5, 1), (195, 1), (15, 4), (62, 16)
SQL = "SELECT max(direction), max(tos), max(next_hop) FROM t GROUP BY in_interface ORDER BY in_interface"


@pytest.mark.parametrize("version", [9, 10])
def test_netflow_and_ipfix(cluster, version):
    given = [{DIRECTION: 0, TOS: 0xB9, HOP: ip("10.0.0.1")}, {DIRECTION: 1, DSCP: 46, HOP6: ip("2001:db8::1")}, {DIRECTION: 255, HOP: bytes(4)}]
    rows = heard(cluster, "netflow", SQL, *(flows(version, FLOW | {IN: n} | fields) for n, fields in enumerate(given, 1)))
    assert rows == [["ingress", 0xB9, "10.0.0.1"], ["egress", 0xB8, "2001:db8::1"], [None, None, None]]


def test_sflow(cluster):
    marked, router = raw_header(ethernet(b"\x45\xb8" + udp()[2:])), tagged(1002, words(1) + ip("10.0.0.1") + words(24, 24))

    def taken_at(source, into):
        return sflow(marked, router, interfaces=(into, 9), sequence=into).replace(words(1, into, 100), words(1, source, 100))

    rows = heard(cluster, "sflow", SQL, taken_at(2, into=2), taken_at(9, into=3), taken_at(0, into=4))
    assert rows == [[direction, 0xB8, "10.0.0.1"] for direction in ("ingress", "egress", None)]


def test_switches_behind_a_relay_stay_apart(cluster):
    sample = sflow(raw_header(ethernet(udp())))
    agents = [words(1) + ip("10.1.0.1"), words(2) + ip("2001:db8::7"), words(1, 0), words(1) + ip("127.0.0.9")]
    rows = heard(cluster, "sflow", "SELECT exporter, count(*) FROM t GROUP BY 1 ORDER BY 1", *(sample[:4] + it + sample[12:] for it in agents))
    assert rows == [["10.1.0.1", 1], ["127.0.0.1", 2], ["2001:db8::7", 1]]
