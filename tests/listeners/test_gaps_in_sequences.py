"""What is lost in the network shows as a gap in the exporter's sequence numbers."""
import pytest
from datagrams import FLOW, ethernet, flows, raw_header, sflow, udp, version_5

from listening import Listener


@pytest.mark.parametrize("protocol, datagram, records, missed", [
    pytest.param("netflow", lambda n: version_5(2, sequence=2 * n), 2, {"missed_records": 5000}, id="v5"),
    pytest.param("netflow", lambda n: flows(9, FLOW, FLOW, sequence=n), 2, {"missed_datagrams": 2500}, id="v9"),
    pytest.param("netflow", lambda n: flows(10, FLOW, FLOW, sequence=2 * n), 2, {"missed_records": 5000}, id="ipfix"),
    pytest.param("sflow", lambda n: sflow(raw_header(ethernet(udp())), sequence=n), 1, {"missed_datagrams": 2500}, id="sflow"),
])
def test_a_gap_is_counted_and_a_late_datagram_is_not(cluster, protocol, datagram, records, missed):
    listener, numbers = Listener(cluster, protocol), [70, 72, 71, 73, 2574, 2575]
    listener.send(*map(datagram, numbers))
    assert listener.settled() == dict.fromkeys(["received", "stored"], records * len(numbers)) | missed
