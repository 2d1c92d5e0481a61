"""Promise 165: a slow peer does not set the latency of queries. This one answers pings at once, and computes slowly."""
import statistics

import pytest

ROWS, APPENDS = 100_000, 10


@pytest.mark.own_cores(4)
def test_it_costs_no_more_than_if_it_were_dead(start_cluster):
    cluster = start_cluster(flags=["--grace-seconds", 3600, "--stripe-rows", ROWS])
    cluster.ask("CREATE TABLE t (a INT, b INT, c INT, FAMILY x (a), FAMILY y (b), FAMILY z (c))")
    for first in range(0, APPENDS * ROWS, ROWS):
        cluster.deliver("t", "a\n" + "".join(f"{a}\n" for a in range(first, first + ROWS)))
    slow, root = cluster.most_dispensable(2)

    def median_ms(salts):
        replies = [cluster.ask(f"SELECT count(*) FROM t WHERE reverse((a + {salt})::TEXT) <> ''", peer=root) for salt in salts]
        if any(reply["rows"] != [[APPENDS * ROWS]] for reply in replies):
            pytest.fail("a wrong answer")
        return statistics.median(reply["stats"]["elapsed_ms"] for reply in replies)

    cluster.reconfigure(slow, cpu_percent=3)
    while_slow = median_ms(range(15))
    cluster.kill(slow)
    while_dead = median_ms(range(15, 30))
    print(while_slow, while_dead)
    assert while_slow < 2 * while_dead
