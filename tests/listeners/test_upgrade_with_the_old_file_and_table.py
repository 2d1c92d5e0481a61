"""An operator replaces the binaries of version 3, and changes neither the listener's entry nor its table."""
import json
import socket
import time

import pytest

from cluster import Cluster, eventually
from listeners.datagrams import FLOW, INTERVAL, SRC_PORT, flows
from listeners.test_totals_across_an_upgrade import EVENT, REASON, SENT, START, TOTAL
from listening import PEER, PORT, UNSAMPLED, Listener, await_empty_spool
from versions.upgrading import NEWEST, OLD_BINARY

pytestmark = pytest.mark.skipif(not OLD_BINARY, reason="SHARDCOUNT_VERSION_3 must name the binary of 80fad5c5")


def switch(cluster, program, *peers):
    cluster.kill(*peers)
    for peer in peers:
        cluster.peers[peer]["argv"][0] = str(program)
    cluster.restart(*peers)


def step(cluster, name, version):
    eventually(lambda: cluster.request(f"/v1/upgrade/{name}", json.dumps({"version": version}), peer=0), name)


@pytest.fixture(scope="module")
def upgraded(binary, tmp_path_factory):
    """A flow without a rate ends at each stage, and a total while an old binary still leads. Each is sent from its own port."""
    with Cluster(OLD_BINARY, tmp_path_factory.mktemp("upgraded") / "cluster") as cluster:
        listener = Listener(cluster, "netflow", default_sampling={})
        listener.send(flows(10, FLOW | {SRC_PORT: 1}))
        listener.await_stored(1)
        switch(cluster, binary, PEER)
        assert eventually(cluster.status, "status")["catalog"]["leader"] != f"p{PEER}"
        listener.send(flows(10, FLOW | {SRC_PORT: 2}), flows(10, {SRC_PORT: 9, TOTAL: 7777, REASON: 3, INTERVAL: 1}))
        listener.settled()
        switch(cluster, binary, *range(PEER))
        listener.send(flows(10, FLOW | {SRC_PORT: 3}))
        assert listener.settled()["stored"] == 3
        yield listener


def test_no_delta_is_lost(upgraded):
    rows = upgraded.rows("SELECT src_port, sampling, bytes, packets, reported_bytes FROM t WHERE src_port < 9 GROUP BY 1, 2, 3, 4, 5 ORDER BY 1")
    assert rows == [[1, 1, 1000, 2, None], [2, 0, 1000, 2, None], [3, 0, None, None, 1000]]


def test_no_total_is_lost(upgraded):
    """Bug 1707."""
    sql = f"SELECT src_port, reported_as, reported_bytes, count(*) FROM {upgraded.table}_reported GROUP BY 1, 2, 3"
    await_empty_spool(upgraded.cluster)
    assert upgraded.cluster.rows(sql) == [[9, "final", 7777, 1]]
    assert upgraded.rows("SELECT count(*), count(bytes), count(reported_bytes) FROM t WHERE src_port = 9") == [[1, 0, 0]]


def test_a_listener_that_has_missed_a_revert_counts_nothing_again(start_cluster, binary):
    """Bug 1706. Version 3 counts a firewall's update, and the teardown comes to a listener that was away meanwhile."""
    cluster = start_cluster(peers=15, binary=OLD_BINARY)
    listener = Listener(cluster, "netflow")
    second = {"protocol": "netflow", "listen": f"{listener.host}:{PORT + 1}", "allow": ["127.0.0.1"], "default_sampling": UNSAMPLED, "table": listener.table}
    cluster.reconfigure(0, listeners=[second])
    switch(cluster, binary, *range(15))
    step(cluster, "activate", NEWEST)
    time.sleep(5)
    cluster.kill(PEER)
    step(cluster, "revert", 3)
    switch(cluster, OLD_BINARY, 0)
    flow = {SRC_PORT: 1, START: int(time.time() * 1000)}
    with socket.socket(type=socket.SOCK_DGRAM) as exporter:
        exporter.sendto(flows(10, flow | {SENT: 1000, EVENT: 5}, sent=int(time.time())), (listener.host, PORT + 1))
    eventually(lambda: listener.rows("SELECT sum(bytes) FROM t") == [[1000]], "version 3 to count the flow so far")
    switch(cluster, binary, 0)
    step(cluster, "activate", NEWEST)
    time.sleep(4)
    later = {SRC_PORT: 2, START: int(time.time() * 1000)}
    cluster.restart(PEER)
    listener.send(flows(10, *(it | {SENT: 3000, EVENT: 2} for it in (flow, later)), sent=int(time.time())))
    assert listener.answer("SELECT src_port, sum(bytes) FROM t GROUP BY 1 ORDER BY 1") == [[1, 1000], [2, 3000]]
