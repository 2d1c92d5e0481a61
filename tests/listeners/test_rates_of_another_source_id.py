"""Bug 1708. A rate from before an exporter's restart is not used, whichever source id announced it and whenever the listener restarts."""
import pytest

from listeners.datagrams import FLOW, INTERVAL, SRC_PORT, SYSTEM_SCOPE, data, flows, message, template
from listening import PEER, Listener, terminate


@pytest.mark.parametrize("version", [9, 10])
@pytest.mark.parametrize("turns", ["ef", "lef", "efl", "l"])
def test_the_exporter_and_the_listener_restart(cluster, version, turns):
    """The exporter restarts at `e` and sends a flow at `f`. The listener restarts at `l`."""
    listener, number = Listener(cluster, "netflow", default_sampling={}), 9000

    def announce(rate):
        record = {SYSTEM_SCOPE if version == 9 else (144, 4): 0, INTERVAL: rate}
        send(message(version, 0, template(version, 256, record, 1), data(256, record), sequence=number))

    def flow(port):
        nonlocal number
        number += 1
        send(flows(version, FLOW | {SRC_PORT: port}, source_id=1, sequence=number))

    with listener.senders(["127.0.0.1"]) as [send]:
        announce(10)
        flow(1)
        for turn in turns:
            if turn == "e":
                number = 0
            elif turn == "f":
                flow(2)
            else:
                listener.settled()
                assert terminate(cluster) == 0
                cluster.restart(PEER)
        flow(2)
        announce(1000)
        flow(3)
    rates = listener.answer("SELECT src_port, sampling FROM t GROUP BY 1, 2 ORDER BY 1, 2")
    assert rates == [[1, 10], [2, 0 if "e" in turns else 10], [3, 1000]]
