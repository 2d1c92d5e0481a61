"""A peer's cache of open fragments leaves descriptors for its clients."""
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, eventually

LIMIT, STRIPES = 400, 420


def test_a_peer_answers_with_more_stripes_than_it_may_open_files(binary, tmp_path):
    cluster = Cluster(binary, tmp_path, flags=["--stripe-rows", 1, "--threads", 1])
    cluster.argv = ["sh", "-c", f'ulimit -n {LIMIT} && exec "$@"', "sh", *cluster.argv]
    with cluster:
        cluster.ask("CREATE TABLE t (a INT, b INT, c INT, FAMILY (a), FAMILY (b), FAMILY (c))")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda _: cluster.deliver("t", "a\n1\n"), range(STRIPES)))
        eventually(lambda: not cluster.status()["stripes"]["unsealed"], "sealing", every=0.5)
        for peer in cluster.healthy():
            assert eventually(lambda: cluster.rows("SELECT sum(a) FROM t", peer=peer), "an answer") == [[STRIPES]]
