"""A total of four bytes counts whole, as far as the reports that a listener has heard show its wraps. It never counts more."""
import itertools
import random
import time
from pathlib import Path

import pytest

from cluster import eventually
from listeners.datagrams import DST, NOW, SRC, SRC_PORT, flows, ip
from listening import PEER, UNSAMPLED, Listener, documented, terminate

START, END, TOTAL, PACKETS, REASON, THEN = (152, 8), (153, 8), (85, 4), (86, 4), (136, 1), NOW - 3000
ACTIVE, ENDED, GB = 2, 3, 10**9
SOURCE = ip("192.0.2.77")


def report(minute, total, reason=ACTIVE, port=1, start=THEN):
    """Of a flow whose packets have 1,000 bytes."""
    ends = {SRC: SOURCE, DST: ip("198.51.100.2"), SRC_PORT: port}
    return ends | {START: start * 1000, END: (THEN + 60 * minute) * 1000, TOTAL: total % 2**32, PACKETS: total // 1000, REASON: reason}


def flow(minutes, port=1, step=GB):
    return [report(n, n * step, ENDED if n == minutes else ACTIVE, port) for n in range(1, minutes + 1)]


def send(listener, records, version=10, first=0):
    for n, record in enumerate(records, first):
        listener.send(flows(version, record, sequence=n))
        time.sleep(0.001)


@pytest.mark.parametrize("version", [9, 10])
def test_any_order_from_any_port_with_copies(cluster, version):
    listener, luck = Listener(cluster, "netflow", default_sampling={"127.0.0.1": 10}), random.Random(version)
    sizes = {port: (luck.randint(1, 12), luck.randrange(1000, 4 * GB, 1000)) for port in range(20)}
    records = [record for port, (minutes, step) in sizes.items() for record in flow(minutes, port, step)]
    records += luck.sample([record for record in records if record[REASON] == ACTIVE], 20)
    luck.shuffle(records)
    send(listener, records, version)
    sums = listener.answer("SELECT src_port, sum(bytes), sum(packets) FROM t GROUP BY 1 ORDER BY 1")
    assert sums == [[port, 10 * minutes * step, minutes * step // 100] for port, (minutes, step) in sizes.items()]


@pytest.mark.parametrize("how", ["stop", "kill"])
def test_the_reports_outlast_a_restart_and_are_not_readable(cluster, how):
    listener, records = Listener(cluster, "netflow"), flow(10)
    for part in (records[:4], records[4:9]):
        send(listener, part, first=records.index(part[0]))
        listener.settled()
        if how == "stop":
            assert terminate(cluster) == 0
        else:
            cluster.kill(PEER)
        [saved] = [file.read_bytes() for file in Path(cluster.peers[PEER]["dir"]).glob("listeners/*.wraps")]
        varint = bytes([(3 * GB >> shift & 127) | (128 if shift < 28 else 0) for shift in range(0, 35, 7)])
        assert SOURCE not in saved and varint not in saved
        cluster.restart(PEER)
    send(listener, records[9:], first=9)
    assert listener.answer("SELECT sum(bytes), sum(packets) FROM t") == [[10 * GB, 10 * GB // 1000]]


def test_the_reports_outlast_a_listener_that_is_added_in_front(cluster):
    """Bug 1119."""
    listener, records = Listener(cluster, "netflow"), flow(10)
    send(listener, records[:9])
    listener.settled()
    assert terminate(cluster) == 0
    cluster.restart(PEER)
    netflow = {"protocol": "netflow", "listen": listener.address, "allow": ["127.0.0.1"], "table": listener.table, "default_sampling": UNSAMPLED}
    cluster.reconfigure(PEER, listeners=[{"protocol": "syslog_udp", "listen": f"{listener.host}:7777", "allow": ["127.0.0.1"]}, netflow])
    send(listener, records[9:], first=9)
    eventually(lambda: listener.rows("SELECT sum(bytes), sum(packets) FROM t") == [[10 * GB, 10 * GB // 1000]], "the whole flow")


def test_a_flow_that_begins_anew_is_another(cluster):
    """The first flow's last record is lost. The second has another start, or fewer packets."""
    listener = Listener(cluster, "netflow")
    send(listener, [report(1, 3 * GB), report(3, GB, ENDED, start=THEN + 100), report(1, 3 * GB, port=2), report(3, GB, ENDED, port=2)])
    assert listener.answer("SELECT sum(bytes) FROM t GROUP BY src_port") == [[GB], [GB]]


def test_too_few_bytes_for_its_packets_are_only_reported(cluster):
    listener = Listener(cluster, "netflow")
    send(listener, [report(9, 2**32 + 5000, ENDED)])
    assert listener.settled() == {"received": 1, "stored": 1, "wrapped": 1}
    assert listener.rows("SELECT count(bytes), sum(reported_bytes) FROM t") == [[0, 5000]]


def test_a_firewalls_teardown_has_wrapped(cluster):
    def event(minute, kind, sent):
        return {(148, 4): 7, SRC_PORT: 1, START: THEN * 1000, (323, 8): (THEN + 60 * minute) * 1000, (233, 1): kind, (231, 4): sent % 2**32, (232, 4): 10}

    listener = Listener(cluster, "netflow")
    send(listener, [*(event(n, 5, GB) for n in range(1, 10)), event(10, 2, 9 * GB) | {(232, 4): 90}], version=9)
    assert listener.answer("SELECT sum(bytes) FROM t GROUP BY src_port ORDER BY 1") == [[90], [9 * GB]]


def test_version_9_with_uptimes_and_no_packets(cluster):
    listener = Listener(cluster, "netflow")
    send(listener, [{(22, 4): 10_000, (21, 4): 10_000 + 60_000 * n, TOTAL: n * GB % 2**32, REASON: ENDED if n == 9 else ACTIVE} for n in range(1, 10)], 9)
    assert listener.answer("SELECT sum(bytes) FROM t") == [[9 * GB]]


def test_a_wrap_that_no_report_shows_is_a_limit(cluster):
    """The flow of port 1 sent 9 GB in large packets, and that of port 2 what its record says in small ones."""
    listener = Listener(cluster, "netflow")
    large, small = report(9, 9 * GB, ENDED), report(9, 9 * GB % 2**32, ENDED, port=2) | {PACKETS: 9 * GB // 1000}
    assert large | {SRC_PORT: 2} == small
    send(listener, [large, small])
    assert listener.answer("SELECT sum(bytes) FROM t GROUP BY src_port") == [[9 * GB % 2**32]] * 2
    assert listener.rows(documented("lag(")) == [[None]]


def test_large_flows_among_more_small_ones_than_fit_and_a_crash(cluster):
    listener, sequence = Listener(cluster, "netflow"), itertools.count()

    def minute(n, reason):
        small = [report(n, 1000 * n, reason, port) for port in range(100, 20_100)]
        records = small[:10_000] + [report(n, 3 * GB * n, reason, port) for port in range(100)] + small[10_000:]
        for at in range(0, len(records), 100):
            listener.send(flows(10, *records[at:at + 100], sequence=100 * next(sequence)))
            time.sleep(0.005)
            if at % 5000 == 0:
                listener.settled()
        return listener.settled()

    assert minute(1, ACTIVE)["too_many_totals"] > 0
    minute(2, ACTIVE)
    cluster.kill(PEER)
    cluster.restart(PEER)
    assert minute(3, ENDED) == {"received": 20_100, "stored": 20_100}
    assert listener.rows("SELECT sum(bytes) FROM t") == [[100 * 9 * GB + 20_000 * 3000]]
