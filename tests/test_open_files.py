"""A peer's open fragments and idle connections leave descriptors for its clients."""
import contextlib
import os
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
    host, port = peer["postgres"].split(":")
    with contextlib.ExitStack() as stack:
        # The port that takes the last descriptor makes way at once, so that one is left for the other.
        for _ in range(LIMIT):
            if open_files() >= LIMIT - 1:
                break
            stack.enter_context(psycopg.connect(host=host, port=port, user="admin", dbname="shardcount", password=cluster.token, autocommit=True))
        time.sleep(1)  # until they count as idle
        assert eventually(lambda: cluster.rows("SELECT count(*) FROM t", peer=5, patience=20), "an answer") == [[1]]
