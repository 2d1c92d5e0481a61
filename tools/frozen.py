#!/usr/bin/env python3
"""Times a dashboard query with ragged edges on 14 peers: calm, and just after 4 of them have been frozen.

    tools/frozen.py target/release/shardcount

A row is appended before every query, so the query reads an open stripe and its root has news to fetch.
"""
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import Cluster, eventually

TRIALS, ROWS, DAYS = 30, 50_000, 7
SQL = """SELECT region, count(*), sum(bytes) FROM t
         WHERE ts >= '2027-01-01 03:17:21' AND ts < '2027-02-01' GROUP BY 1 ORDER BY 1"""


def rows(day, count):
    row = lambda: (f"2027-01-0{day} {random.randrange(24):02}:{random.randrange(60):02}:{random.randrange(60):02},"
                   f"r{random.randrange(12)},{random.randrange(10**6)},{random.randrange(10**6)}\n")
    return "ts,region,bytes,other\n" + "".join(row() for _ in range(count))


def main(binary):
    with tempfile.TemporaryDirectory() as dir, Cluster(Path(binary).resolve(), Path(dir), flags=["--stripe-rows", ROWS]) as cluster:
        cluster.ask("CREATE TABLE t (ts TIMESTAMP, region VARCHAR, bytes BIGINT, other BIGINT)")
        cluster.ask("CREATE ROLLUP r AS SELECT date_trunc('hour', ts), region, sum(bytes) FROM t GROUP BY 1, 2")
        for day in range(1, DAYS + 1):
            cluster.deliver("t", rows(day, ROWS))
        eventually(lambda: "coded" in cluster.ask(SQL)["stats"]["routes"], "the rollup")
        time.sleep(3)
        for peer in range(14):
            expected = cluster.rows(SQL, peer=peer)
        waits = {"calm": [], "4 just frozen": []}
        for _ in range(TRIALS):
            for kind, times in waits.items():
                root, *others = random.sample(range(14), 5)
                cluster.deliver("t", rows(DAYS, 1))
                with cluster.while_frozen(*([] if kind == "calm" else others)):
                    answer = cluster.ask(SQL, peer=root)
                assert sum(row[1] for row in answer["rows"]) == sum(row[1] for row in expected) + 1
                expected = answer["rows"]
                times.append(answer["stats"]["elapsed_ms"])
                time.sleep(0.3)
        for kind, times in waits.items():
            print(f"{kind}: median {statistics.median(times):.1f} ms, from {min(times):.1f} to {max(times):.1f}")


if __name__ == "__main__":
    main(sys.argv[1])
