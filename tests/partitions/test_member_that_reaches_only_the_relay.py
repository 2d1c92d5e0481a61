"""Promise 23: a query does not wait for a member that answers its relay's pings, and can reach nobody else."""
import time

import pytest

from core_tools import cut, restart_all_apart
from installation import own_network  # noqa: F401

ROWS = [(n % 7, n % 5, n, n % 3) for n in range(300_000)]
APPENDS = 8
ANSWERS = {
    "SELECT sum(a * c), max(b) FROM t WHERE d > 0": [[APPENDS * sum(a * c for a, _, c, d in ROWS if d > 0), 4]],
    "SELECT a, b, max(d) FROM t WHERE c > 0 GROUP BY a, b ORDER BY a, b": [[a, b, 2] for a in range(7) for b in range(5)],
}


@pytest.mark.parametrize("late_ms", [0, 50], ids=["calm", "crowded"])
def test_queries_go_round_four_of_them(own_network, start_cluster, late_ms):
    cluster = start_cluster(flags=["--grace-seconds", 3600])
    restart_all_apart(cluster)
    cluster.ask("CREATE TABLE t (a INT, b INT, c INT, d INT)")
    body = "a,b,c,d\n" + "".join(f"{a},{b},{c},{d}\n" for a, b, c, d in ROWS)
    for _ in range(APPENDS):
        cluster.deliver("t", body)
    cluster.make_timers_late(late_ms)
    root, waits = int(cluster.status()["catalog"]["leader"][1:]), []
    others = [peer for peer in range(14) if peer != root]
    for turn, (query, answer) in enumerate([*ANSWERS.items()] * 2):
        cut(cluster, [(peer, other) for peer in others[3 * turn :][:4] for other in others if other != peer])
        began = time.monotonic()
        # A lead keeps its result for the same question.
        assert cluster.rows(query.replace("WHERE", f"WHERE c <> {-1 - turn} AND"), peer=root) == answer
        waits.append(round(time.monotonic() - began, 2))
        cut(cluster, [])
        time.sleep(6)
    print(waits)
    assert max(waits) <= 5
