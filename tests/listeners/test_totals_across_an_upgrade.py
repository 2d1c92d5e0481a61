"""Promise 223: what listeners of version 3 have counted is not counted again, while peers are upgraded one by one or go back."""
import itertools
import json
import socket
import time
from pathlib import Path

import pytest

from cluster import eventually
from listeners.datagrams import SRC_PORT, flows
from listeners.test_spool import OTHERS, await_written, restart_alone
from listening import PEER, PORT, UNSAMPLED, Listener, documented
from versions.upgrading import NEWEST, OLD_BINARY

START, TOTAL, REASON, EVENT, SENT = (152, 8), (85, 8), (136, 1), (233, 1), (231, 4)


@pytest.mark.skipif(not OLD_BINARY, reason="SHARDCOUNT_VERSION_3 must name the binary of 80fad5c5")
def test_flows_that_run_across_it(start_cluster, binary):
    cluster = start_cluster(binary=OLD_BINARY)
    listener, starts, sent = Listener(cluster, "netflow"), {}, []
    other = {"protocol": "netflow", "listen": f"{listener.host}:{PORT + 1}", "allow": ["127.0.0.1"], "default_sampling": UNSAMPLED, "table": listener.table}
    cluster.reconfigure(PEER - 1, listeners=[other])
    cluster.command("sql", input=documented("ADD COLUMN").replace("flows", listener.table))

    def switch(program, *peers):
        for peer in peers:
            cluster.kill(peer)
            cluster.peers[peer]["argv"][0] = str(program)
            cluster.restart(peer)

    def report(to, port, total, has_ended=False):
        """Of a flow with totals, and of a firewall's connection. Each listener hears numbers of its own."""
        known = {SRC_PORT: port, START: starts.setdefault(port, int(time.time() * 1000))}
        for record in known | {TOTAL: total, REASON: 3 if has_ended else 2}, known | {SENT: total, EVENT: 2 if has_ended else 5}:
            exporter.sendto(flows(10, record, sequence=sent.count(to), sent=int(time.time())), (listener.host, PORT + to))
            sent.append(to)
        eventually(lambda: listener.rows("SELECT count(*) FROM t") == [[len(sent)]], "the rows")

    with socket.socket(type=socket.SOCK_DGRAM) as exporter:
        report(0, 1, 1000)
        report(0, 2, 1000)
        switch(binary, PEER)
        report(0, 1, 3000, has_ended=True)
        time.sleep(3)
        report(1, 3, 1000)
        report(0, 3, 3000, has_ended=True)
        switch(OLD_BINARY, PEER)
        report(0, 4, 0)
        switch(binary, *range(14))
        eventually(lambda: cluster.request("/v1/upgrade/activate", json.dumps({"version": NEWEST})), "the activation")
        time.sleep(5)
        report(1, 5, 1000)
        switch(binary, PEER)
        report(0, 2, 3000, has_ended=True)
        report(0, 5, 3000, has_ended=True)
    assert listener.counts()["before_upgrade"] == 2
    assert listener.rows("SELECT src_port, sum(bytes), max(reported_bytes) FROM t GROUP BY 1 ORDER BY 1") == [
        [1, 2000, 3000], [2, 2000, 3000], [3, 2000, 3000], [4, 0, None], [5, 6000, 3000],
    ]


@pytest.mark.skipif(not OLD_BINARY, reason="SHARDCOUNT_VERSION_3 must name the binary of 80fad5c5")
def test_a_later_flow_counts_though_its_listeners_run_never_learned_the_time(start_cluster, binary):
    cluster = start_cluster(binary=OLD_BINARY)
    listener, before = Listener(cluster, "netflow"), time.time()
    for peer in range(14):
        cluster.kill(peer)
        cluster.peers[peer]["argv"][0] = str(binary)
        cluster.restart(peer)
    eventually(lambda: cluster.request("/v1/upgrade/activate", json.dumps({"version": NEWEST})), "the activation")

    def end(port, start):
        listener.send(flows(10, {SRC_PORT: port, START: int(start * 1000), TOTAL: 3000, REASON: 3}, sequence=port, sent=int(time.time())))

    def new_flows_count():
        end(next(ports), time.time())
        return listener.answer("SELECT sum(bytes) FROM t") != [[None]]

    ports = itertools.count(3)
    eventually(new_flows_count, "the changeover to pass")
    time.sleep(5)
    key = Path(cluster.peers[PEER]["dir"], "spool-key")
    cluster.kill(PEER)
    earlier = key.read_bytes()
    cluster.restart(PEER)
    eventually(lambda: key.read_bytes() != earlier, "the peer to save the time")
    with cluster.while_frozen(*OTHERS):
        cluster.kill(PEER)
        restart_alone(cluster)
        end(1, before)
        end(2, time.time())
        await_written(cluster, 2)
        cluster.kill(PEER)
    cluster.restart(PEER)
    assert listener.answer("SELECT src_port, sum(bytes) FROM t WHERE src_port < 3 GROUP BY 1 ORDER BY 1") == [[1, None], [2, 3000]]
