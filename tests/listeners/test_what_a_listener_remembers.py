"""Which rate a listener prefers, and which ports it takes for one exporter. Promises 222 and 226."""
from datagrams import FLOW, IN, INTERVAL, flows, options

from listening import Listener, heard


def test_a_records_own_rate_goes_before_the_announced_one(cluster):
    sent = options(10, {IN: 1, INTERVAL: 1000}), flows(10, FLOW), flows(10, FLOW | {INTERVAL: 7}, number=301)
    assert heard(cluster, "netflow", "SELECT sampling, sum(bytes) FROM t GROUP BY 1 ORDER BY 1", *sent) == [[7, 7000], [1000, 1_000_000]]


def test_what_came_from_another_port_is_not_counted_as_missed(cluster):
    listener = Listener(cluster, "netflow")
    with listener.senders(3 * ["127.0.0.1"]) as ports:
        for number in range(4):
            ports[number % 3](flows(10, FLOW, sequence=number))
    assert listener.settled() == {"received": 4, "stored": 4}
