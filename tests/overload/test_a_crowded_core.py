"""Peers that share a crowded core wait for each other and refuse queries. They mark nobody down, but still notice a death."""
import contextlib
import os
import re
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import PATIENCE, Refused, eventually

ROWS, CLIENTS, BUSY_PROGRAMS, APPENDS = 100_000, 100, 12, 5
SCAN = "SELECT count(DISTINCT a) FROM t WHERE b >= 0"


@pytest.fixture
def crowded(start_cluster):
    """The programs stay in the peers' session, since Linux may weigh threads only within one."""
    cores = os.sched_getaffinity(0)
    with contextlib.ExitStack() as programs:
        os.sched_setaffinity(0, {max(cores)})
        try:
            cluster = start_cluster()
            cluster.ask("CREATE TABLE t (a BIGINT, b BIGINT)")
            cluster.deliver("t", "a,b\n" + "".join(f"{n},{n % 1000}\n" for n in range(ROWS)))
            loop = f"import signal\nsignal.alarm({3 * PATIENCE})\nwhile True: pass"
            for _ in range(BUSY_PROGRAMS):
                programs.callback(programs.enter_context(subprocess.Popen([sys.executable, "-c", loop])).kill)
        finally:
            os.sched_setaffinity(0, cores)
        yield cluster


def gauge(cluster, name):
    return float(re.search(rf"^shardcount_{name} (\S+)", cluster.request("/metrics"), re.M)[1])


def marked_down(cluster):
    logs = "".join(log.read_text() for log in (cluster.directory / "logs").iterdir())
    return set(re.findall(r"has come or gone peer=(p\d+) up=false", logs))


@pytest.mark.own_cores(2)
def test_a_flood_is_refused_while_appends_go_on_and_only_the_dead_are_marked_down(crowded):
    over, outcomes = threading.Event(), Counter()

    def client(peer):
        while not over.is_set():
            try:
                assert crowded.rows(SCAN, peer=peer % 14) == [[ROWS]]
                outcomes["answered"] += 1
            except Refused as error:
                outcomes[error.code] += 1
                over.wait(1)

    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(client, peer) for peer in range(CLIENTS)]
        try:
            eventually(lambda: outcomes["overloaded"] >= CLIENTS and outcomes["answered"], "refusals and answers")
            assert gauge(crowded, "peer_lag_seconds") > 0
            for _ in range(APPENDS):
                crowded.deliver("t", "a,b\n0,0\n")
        finally:
            over.set()
        for ended in clients:
            ended.result()

    assert marked_down(crowded) == set()
    # The busy programs still make everyone lag, and that alone refuses nothing.
    assert crowded.rows("SELECT count(*) FROM t") == [[ROWS + APPENDS]]
    crowded.kill(13)
    assert eventually(lambda: marked_down(crowded), "the death to be noticed") == {"p13"}
