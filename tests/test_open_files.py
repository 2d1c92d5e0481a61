"""A peer's open fragments and idle connections leave descriptors for its clients."""
import contextlib
from concurrent.futures import ThreadPoolExecutor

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
