"""A listener's templates and rates outlast a restart, unless its `listen` or its `table` is changed."""
import pytest

from listeners.datagrams import FLOW, INTERVAL, SYSTEM_SCOPE, data, flows, message, options
from listening import PEER, Listener, terminate


@pytest.mark.parametrize("order", [pytest.param(1, id="in_front"), pytest.param(-1, id="control_behind")])
def test_a_syslog_listener_is_added(cluster, order):
    listener = Listener(cluster, "netflow", default_sampling={})
    both = [{"protocol": "syslog_udp", "listen": f"{listener.host}:7777", "allow": ["127.0.0.1"]},
            {"protocol": "netflow", "listen": listener.address, "allow": ["127.0.0.1"], "table": listener.table}]
    with listener.senders(["127.0.0.1"]) as [send]:
        send(options(9, {SYSTEM_SCOPE: 1, INTERVAL: 10}))
        send(flows(9, FLOW, sequence=1))
        listener.settled()
        assert terminate(cluster) == 0
        cluster.restart(PEER)
        cluster.reconfigure(PEER, listeners=both[::order])
        for sequence in 2, 3:
            send(message(9, 1, data(300, FLOW), sequence=sequence))
    assert listener.answer("SELECT count(*), sum(bytes) FROM t") == [[3, 30_000]]
