"""Promise 23: queries and appends go on while at most 4 peers are slow. The fix of 1074 covers only statements over HTTP."""
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from cluster import NDJSON, eventually
from core_tools import attempt
from record_tools import feeders_and_followers


@pytest.mark.parametrize("case", ["slow_1500", "slow_700", "control_frozen"])
def test_all_requests_go_on(start_cluster, case):
    cluster = start_cluster(peers=36, flags=["--cell-size", 18, "--drag", "--grace-seconds", 900])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n1,2\n")
    feeders, followers = eventually(lambda: feeders_and_followers(cluster), "a cell whose feeders do not vote")
    for peer in feeders:
        cluster.freeze(peer) if "frozen" in case else cluster.drag(peer, round_trip_ms=int(case[5:]))
    time.sleep(10)

    def by_a_driver(peer):
        host, port = cluster.peers[peer]["postgres"].split(":")
        try:
            with psycopg.connect(host=host, port=port, user="shardcount", dbname="shardcount", password=cluster.token, autocommit=True) as link:
                return link.execute("SELECT count(*) FROM t WHERE a = %s", [1]).fetchall()
        except psycopg.Error as error:
            return str(error)[-60:]

    kinds = {
        "query": lambda peer: cluster.rows("SELECT count(*) FROM t", peer=peer),
        "driver": by_a_driver,
        "append": lambda peer: cluster.append("t", "a,b\n1,2\n", peer=peer),
        "ignore": lambda peer: cluster.request("/v1/tables/t/rows?ignore=*", '{"a":1,"other":2}', NDJSON, peer=peer),
        "table": lambda peer: cluster.request("/v1/tables/t", peer=peer),
    }

    def repeat(job):
        (kind, peer), counts, end = job, Counter(), time.monotonic() + 20
        while time.monotonic() < end:
            reply = attempt(kinds[kind], peer)
            counts[kind, reply if isinstance(reply, str) else "ok"] += 1
            time.sleep(0.7)
        return counts

    with ThreadPoolExecutor(30) as pool:
        counts = sum(pool.map(repeat, [(kind, peer) for kind in kinds for peer in followers[:4]]), Counter())
    print("COUNTS", case, sorted(counts.items()))
    assert {outcome for _, outcome in counts} == {"ok"}
