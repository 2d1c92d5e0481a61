"""In a large cell, a relay asks a dashboard's members through a few heads, and needs none of those."""
import re
from collections import Counter

from cluster import eventually

PEERS, FEW_MEMBERS, ROWS = 70, 56, 200
# Each append has three hours, so the window's ends cut every stripe.
APPEND = [(n * 54, n % 7, n) for n in range(ROWS)]
FIRST, LAST = 1_000, 9_000
SEEN = [[v for second, key, v in APPEND if key == k and FIRST <= second < LAST] for k in range(7)]


def at(second):
    return f"2027-01-04 {second // 3600:02}:{second // 60 % 60:02}:{second % 60:02}"


def calls(cluster, peer):
    found = re.findall(r'calls_total\{request="query\.(\w+)"\} (\d+)', cluster.request("/metrics", peer=peer))
    return Counter({name: int(count) for name, count in found})


def test_heads_spare_the_relay_its_calls_and_may_fail(start_cluster):
    cluster = start_cluster(peers=PEERS, flags=["--stripe-rows", ROWS, "--grace-seconds", 3600])
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, k INT, v BIGINT)")
    cluster.ask("CREATE ROLLUP r AS SELECT date_trunc('hour', ts), k, count(*), sum(v) FROM t GROUP BY 1, 2")
    [root], appends = cluster.most_dispensable(1), 0

    def ask():
        sql = f"SELECT k, count(*), sum(v) FROM t WHERE ts >= '{at(FIRST)}' AND ts < '{at(LAST)}' GROUP BY 1 ORDER BY 1"
        answer = eventually(lambda: cluster.ask(sql, peer=root), "an answer")
        assert answer["rows"] == [[k, appends * len(values), appends * sum(values)] for k, values in enumerate(SEEN)]
        return answer["stats"]

    # A cell gets more groups as its data grows.
    while appends < 70 or ask()["peers_asked"] <= FEW_MEMBERS:
        assert appends < 1000
        for _ in range(10):
            cluster.deliver("t", "ts,k,v\n" + "".join(f"{at(second)},{k},{v}\n" for second, k, v in APPEND))
            appends += 1

    def heads_of_a_cheap_round():
        before, stats = calls(cluster, root), ask()
        made = calls(cluster, root) - before
        if "coded" not in stats["routes"] or not made["branch"] or made["census"] + made["numbered_batch"] >= FEW_MEMBERS:
            return None
        heads = [peer for peer in cluster.healthy() if peer != root and calls(cluster, peer)["batch"]]
        return len(heads) >= 2 and heads

    heads = eventually(heads_of_a_cheap_round, "a round that goes through heads")
    member = max(set(cluster.healthy()) - {root, *heads})
    with cluster.while_frozen(heads[0], member):
        ask()
        cluster.kill(heads[1])
        ask()
        ask()
    ask()
