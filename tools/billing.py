#!/usr/bin/env python3
"""What aggregates over aggregates cost at a month's size: in a cluster on this machine, and in DuckDB.

    shardcount dev --peers 14 --dir month --threads 1 &
    tools/billing.py month/cluster.json --duckdb month.duckdb --days 31

Each of 9,000 switches has a flow in every five minutes, and a quarter as many flows again go mostly to a few switches. So
31 days are 100 million rows in 80 million groups. The first run loads them. Later ones may ask about fewer `--days`.
CPU is that of all the peers' processes, less what they take when idle. See docs/benchmark.md.
"""
import argparse
import io
import json
import math
import os
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pyarrow.ipc

from row_cost import Json, Peers, Rows

COLUMNS = "ts TIMESTAMP NOT NULL, switch_id INT NOT NULL, bytes BIGINT NOT NULL, drops INT NOT NULL, vlan INT, port INT"
FAMILIES = "FAMILY (switch_id, bytes, drops), FAMILY (ts, vlan), FAMILY (port), INDEX (switch_id)"
SWITCHES, BUCKETS_IN_AN_APPEND = 9000, 24
FLOWS = f"""
    SELECT TIMESTAMP '2027-01-01' + to_seconds(bucket * 300 + (hash(bucket, n, 1) % 300)::INT) AS ts,
           CASE WHEN n < {SWITCHES} THEN n ELSE floor({SWITCHES} * (hash(bucket, n, 2) / 2 ** 64) ** 2.5) END::INT AS switch_id,
           (2 ** (6 + hash(bucket, n, 3) % 1800 / 100))::BIGINT AS bytes, (hash(bucket, n, 4) % 50 // 45)::INT AS drops,
           1 AS vlan, 1 AS port
    FROM range($1, $1 + {BUCKETS_IN_AN_APPEND}) AS buckets (bucket), range({SWITCHES * 5 // 4}) AS flows (n) ORDER BY ts"""
INNER = """(SELECT switch_id, time_bucket(INTERVAL '5 minutes', ts) AS t, sum({}) AS b FROM flows
            WHERE ts < TIMESTAMP '2027-01-01' + INTERVAL ':hours hours' GROUP BY 1, 2)"""
BYTES, DROPS = INNER.format("bytes"), INNER.format("drops")
QUESTIONS = {
    "p95": f"SELECT switch_id, quantile_disc(b, 0.95) FROM {BYTES} AS s GROUP BY 1 ORDER BY 1",
    "p95_of_rates": f"SELECT switch_id, quantile_disc(b * 8 / 300.0, 0.95) FROM {BYTES} AS s GROUP BY 1 ORDER BY 1",
    "peak_and_mean": f"SELECT switch_id, max(b), avg(b) FROM {BYTES} AS s GROUP BY 1 ORDER BY 1",
    "overall": f"SELECT count(*), max(b), sum(b) FROM {BYTES} AS s",
    "window": f"""SELECT switch_id, max(rise) FROM (SELECT switch_id,
        b - lag(b) OVER (PARTITION BY switch_id ORDER BY t) AS rise FROM {BYTES} AS s) AS r GROUP BY 1 ORDER BY 1""",
    "join": f"""SELECT switch_id, count(*) FROM {BYTES} AS x JOIN {DROPS} AS y USING (switch_id, t)
        WHERE y.b * 1000 > x.b GROUP BY 1 ORDER BY 1""",
}


def post(peers: Peers, path: str, body: bytes, content_type: str = "application/json", peer: int = 0) -> Json:
    headers = {"Authorization": "Bearer " + peers.about["token"], "Content-Type": content_type}
    request = urllib.request.Request(f"http://{peers.about['peers'][peer]['http']}{path}", body, headers)
    try:
        return dict(json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)))
    except urllib.error.HTTPError as error:
        return dict(json.load(error))


def load(peers: Peers, duck: duckdb.DuckDBPyConnection, days: int) -> None:
    """Into whichever of the two lacks the table."""
    for_peers = "error" not in peers.ask(f"CREATE TABLE flows ({COLUMNS}, {FAMILIES})")
    for_duck = not duck.execute("SHOW TABLES").fetchall()
    duck.execute(f"CREATE TABLE IF NOT EXISTS flows ({COLUMNS})")
    for number, first in enumerate(range(0, days * 288 * (for_peers or for_duck), BUCKETS_IN_AN_APPEND)):
        rows, body = duck.sql(FLOWS, params=[first]).to_arrow_table(), io.BytesIO()
        if for_duck:
            duck.register("arrived", rows).execute("INSERT INTO flows FROM arrived")
        with pyarrow.ipc.new_stream(body, rows.schema) as writer:
            writer.write_table(rows)
        path, arrow = f"/v1/tables/flows/rows?producer=billing&sequence={number + 1}", "application/vnd.apache.arrow.stream"
        while for_peers and "error" in (reply := post(peers, path, body.getvalue(), arrow, number % len(peers.pids))):
            print(reply)
            time.sleep(1)
    duck.execute("CHECKPOINT")


def measure(peers: Peers, request: Json) -> tuple[Json, float, int]:
    """The answer, the peers' CPU seconds, and the most MiB of private memory that one had."""
    over = threading.Event()

    def watch() -> int:
        most = 0
        while not over.wait(0.02):
            for pid in peers.pids:
                most = max(most, int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10)
        return most

    with ThreadPoolExecutor(1) as pool:
        watching, seconds, began = pool.submit(watch), peers.seconds(), time.monotonic()
        try:
            answer = post(peers, "/v1/sql", json.dumps(request).encode())
        finally:
            over.set()
        return answer, peers.seconds() - seconds - peers.idle * (time.monotonic() - began), watching.result()


def agrees(ours: Rows, theirs: Rows) -> bool:
    cells = ((a, b) for our_row, their_row in zip(ours, theirs, strict=True) for a, b in zip(our_row, their_row, strict=True))
    return len(ours) == len(theirs) and all(math.isclose(a, b) if type(b) is float else a == b for a, b in cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster", type=Path, help="the cluster.json of a cluster that is running")
    parser.add_argument("--duckdb", type=Path, required=True, help="where DuckDB keeps the rows")
    parser.add_argument("--days", type=float, default=31)
    parser.add_argument("--only", default=",".join(QUESTIONS), help="names of queries, separated by commas")
    parser.add_argument("--keys", type=json.loads, default={"hedges": False}, help="further keys of each request, as JSON")
    arguments = parser.parse_args()

    peers, duck = Peers(arguments.cluster), duckdb.connect(str(arguments.duckdb))
    duck.execute(f"SET threads = {len(os.sched_getaffinity(0))}; SET enable_progress_bar = false")
    load(peers, duck, math.ceil(arguments.days))
    print("| query | CPU s | wait s | MB sent | fullest peer, MiB | DuckDB's CPU s | same |\n|" + " --- |" * 7)
    for name in filter(None, arguments.only.split(",")):
        sql = QUESTIONS[name].replace(":hours", str(round(arguments.days * 24)))
        answer, seconds, mib = measure(peers, {"sql": sql, "timeout_ms": 600_000} | arguments.keys)
        if "error" in answer:
            print(f"| {name} | {seconds:.2f} | | | {mib} | | {answer['error']['message']} |", flush=True)
            continue
        began, stats = time.process_time(), answer["stats"]
        same = "yes" if agrees(answer["rows"], duck.execute(sql).fetchall()) else "NO"
        print(f"| {name} | {seconds:.2f} | {stats['elapsed_ms'] / 1000:.2f} | {stats['network_bytes'] / 1e6:.0f} | {mib} "
              f"| {time.process_time() - began:.2f} | {same} |", flush=True)


if __name__ == "__main__":
    main()
