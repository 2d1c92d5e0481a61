"""A listener keeps templates and rates across a restart, and guesses nothing that it has lost."""
import shutil
import time
from pathlib import Path

import pytest
from datagrams import BYTES, DST, FLOW, IN, INTERVAL, PACKETS, SRC, SRC_PORT, data, flows, message, options, template

from cluster import eventually
from listening import PEER, Listener, terminate

TOTAL_BYTES, START_SECONDS, REASON = (85, 8), (150, 4), (136, 1)
SUM = "SELECT sum(bytes) FROM t"


def saved(cluster, kind):
    return eventually(lambda: list(Path(cluster.peers[PEER]["dir"], "listeners").glob(f"*.{kind}")), f"the {kind} to be saved")[0]


def report(listener, total, start, has_ended=False):
    ends = {SRC: FLOW[SRC], DST: FLOW[DST], SRC_PORT: 443}
    listener.send(flows(10, ends | {START_SECONDS: start, TOTAL_BYTES: total, REASON: 2 + has_ended}, sent=int(time.time())))
    return listener.settled()


def test_a_restarted_listener_does_not_store_sampled_flows_as_unsampled(cluster):
    listener = Listener(cluster, "netflow", default_sampling={})
    rate, flow = options(10, {IN: 1, INTERVAL: 1000}), flows(10, {IN: 1, BYTES: 1000, PACKETS: 1})
    listener.send(rate, flow)
    assert listener.answer(SUM) == [[1_000_000]]
    cluster.kill(PEER)
    cluster.restart(PEER)
    listener.send(flow, rate)
    assert listener.answer(SUM) in ([[1_000_000]], [[2_000_000]])


@pytest.mark.parametrize("version", [9, 10])
def test_flows_need_neither_their_template_nor_their_rate_again(cluster, version):
    listener = Listener(cluster, "netflow", default_sampling={})
    with listener.senders(["127.0.0.1"]) as [send]:
        rate = {IN: 1, INTERVAL: 1000}
        send(message(version, 1, template(version, 256, rate, 1), data(256, rate), template(version, 300, FLOW)))
        saved(cluster, "exporters")
        cluster.kill(PEER)
        cluster.restart(PEER)
        send(message(version, 1, data(300, FLOW)))
    assert listener.answer(SUM) == [[1_000_000]]


def test_flows_have_no_counts_while_a_rate_is_promised_and_has_not_come(cluster):
    listener, rate = Listener(cluster, "netflow", default_sampling={}), {IN: 1, INTERVAL: 1000}
    listener.send(message(10, 1, template(10, 256, rate, 1)), flows(10, FLOW), options(10, rate), flows(10, FLOW))
    assert listener.settled() == {"received": 2, "stored": 2, "no_rate": 1}
    assert listener.rows(SUM) == [[1_000_000]]


def test_a_running_total_counts_once_through_kills_and_stops(cluster):
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    report(listener, 1000, start)
    for n, stops in enumerate([[cluster.kill], [lambda _: terminate(cluster), cluster.kill]], 1):
        report(listener, 2000 * n, start)
        for stop in stops:
            stop(PEER)
            cluster.restart(PEER)
        assert report(listener, 2000 * n + 1000, start) == {"received": 1, "stored": 1, "deferred": 1}
    report(listener, 5000, start, has_ended=True)
    assert listener.rows(SUM) == [[5000]]


def test_a_running_total_counts_once_through_a_restart_of_all_peers(start_cluster):
    cluster = start_cluster()
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    report(listener, 1000, start)
    cluster.stop()
    cluster.start()
    assert report(listener, 3000, start, has_ended=True) == {"received": 1, "stored": 1}
    assert eventually(lambda: listener.rows(SUM), "an answer") == [[3000]]


def test_a_running_total_counts_once_though_the_listeners_files_are_lost(cluster):
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    report(listener, 1000, start)
    cluster.kill(PEER)
    shutil.rmtree(saved(cluster, "exporters").parent)
    cluster.restart(PEER)
    assert report(listener, 3000, start, has_ended=True) == {"received": 1, "stored": 1}
    assert listener.rows("SELECT count(*), count(bytes), sum(bytes) FROM t") == [[2, 1, 3000]]


def test_nothing_of_a_flow_is_saved(cluster):
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    listener.send(flows(10, *({SRC: FLOW[SRC], DST: FLOW[DST], SRC_PORT: port, START_SECONDS: start, TOTAL_BYTES: 9, REASON: 2} for port in range(500))))
    listener.await_stored(500, deferred=500)
    assert terminate(cluster) == 0
    files = {file.suffix: file.read_bytes() for file in saved(cluster, "exporters").parent.iterdir()}
    cluster.restart(PEER)
    assert files.keys() == {".exporters", ".trail", ".left-at"} and sum(map(len, files.values())) < 500
    assert not any(FLOW[end] in content for content in files.values() for end in (SRC, DST))
