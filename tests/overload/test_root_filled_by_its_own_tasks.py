"""A root is a member too. Its query's own tasks may fill it just as a page arrives, and the query is then called too large."""
import random
import time

import numpy as np
import pyarrow as pa

from known_issues import BugShown, fills_the_machine, open_bug, shows_the_bug
from queries_tools import load
from stress_tools import repeating

ROWS = 7_500_000
TOP = "SELECT a, count(*), sum(b), stddev(b), stddev(b::DOUBLE) FROM t GROUP BY a ORDER BY 3 DESC, 1 LIMIT 3"


@fills_the_machine
@open_bug(3362, every_time=False, raises=BugShown)
def test_a_top_k_with_large_states_while_peers_pause(start_cluster):
    cluster, draw, choice = start_cluster(flags=["--threads", 2]), np.random.default_rng(2), random.Random(1)
    cluster.ask("CREATE TABLE t (a INT, b INT, c SMALLINT)")
    keys = np.where(np.arange(ROWS) % 50, draw.permutation(ROWS), 0).astype("int32")
    load(cluster, "t", pa.table({"a": keys, "b": draw.integers(0, 2**31 - 1, ROWS, dtype="int32")}), ROWS)

    def pause_two():
        with cluster.while_frozen(*choice.sample(range(1, 14), 2)):
            time.sleep(choice.choice([0.1, 0.5, 2]))

    with repeating(pause_two, every=0.75), shows_the_bug("too_large"):
        for _ in range(3):
            assert cluster.rows(TOP, peer=0, timeout_ms=280_000, patience=290)[0][0] == 0
