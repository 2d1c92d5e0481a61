"""Members list the pieces of a refused append, so that no search after a `recover` takes them."""
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import refused


def test_refused_appends_do_not_take_a_file_each(start_cluster):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.append("t", "a,b\n1,2\n", producer="p", sequence=5)
    with ThreadPoolExecutor(4) as pool:
        codes = pool.map(lambda _: refused(cluster.append, "t", "a,b\n1,2\n", producer="p", sequence=4).code, range(300))
        assert set(codes) == {"stale_sequence"}
    assert max(len(list(Path(peer["dir"]).glob("spent/disowned-*"))) for peer in cluster.peers) in range(1, 10)
