"""Whole sFlow samples are stored whatever follows them in their datagram. Bug 1821."""
import pytest
from datagrams import ethernet, raw_header, sflow, udp

from listening import Listener


@pytest.mark.parametrize("padding", [b"", bytes(20), b"\xa5" * 7], ids=["control", "zeros", "stale_bytes"])
def test_a_padded_datagram(cluster, padding):
    listener = Listener(cluster, "sflow")
    listener.send(*(sflow(raw_header(ethernet(udp())), sequence=number) + padding for number in (1, 2, 3)))
    assert listener.settled() == {"received": 3, "stored": 3}
    assert listener.rows("SELECT count(*), sum(bytes) FROM t") == [[3, 3 * 1018 * 100]]
