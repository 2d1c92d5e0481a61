"""A listener's next run tells how many records its peer's crash took from the queue."""
import re
import time

import pytest

from cluster import eventually
from listening import PEER, Listener, terminate


def left_uncommitted(cluster):
    return re.findall(r"^shardcount_listener_left_uncommitted\{.*\} (\d+)", cluster.request("/metrics", peer=PEER), re.MULTILINE)


@pytest.mark.parametrize("has_table, lost", [(False, "30"), (True, "0")], ids=["queued", "control_committed"])
def test_records_that_a_crash_takes_from_the_queue_are_counted(cluster, has_table, lost):
    listener = Listener(cluster, "syslog_udp", create=has_table)
    listener.send(*30 * [b"<13>Jan  6 08:00:00 sw1 app: text"])
    eventually(lambda: listener.counts().get("stored" if has_table else "received") == 30, "all messages")
    time.sleep(3)
    cluster.kill(PEER)
    cluster.restart(PEER)
    assert left_uncommitted(cluster) == [lost]
    assert terminate(cluster) == 0
    cluster.restart(PEER)
    assert left_uncommitted(cluster) == ["0"]
