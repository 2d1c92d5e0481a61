"""Every datagram arrives, at one listener, so no count may be given up. And one message is one row."""
import socket
import time

import pytest

from cluster import eventually
from listeners.datagrams import NOW, SRC_PORT, flows
from listening import PORT, Listener, heard

START, END, TOTAL, REASON, THEN = (152, 8), (153, 8), (85, 8), (136, 1), NOW - 900


@pytest.mark.parametrize("kind", ["long_flows", "short_flows"])
@pytest.mark.parametrize("order", [pytest.param([1, 0], id="swapped"), pytest.param([0, 1], id="control")])
def test_the_first_two_datagrams_of_one_minutes_burst(cluster, order, kind):
    def report(minute, place):
        sent = THEN + 60 * (minute + 1)
        start, total = (THEN, 1000 * (minute + 1)) if kind == "long_flows" else (sent - 20, 1000)
        record = {SRC_PORT: place, START: start * 1000, END: (sent - 5) * 1000, TOTAL: total, REASON: 2 if (kind, minute) == ("long_flows", 0) else 3}
        return flows(10, record, sequence=20 * minute + place, sent=sent)

    sent = [report(0, place) for place in range(20)] + [report(1, place) for place in [*order, *range(2, 20)]]
    assert heard(cluster, "netflow", "SELECT sum(bytes) FROM t", *sent) == [[40_000]]


@pytest.mark.parametrize("priority", [pytest.param(b"", id="no_priority"), pytest.param(b"<11>", id="control")])
def test_messages_that_end_with_nuls(cluster, priority):
    listener = Listener(cluster, "syslog_tcp")
    with socket.create_connection((listener.host, PORT)) as link:
        for text in (b"started", b"two\nlines", b"done"):
            link.sendall(priority + text + b"\0")
            time.sleep(0.1)
    eventually(lambda: listener.rows("SELECT count(*) FROM t WHERE message = 'done'") == [[1]], "the last message")
    assert listener.rows("SELECT count(*) FROM t") == [[3]]
