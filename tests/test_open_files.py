"""A peer's open fragments and idle connections leave descriptors for its clients."""
import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from cluster import Cluster, connect, eventually

LIMIT, STRIPES = 400, 420


@pytest.fixture
def cluster(binary, tmp_path):
    cluster = Cluster(binary, tmp_path, flags=["--stripe-rows", 1, "--threads", 1])
    cluster.argv = ["sh", "-c", f'ulimit -n {LIMIT} && exec "$@"', "sh", *cluster.argv]
    with cluster:
        yield cluster


def log_in(cluster, peer):
    host, port = peer["postgres"].split(":")
    return psycopg.connect(host=host, port=port, user="admin", dbname="shardcount", password=cluster.token, autocommit=True)


def test_a_peer_answers_with_more_stripes_than_it_may_open_files(cluster):
    cluster.ask("CREATE TABLE t (a INT, b INT, c INT, FAMILY (a), FAMILY (b), FAMILY (c))")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: cluster.deliver("t", "a\n1\n"), range(STRIPES)))
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "sealing", every=0.5)
    for peer in cluster.healthy():
        assert eventually(lambda: cluster.rows("SELECT sum(a) FROM t", peer=peer), "an answer") == [[STRIPES]]


def test_and_with_more_idle_connections(cluster):
    with contextlib.ExitStack() as stack:
        for _ in range(LIMIT + 20):
            stack.enter_context(connect(cluster.peers[5]["http"]))
        # They would time out after 30 s.
        assert eventually(lambda: cluster.rows("SELECT 1", peer=5, patience=20), "an answer") == [[1]]


def test_and_with_idle_sessions_on_the_other_port(cluster):
    peer = cluster.peers[5]
    open_files = lambda: len(os.listdir(f"/proc/{peer['pid']}/fd"))
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a\n1\n")
    assert cluster.rows("SELECT count(*) FROM t", peer=5) == [[1]]
    with contextlib.ExitStack() as stack:
        # The port that takes the last descriptor makes way at once, so that one is left for the other.
        for _ in range(LIMIT):
            if open_files() >= LIMIT - 1:
                break
            stack.enter_context(log_in(cluster, peer))
        time.sleep(1)  # until none is new
        assert eventually(lambda: cluster.rows("SELECT count(*) FROM t", peer=5, patience=20), "an answer") == [[1]]


@pytest.mark.parametrize("words", [b"", b"GET /v1/ping HTTP/1.0\r\n\r\n"], ids=["silent", "lingering"])
def test_strangers_make_way_before_the_other_ports_sessions(cluster, words):
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(log_in(cluster, cluster.peers[5])) for _ in range(10)]
        time.sleep(1)  # until none is new
        for _ in range(LIMIT + 20):
            link = stack.enter_context(connect(cluster.peers[5]["http"]))
            with contextlib.suppress(ConnectionError):
                link.sendall(words)
        assert eventually(lambda: cluster.rows("SELECT 1", peer=5, patience=20), "an answer") == [[1]]
        for session in sessions:
            session.execute("SET application_name = 'still here'")


def test_strangers_make_way_though_they_keep_pinging(cluster):
    with contextlib.ExitStack() as stack:
        links, stop = [stack.enter_context(connect(cluster.peers[5]["http"])) for _ in range(LIMIT + 20)], threading.Event()

        def keep_pinging():
            while not stop.wait(0.2):
                for link in links:
                    with contextlib.suppress(OSError):
                        link.setblocking(False)
                        link.send(b"GET /v1/ping HTTP/1.1\r\nHost: x\r\n\r\n")
                        link.recv(65536)

        stack.enter_context(ThreadPoolExecutor(1)).submit(keep_pinging)
        stack.callback(stop.set)
        assert eventually(lambda: cluster.rows("SELECT 1", peer=5, patience=20), "an answer") == [[1]]
