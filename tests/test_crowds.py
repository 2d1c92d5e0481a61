"""A crowd of queries is answered or refused, and leaves no permit taken, whatever happens to a voter or to its root."""
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

from cluster import TRANSIENT, Refused

ROWS, CLIENTS = 100_000, 40
SCAN = "SELECT count(DISTINCT a) FROM t WHERE b >= 0"


@contextlib.contextmanager
def crowd_at(cluster, root):
    over = threading.Event()

    def client():
        while not over.is_set():
            try:
                assert cluster.rows(SCAN, peer=root) == [[ROWS]]
            except Refused as error:
                assert error.code in TRANSIENT
            except (OSError, HTTPException):
                time.sleep(0.1)

    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(client) for _ in range(CLIENTS)]
        try:
            time.sleep(1)
            yield
        finally:
            over.set()
        for ended in clients:
            ended.result()


def test_no_permit_is_lost_to_a_frozen_voter_or_a_restarted_root(start_cluster):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (a BIGINT, b BIGINT)")
    cluster.deliver("t", "a,b\n" + "".join(f"{n},{n % 1000}\n" for n in range(ROWS)))
    voters = [int(voter[1:]) for voter in cluster.status()["catalog"]["voters"]]
    root = max(set(range(14)) - set(voters))

    for _ in range(2):
        with crowd_at(cluster, root), cluster.while_frozen(min(voters)):
            time.sleep(2.5)
        with crowd_at(cluster, root):
            cluster.kill(root)
            cluster.restart(root)
    assert cluster.rows(SCAN, peer=root) == [[ROWS]]
