"""docs/analysts.md: "After 53000 (too busy) or 57P03, try again." So an INSERT that gets 57P03 must not be stored (bug 1360)."""
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from clients_tools import connect
from cluster import eventually


def test_trying_again_as_the_guide_says_stores_each_row_once(start_cluster):
    cluster, numbers, stop, told = start_cluster(), itertools.count(), threading.Event(), threading.Event()
    cluster.ask("CREATE TABLE t (n INT, a INT, b INT)")
    home, *voters = cluster.most_dispensable(6)

    def insert(_):
        with connect(cluster, home) as link:
            n = next(numbers)
            while not stop.is_set():
                try:
                    link.execute(f"INSERT INTO t (n) VALUES ({n})")
                except psycopg.Error as error:
                    told.set()
                    if error.sqlstate in ("53000", "57P03"):
                        time.sleep(0.2)
                        continue
                n = next(numbers)

    twice = lambda: eventually(lambda: cluster.rows("SELECT count(*) - count(DISTINCT n) FROM t"), "an answer")[0][0]
    with ThreadPoolExecutor(12) as pool:
        writers = pool.map(insert, range(12))
        for _ in range(10):  # a commit must be on its way at the pause
            time.sleep(5)
            if twice():
                break
            time.sleep(0.33)
            told.clear()
            with cluster.while_frozen(*voters):
                told.wait(40)
                time.sleep(8)
        stop.set()
        list(writers)
    assert twice() == 0
