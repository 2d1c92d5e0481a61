"""A datagram that the network delivers twice is stored once. Equal flows of an exporter that numbers nothing are all stored."""
import pytest
from datagrams import FLOW, data, ethernet, flows, ip, message, raw_header, sflow, template, udp, version_5

from listening import PEER, Listener, terminate


@pytest.mark.parametrize("protocol, datagram", [
    pytest.param("netflow", lambda n: version_5(sequence=n), id="v5"),
    pytest.param("netflow", lambda n: flows(9, FLOW, sequence=n), id="v9"),
    pytest.param("netflow", lambda n: flows(10, FLOW, sequence=n), id="ipfix"),
    pytest.param("sflow", lambda n: sflow(raw_header(ethernet(udp())), sequence=n), id="sflow"),
])
def test_only_an_exporter_that_counts_has_duplicates(cluster, protocol, datagram):
    listener = Listener(cluster, protocol, allow=["127.0.0.0/24"])
    for host, numbers in enumerate([[70, 70, 71, 72, 71, 70, 73, 73], [70, 71], [0, 0, 0]], 1):
        of_its_own_agent = (datagram(n).replace(ip("203.0.113.9"), ip(f"203.0.113.{host}")) for n in numbers)
        listener.send(*of_its_own_agent, source=f"127.0.0.{host}")
    assert listener.settled() == {"received": 9, "stored": 9, "duplicate": 4}
    assert listener.rows("SELECT count(*) FROM t GROUP BY exporter ORDER BY exporter") == [[4], [2], [3]]


def test_an_exporter_that_stays_at_a_high_number_keeps_its_equal_flows(cluster):
    listener = Listener(cluster, "netflow")
    listener.send(flows(10, FLOW, FLOW, sequence=70), *3 * [flows(10, FLOW, sequence=70)])
    assert listener.settled() == {"received": 5, "stored": 5}


def test_a_copy_is_stored_if_the_first_came_before_its_template(cluster):
    listener, flow = Listener(cluster, "netflow"), message(10, 1, data(300, FLOW), sequence=70)
    listener.send(flow, message(10, 1, template(10, 300, FLOW), sequence=70), flow, flow)
    assert listener.settled() == {"received": 1, "stored": 1, "no_template": 1, "duplicate": 1}


def test_a_copy_of_an_exporters_first_datagram_is_stored_once(cluster):
    listener = Listener(cluster, "netflow")
    listener.send(*(flows(9, FLOW, sequence=number) for number in (1, 1, 2, 3)))
    assert listener.answer("SELECT count(*) FROM t") == [[3]]


@pytest.mark.parametrize("crashes", [False, True])
def test_a_copy_that_arrives_after_a_restart_is_stored_once(cluster, crashes):
    listener = Listener(cluster, "netflow")
    with listener.senders(["127.0.0.1"]) as [send]:
        send(flows(9, FLOW, sequence=70))
        listener.settled()
        if crashes:
            cluster.kill(PEER)
        else:
            assert terminate(cluster) == 0
        cluster.restart(PEER)
        send(flows(9, FLOW, sequence=70))
    assert listener.answer("SELECT count(*) FROM t") == [[1]]
