#!/usr/bin/env python3
"""What each query of the two mixes costs for each row of a week: in a cluster on this machine, and in DuckDB.

    shardcount dev --peers 14 --dir big --threads 1 &
    shardcount bench --cluster big/cluster.json --rows 40M --queries 0
    shardcount bench --cluster big/cluster.json --append-rate 0 --one-at-a-time 1 --only totals --export rows
    tools/row_cost.py big/cluster.json --rows rows --duckdb logs.duckdb

CPU is that of all the peers' processes, less what they take when idle. Each figure is a median, after one untimed run.
The last line is the geometric mean over the queries that no rollup serves. See docs/benchmark.md.
"""
import argparse
import ctypes
import json
import os
import re
import statistics
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple

EXAMPLES = Path(__file__).parents[1] / "examples" / "larchmont"
MIXES = [EXAMPLES / "queries.sql", EXAMPLES / "unforeseen.sql"]
WINDOW = re.compile(r"FROM (?:traffic|errors)\s+WHERE ts >= .*? ts < TIMESTAMP '.*?'")
# A query that takes more CPU than this is timed only once.
LONG_SECONDS = 8
LIBC = ctypes.CDLL(None)

Json = dict[str, Any]
Rows = list[Any]


class Run(NamedTuple):
    seconds: float
    read_bytes: int
    answer: Json


def cpu_seconds(pid: int) -> float:
    clock = ctypes.c_int()
    LIBC.clock_getcpuclockid(pid, ctypes.byref(clock))
    return time.clock_gettime(clock.value)


def read_bytes(pid: int) -> int:
    """From files. Sockets are read by `recv`, which the kernel does not count here."""
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


class Peers:
    def __init__(self, path: Path) -> None:
        self.about = json.loads(path.read_text())
        self.pids: list[int] = [peer["pid"] for peer in self.about["peers"]]
        # A second in which some peer seals a stripe would be subtracted from every query.
        self.idle = min(self.cores_in_use() for _ in range(5))

    def cores_in_use(self) -> float:
        seconds, began = self.seconds(), time.monotonic()
        time.sleep(1)
        return (self.seconds() - seconds) / (time.monotonic() - began)

    def seconds(self) -> float:
        return sum(map(cpu_seconds, self.pids))

    def ask(self, sql: str) -> Json:
        body = json.dumps({"sql": sql, "timeout_ms": 120_000, "hedges": False}).encode()
        url = f"http://{self.about['peers'][0]['http']}/v1/sql"
        request = urllib.request.Request(url, body, {"Authorization": "Bearer " + self.about["token"]})
        try:
            reply = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
        except urllib.error.HTTPError as error:
            reply = error
        return dict(json.load(reply))

    def run(self, sql: str) -> Run:
        read, seconds, began = sum(map(read_bytes, self.pids)), self.seconds(), time.monotonic()
        answer = self.ask(sql)
        seconds = self.seconds() - seconds - self.idle * (time.monotonic() - began)
        return Run(seconds, sum(map(read_bytes, self.pids)) - read, answer)

    def median_run(self, sql: str, times: int) -> Run:
        first = self.run(sql)
        if first.seconds > LONG_SECONDS or "rows" not in first.answer:
            return first
        return sorted((self.run(sql) for _ in range(times)), key=lambda run: run.seconds)[times // 2]

    def rows_in_window(self, sql: str) -> int:
        return int(self.ask(f"SELECT count(*) {WINDOW.findall(sql)[0]}")["rows"][0][0])

    def middling(self, column: str) -> str:
        """A value such that half of all rows have a commoner one."""
        counts = self.ask(f"SELECT {column}, count(*) AS n FROM traffic GROUP BY 1 ORDER BY n DESC, 1")["rows"]
        left = sum(count for _, count in counts) / 2
        for value, count in counts:
            if (left := left - count) <= 0:
                return str(value)
        raise SystemExit("the table has no rows")

    def parameters(self) -> dict[str, str]:
        """They depend only on the rows. The window is nearly a week, with ragged ends."""
        last = self.ask("SELECT max(date_trunc('hour', ts)) FROM traffic")["rows"][0][0]
        end = datetime.fromisoformat(last[:19]) - timedelta(minutes=37, seconds=11)
        far_ends = self.ask(
            "SELECT dst_ip, count(*) AS n FROM traffic WHERE dst_port = 22 GROUP BY 1 ORDER BY n DESC, 1 LIMIT 1000")
        return {
            ":from": f"TIMESTAMP '{end - timedelta(hours=166)}'",
            ":to": f"TIMESTAMP '{end}'",
            ":switch": self.middling("switch_id"),
            ":subscriber": self.middling("subscriber_id"),
            ":asn": self.middling("dst_asn"),
            ":address": repr([address for address, _ in far_ends["rows"] if "." in address][-1]),
            ":subnet": "'100.77.0.0/16'",
            ":region": "'harbor'",
            ":port": "443",
            ":rtt": "80000",
            ":app": "'video'",
            ":code": "'CRC_ERROR'",
            ":pattern": "'%power%'",
        }


class DuckDB:
    """Tables in order of time, in a file that a later run finds again."""

    def __init__(self, path: Path, rows: Path) -> None:
        import duckdb

        self.database = duckdb.connect(str(path))
        self.database.execute(f"SET threads = {len(os.sched_getaffinity(0))}; SET enable_progress_bar = false")
        for table in ("traffic", "errors"):
            self.database.execute(f"CREATE TABLE IF NOT EXISTS {table} AS FROM '{rows}/{table}-*.parquet' ORDER BY ts")
        self.database.execute("CHECKPOINT")

    def median_run(self, sql: str, times: int) -> tuple[float, Rows]:
        sql = sql.replace("width_bucket(duration_ms, 0, 60000, 30)", "least(duration_ms // 2000, 30) + 1")
        sql = re.sub(r"<< '(\d+\.\d+)\.0\.0/16'", r"LIKE '\1.%'", sql)
        seconds: list[float] = []
        while len(seconds) <= times and sum(seconds) < LONG_SECONDS:
            began = time.process_time()
            rows = self.database.execute(sql).fetchall()
            seconds.append(time.process_time() - began)
        return statistics.median(seconds[1:] or seconds), rows


def questions(parameters: dict[str, str]) -> Iterator[tuple[str, str]]:
    for mix in MIXES:
        for name, sql in re.findall(r"^-- (\w+) \d+ \w+\n(.*?);", mix.read_text(), re.S | re.M):
            yield name, re.sub(r"(?<![:\w]):\w+", lambda word: parameters[word[0]], sql)


def agreement(sql: str, answer: Json, theirs: Rows) -> str:
    """Whether the integers are the same. Ties may be broken either way, so of a top only the scores count."""
    def integers(rows: Rows) -> list[int]:
        return sorted(cell for row in rows for cell in (row[-1:] if "LIMIT" in sql else row) if type(cell) is int)

    if "error" in answer:
        return str(answer["error"]["code"])
    return "" if "approx" in sql else "yes" if integers(answer["rows"]) == integers(theirs) else "NO"


def is_scan(answer: Json) -> bool:
    return "coded" not in answer.get("stats", {}).get("routes", [])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster", type=Path, help="the cluster.json of a loaded cluster that is running")
    parser.add_argument("--rows", type=Path, required=True, help="what `shardcount bench --export` wrote")
    parser.add_argument("--duckdb", type=Path, required=True, help="where DuckDB keeps those rows")
    parser.add_argument("--only", help="names of queries, separated by commas")
    parser.add_argument("--times", type=int, default=3)
    arguments = parser.parse_args()

    duck, peers = DuckDB(arguments.duckdb, arguments.rows), Peers(arguments.cluster)
    ratios = []
    print("| query | ours, ns | DuckDB, ns | ratio | network, B | read, B | same |\n| --- |" + " ---: |" * 5 + " --- |")
    for name, sql in questions(peers.parameters()):
        if arguments.only and name not in arguments.only.split(","):
            continue
        rows, ours = peers.rows_in_window(sql), peers.median_run(sql, arguments.times)
        seconds, theirs = duck.median_run(sql, arguments.times)
        network = ours.answer.get("stats", {}).get("network_bytes", 0)
        figures = [ours.seconds * 1e9 / rows, seconds * 1e9 / rows, ours.seconds / seconds, network / rows]
        cells = [name, *(f"{figure:.2f}" for figure in [*figures, ours.read_bytes / rows])]
        print("|", " | ".join([*cells, agreement(sql, ours.answer, theirs)]), "|", flush=True)
        if is_scan(ours.answer):
            ratios.append(ours.seconds / seconds)
    if ratios:
        print(f"\n{len(ratios)} scans: {statistics.geometric_mean(ratios):.2f} of DuckDB's CPU, at most {max(ratios):.2f}")


if __name__ == "__main__":
    main()
