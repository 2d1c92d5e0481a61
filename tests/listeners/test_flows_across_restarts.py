"""A listener keeps templates, rates and running totals across a restart, and guesses nothing that it has lost."""
import shutil
import time
from pathlib import Path

import pytest
from datagrams import BYTES, DST, FLOW, IN, INTERVAL, PACKETS, SRC, SRC_PORT, data, flows, message, options, template

from cluster import eventually
from listening import PEER, Listener, terminate

TOTAL_BYTES, START_SECONDS = (85, 8), (150, 4)
SUM = "SELECT sum(bytes) FROM t"


def saved(cluster, kind):
    return eventually(lambda: list(Path(cluster.peers[PEER]["dir"], "listeners").glob(f"*.{kind}")), f"the {kind} to be saved")[0]


def report(listener, total, start, port=443):
    ends = {SRC: FLOW[SRC], DST: FLOW[DST], SRC_PORT: port}
    listener.send(flows(10, ends | {START_SECONDS: start, TOTAL_BYTES: total}, sent=int(time.time())))
    return listener.settled()


def test_a_restarted_listener_does_not_store_sampled_flows_as_unsampled(cluster):
    listener = Listener(cluster, "netflow")
    rate, flow = options(10, {IN: 1, INTERVAL: 1000}), flows(10, {IN: 1, BYTES: 1000, PACKETS: 1})
    listener.send(rate, flow)
    assert listener.answer(SUM) == [[1_000_000]]
    cluster.kill(PEER)
    cluster.restart(PEER)
    listener.send(flow, rate)
    assert listener.answer(SUM) in ([[1_000_000]], [[2_000_000]])


@pytest.mark.parametrize("version", [9, 10])
def test_flows_need_neither_their_template_nor_their_rate_again(cluster, version):
    listener = Listener(cluster, "netflow")
    with listener.senders(["127.0.0.1"]) as [send]:
        rate = {IN: 1, INTERVAL: 1000}
        send(message(version, 1, template(version, 256, rate, 1), data(256, rate), template(version, 300, FLOW)))
        saved(cluster, "exporters")
        cluster.kill(PEER)
        cluster.restart(PEER)
        send(message(version, 1, data(300, FLOW)))
    assert listener.answer(SUM) == [[1_000_000]]


def test_flows_are_dropped_while_a_rate_is_promised_and_has_not_come(cluster):
    listener, rate = Listener(cluster, "netflow"), {IN: 1, INTERVAL: 1000}
    listener.send(message(10, 1, template(10, 256, rate, 1)), flows(10, FLOW), options(10, rate), flows(10, FLOW))
    assert listener.settled() == {"received": 1, "stored": 1, "no_rate": 1}
    assert listener.rows(SUM) == [[1_000_000]]


def test_a_running_total_counts_once_through_kills_and_stops(cluster):
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    report(listener, 1000, start)
    for n, stops in enumerate([[cluster.kill], [lambda _: terminate(cluster), cluster.kill]], 1):
        report(listener, 2000 * n, start)
        for stop in stops:
            stop(PEER)
            cluster.restart(PEER)
        assert report(listener, 2000 * n + 1000, start) == {"received": 1, "stored": 1}
    assert listener.rows(SUM) == [[5000]]


def test_a_running_total_counts_once_through_a_restart_of_all_peers(start_cluster):
    cluster = start_cluster()
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    report(listener, 1000, start)
    cluster.stop()
    cluster.start()
    assert report(listener, 3000, start) == {"received": 1, "stored": 1}
    assert eventually(lambda: listener.rows(SUM), "an answer") == [[3000]]


def test_totals_are_still_saved_after_their_table_was_made_anew(cluster):
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    report(listener, 1000, start)
    cluster.ask(f"DROP TABLE {listener.table} CASCADE")
    listener.create()
    report(listener, 3000, start)
    assert terminate(cluster) == 0
    cluster.restart(PEER)
    assert report(listener, 3500, start) == {"received": 1, "stored": 1}
    assert listener.rows(SUM) == [[2500]]


def put_back_the_older(file, older):
    file.write_bytes(older)


def damage_its_end(file, _):
    content = file.read_bytes()
    file.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))


def lose_it(file, _):
    shutil.rmtree(file.parent)


@pytest.mark.parametrize("fault", [put_back_the_older, damage_its_end, lose_it])
def test_after_totals_that_are_not_those_of_the_last_append_a_report_is_only_a_baseline(cluster, fault):
    listener, start = Listener(cluster, "netflow"), int(time.time()) - 180
    report(listener, 1000, start)
    older = saved(cluster, "totals").read_bytes()
    report(listener, 2000, start)
    cluster.kill(PEER)
    fault(saved(cluster, "totals"), older)
    cluster.restart(PEER)
    restarted = time.time()
    assert report(listener, 3000, start) == {"received": 1, "stored": 1, "no_baseline": 1}
    report(listener, 3500, start)
    eventually(lambda: time.time() > restarted + 3, "a time at which a flow is plainly younger than the restart")
    assert report(listener, 70, int(time.time()), port=80) == {"received": 3, "stored": 3, "no_baseline": 1}
    assert listener.rows("SELECT count(*), count(bytes), sum(bytes) FROM t") == [[5, 4, 2000 + 500 + 70]]


def test_the_saved_totals_show_nothing_of_a_flow(cluster):
    """Two listeners that have had the same flows have no eight bytes in common, apart from their files' headers and framing."""
    start, files = int(time.time()) - 180, []
    same = flows(10, *({SRC: FLOW[SRC], DST: FLOW[DST], SRC_PORT: port, START_SECONDS: start, TOTAL_BYTES: 123_456_789_012} for port in range(50)))
    for _ in range(2):
        listener = Listener(cluster, "netflow")
        listener.send(same)
        listener.await_stored(50)
        content = saved(cluster, "totals").read_bytes().partition(b"listener-p13-0")[2]
        assert len(content) > 50 * 20 and FLOW[SRC] not in content and FLOW[DST] not in saved(cluster, "exporters").read_bytes()
        files.append({content[at:at + 8] for at in range(len(content) - 8)})
    assert not files[0] & files[1]
