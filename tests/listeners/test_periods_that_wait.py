"""Status shows every period of which a spool has records. Bug 3301."""
import time

import pytest

from cluster import eventually
from listeners.datagrams import FLOW, flows
from listening import PEER, Listener
from trash.trash_helpers import FAKETIME

END_SECONDS = (151, 4)
FAST_CLOCK = ["FAKETIME=+2h", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]


def since(listener):
    return [it["since_seconds"] for it in listener.cluster.status()["listeners"]["behind"] if it["table"] == listener.table]


def test_a_flow_that_is_exported_after_its_end(cluster):
    listener, now = Listener(cluster, "netflow", create=False), int(time.time())
    listener.send(flows(10, FLOW | {END_SECONDS: now - 600}, sent=now))
    assert eventually(lambda: since(listener), "status to show the listener")[0] <= now - 600


@pytest.mark.skipif(not FAKETIME, reason="it needs libfaketime")
def test_a_listener_whose_clock_is_fast(start_cluster):
    cluster = start_cluster()
    cluster.peers[PEER]["argv"][:0] = ["env", f"LD_PRELOAD={FAKETIME[0]}", *FAST_CLOCK]
    listener = Listener(cluster, "syslog_udp", create=False)
    listener.send(b"<13>no time of its own")
    eventually(lambda: any(it < time.time() for it in since(listener)), "status to show the record's true time")
