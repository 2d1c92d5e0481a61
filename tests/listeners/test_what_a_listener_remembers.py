"""How many flows a listener remembers, and which rate it prefers. Promises 222 and 223."""
import time

from datagrams import FLOW, IN, INTERVAL, SRC, flows, options

from cluster import eventually
from listening import Listener, heard

TOTAL_BYTES, START_SECONDS = (85, 8), (150, 4)


def test_a_records_own_rate_goes_before_the_announced_one(cluster):
    sent = options(10, {IN: 1, INTERVAL: 1000}), flows(10, FLOW), flows(10, FLOW | {INTERVAL: 7}, number=301)
    assert heard(cluster, "netflow", "SELECT sampling, sum(bytes) FROM t GROUP BY 1 ORDER BY 1", *sent) == [[7, 7000], [1000, 1_000_000]]


def test_the_totals_of_110_000_flows(cluster):
    listener, now, count = Listener(cluster, "netflow"), int(time.time()), 110_000
    for report in range(2):
        for first in range(0, count, 2500):
            records = ({SRC: 1 + source, START_SECONDS: now - 180, TOTAL_BYTES: 1000 + report} for source in range(first, first + 2500))
            listener.send(flows(10, *records, sequence=report * count + first, sent=now + report))
            eventually(lambda earlier=report * count + first: listener.counts().get("received", 0) > earlier, "it to be read")
            eventually(lambda earlier=report * count + first: listener.counts().get("stored", 0) >= earlier - 2500, "room in the queue")
    assert listener.settled() == {"received": 2 * count, "stored": 2 * count}
    assert listener.rows("SELECT bytes, count(*) FROM t GROUP BY 1 ORDER BY 1") == [[1, count], [1000, count]]


def test_what_came_from_another_port_is_not_counted_as_missed(cluster):
    listener = Listener(cluster, "netflow")
    with listener.senders(3 * ["127.0.0.1"]) as ports:
        for number in range(4):
            ports[number % 3](flows(10, FLOW, sequence=number))
    assert listener.settled() == {"received": 4, "stored": 4}
