"""Promise 58: each unsealed stripe takes memory at all its members, so appends must not outrun the seals (bug 1561)."""
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from known_issues import open_bug
from recovery.lost_end import ask, status

STRIPES, ROWS, CLIENTS = 6000, 100, 64
MOST_UNSEALED = 4000  # about twice the limit, which leaves out the stripes that only a few members have yet to seal


@pytest.mark.own_cores(8)
def test_appends_slow_down_while_thousands_of_stripes_are_unsealed(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", ROWS, "--threads", 1])
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (n BIGINT, word VARCHAR)")
    unsealed = []
    with ThreadPoolExecutor(CLIENTS) as pool:
        appends = [pool.submit(cluster.deliver, "t", "n,word\n" + "1,w\n" * ROWS) for _ in range(STRIPES)]
        while wait(appends, timeout=1).not_done:
            unsealed.append(status(cluster)["stripes"]["unsealed"])
    assert max(unsealed) <= MOST_UNSEALED
    assert ask(cluster, "SELECT sum(n) FROM t")["rows"] == [[STRIPES * ROWS]]


@pytest.mark.own_cores(4)
@open_bug(85, every_time=False, raises=AssertionError)
def test_appends_do_not_outrun_the_seals_of_one_slow_member(start_in_memory):
    """Many pieces share one of its slow syncs, and each seal takes its own. On starved cores the appends may be as slow."""
    cluster = start_in_memory(flags=["--stripe-rows", ROWS, "--threads", 1, "--drag"])
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (n BIGINT, word VARCHAR)")
    cluster.drag(cluster.most_dispensable(1)[0], sync_ms=100)
    with ThreadPoolExecutor(4 * CLIENTS) as pool:
        appends = [pool.submit(cluster.deliver, "t", "n,word\n" + "1,w\n" * ROWS) for _ in range(STRIPES)]
        unsealed = 0
        try:
            while unsealed <= MOST_UNSEALED and wait(appends, timeout=1).not_done:
                unsealed = status(cluster)["stripes"]["unsealed"]
        finally:
            pool.shutdown(cancel_futures=True)
    assert unsealed <= MOST_UNSEALED
