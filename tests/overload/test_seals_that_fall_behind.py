"""Promise 58: each unsealed stripe takes memory at all its members, so appends must not outrun the seals (bug 1561)."""
from concurrent.futures import ThreadPoolExecutor, wait

from recovery.lost_end import ask, status

STRIPES, ROWS, CLIENTS = 6000, 100, 64
MOST_UNSEALED = 4000  # about twice the limit, which leaves out the stripes that only a few members have yet to seal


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
