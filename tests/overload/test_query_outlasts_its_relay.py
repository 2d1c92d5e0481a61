"""A query that has been let in is not refused by its next relay for the queues that it has filled itself (bug 2620)."""
import re
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from core_tools import attempt

ENDLESS = f"SELECT y, sum(length({'reverse(' * 20}repeat(s, 20000){')' * 20})) FROM t GROUP BY 1"
PEERS, ROOT = 28, 6
# Twice the longest time for which a relay may refuse a query, and a little more.
LET_IN = 4.5


def batches_sent_by(cluster, peer):
    return sum(map(int, re.findall(r'calls_total\{request="query\.\w*batch\w*"\} (\d+)', cluster.request("/metrics", peer=peer))))


def test_an_endless_query_runs_until_its_timeout_though_its_relay_freezes(start_cluster):
    flags = ["--cell-size", PEERS // 2, "--stripe-rows", 600, "--threads", 1, "--cpu-percent", 5, "--grace-seconds", 900]
    cluster = start_cluster(peers=PEERS, flags=flags)
    cluster.ask("CREATE TABLE t (x BIGINT, y BIGINT, s VARCHAR)")
    for first in range(0, 18_000, 600):
        cluster.deliver("t", "x,y,s\n" + "".join(f"{x},{x % 7},word {x}\n" for x in range(first, first + 600)))
    others = [peer for peer in range(PEERS) if peer != ROOT]
    before = {peer: batches_sent_by(cluster, peer) for peer in others}

    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(attempt, cluster.ask, ENDLESS, timeout_ms=15_000, peer=ROOT)
        relays = eventually(lambda: [peer for peer in others if batches_sent_by(cluster, peer) > before[peer]], "a relay")
        time.sleep(LET_IN)
        with cluster.while_frozen(relays[0]):
            assert outcome.result() == "timeout"
