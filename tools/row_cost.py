#!/usr/bin/env python3
"""What each query costs for each row in its window: in a cluster on this machine, in DuckDB, and if asked in ClickHouse.

    shardcount bench --load feed --rows 20M --peers 14 --dir feed/cluster --export feed/rows --queries 0 -- --threads 1
    tools/row_cost.py feed/cluster --binary target/release/shardcount
    tools/row_cost.py feed/cluster --binary target/release/shardcount --queries mine.sql --clickhouse    # after `pip install chdb`

With --binary it runs a copy of a stopped cluster, and leaves the original as it is. Without, give the cluster.json of a running one.

A file of queries has the form of examples/larchmont/queries.sql. Give each an ORDER BY, and a top its score last. A line
`-- duckdb: OLD => NEW` or `-- clickhouse: OLD => NEW` right after a query changes its text for that engine.

CPU is that of all the peers' processes, less what they take when idle. Each figure is a median, after one untimed run.
Answers are compared with DuckDB's exact ones, and a difference fails the run. See docs/benchmark.md.
"""
import argparse
import contextlib
import ctypes
import json
import math
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import copies
from engines import LONG_SECONDS, ClickHouse, DuckDB, agreement, median_seconds

EXAMPLES = Path(__file__).parents[1] / "examples" / "larchmont"
MIXES = [EXAMPLES / "queries.sql", EXAMPLES / "unforeseen.sql"]
WINDOW = re.compile(r"FROM (?:traffic|errors)\s+WHERE ts >= .*? ts < TIMESTAMP '.*?'")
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
        window = WINDOW.search(sql) or re.search(r"FROM (?:traffic|errors)", sql) or ["FROM traffic"]
        return int(self.ask(f"SELECT count(*) {window[0]}")["rows"][0][0])

    def middling(self, column: str) -> str:
        """A value such that half of all rows have a commoner one."""
        counts = self.ask(f"SELECT {column}, count(*) AS n FROM traffic GROUP BY 1 ORDER BY n DESC, 1")["rows"]
        left = sum(count for _, count in counts) / 2
        for value, count in counts:
            if (left := left - count) <= 0:
                return str(value)
        raise SystemExit("the table has no rows")

    def parameters(self) -> dict[str, str]:
        """They depend only on the rows. The window is nearly a week, and ends within a minute just before the last row."""
        last = self.ask("SELECT max(date_trunc('minute', ts)) FROM traffic")["rows"][0][0]
        end = datetime.fromisoformat(last[:19]) - timedelta(seconds=131)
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


def questions(file: Path, parameters: dict[str, str]) -> Iterator[tuple[str, dict[str, str]]]:
    """Each one's name, and its text for each engine."""
    for name, sql, notes in re.findall(r"^-- (\w+) \d+ \w+\n(.*?);((?:\n-- \w+: [^\n]*)*)", file.read_text(), re.S | re.M):
        texts = dict.fromkeys(["ours", "duckdb", "clickhouse"], sql)
        for engine, old, new in re.findall(r"-- (\w+): (.*) => (.*)", notes):
            texts[engine] = texts[engine].replace(old, new)
        yield name, {engine: re.sub(r"(?<![:\w']):[a-z]\w*", lambda word: parameters[word[0]], text) for engine, text in texts.items()}


def measure(peers: Peers, duck: DuckDB, house: ClickHouse | None, texts: dict[str, str], times: int) -> Json:
    rows, run = peers.rows_in_window(texts["ours"]), peers.median_run(texts["ours"], times)
    seconds = [run.seconds, median_seconds(partial(duck.ask, texts["duckdb"]), times)]
    try:
        seconds += [median_seconds(partial(house.ask, texts["clickhouse"]), times)] if house else []
    except RuntimeError as refusal:
        print(f"ClickHouse refused the next query: {str(refusal)[:100]}", file=sys.stderr)
        seconds.append(math.inf)
    stats, error = run.answer.get("stats", {}), run.answer.get("error")
    return {
        "sql": texts["ours"], "rows": rows, "ns": [each * 1e9 / rows for each in seconds],
        "bytes": [stats.get("network_bytes", 0) / rows, run.read_bytes / rows], "scan": "coded" not in stats.get("routes", []),
        "same": f"NO: {error['message']}" if error else agreement(texts["ours"], run.answer["rows"], duck.exactly(texts["duckdb"])),
    }


def summary(results: list[Json]) -> str:
    """Geometric means over the queries that no rollup serves."""
    scans = [result["ns"] for result in results if result["scan"]]
    if not scans:
        return "no scans"
    ratios = [ns[0] / ns[1] for ns in scans]
    text = f"{len(scans)} scans: {statistics.geometric_mean(ratios):.2f} of DuckDB's CPU, at most {max(ratios):.2f}"
    return text + (f"; {statistics.geometric_mean(ns[0] / min(ns[1:]) for ns in scans):.2f} of the better engine's" if len(scans[0]) > 2 else "")


def compare(description: Path, arguments: argparse.Namespace, scratch: Path) -> bool:
    """Prints the table, and says whether all answers were right."""
    home = (arguments.cluster if arguments.binary else arguments.cluster.parent).resolve().parent
    rows = arguments.rows or home / "rows"
    duck = DuckDB(arguments.duckdb or home / "logs.duckdb", rows)
    house = ClickHouse(home / "clickhouse", rows, scratch) if arguments.clickhouse else None
    peers, results = Peers(description), {}
    parameters = peers.parameters()
    heading = ["ours, ns", "DuckDB, ns", *["ClickHouse, ns"] * bool(house), "over DuckDB", "network, B", "read, B"]
    print("| query |", " | ".join(heading), "| same |\n| --- |" + " ---: |" * len(heading) + " --- |")
    for file in arguments.queries or MIXES:
        for name, texts in questions(file, parameters):
            if not arguments.only or name in arguments.only.split(","):
                result = results[name] = measure(peers, duck, house, texts, arguments.times)
                figures = [*result["ns"], result["ns"][0] / result["ns"][1], *result["bytes"]]
                print("|", " | ".join([name, *(f"{figure:.2f}" for figure in figures), result["same"]]), "|", flush=True)
    print("\n" + summary(list(results.values())))
    if arguments.json:
        arguments.json.write_text(json.dumps(results, indent=1))
    return not any(result["same"].startswith("NO") for result in results.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster", type=Path, help="a stopped cluster's folder, or a running one's cluster.json")
    parser.add_argument("--binary", type=Path, help="runs a copy of the stopped cluster, upgraded to this binary's version")
    parser.add_argument("--keep", type=Path, help="where the copy stays for the next run")
    parser.add_argument("--flag", action="append", default=[], help="for the copy's `dev`, as in --flag=--threads=2")
    parser.add_argument("--run", help="a shell command to run beside the copy instead, with SHARDCOUNT_CLUSTER set")
    parser.add_argument("--rows", type=Path, help="what `shardcount bench --export` wrote [default: `rows` beside the cluster's folder]")
    parser.add_argument("--duckdb", type=Path, help="where DuckDB keeps those rows [default: `logs.duckdb` there]")
    parser.add_argument("--clickhouse", action="store_true", help="time ClickHouse too")
    parser.add_argument("--queries", type=Path, action="append", help="a file of queries [default: both mixes]")
    parser.add_argument("--only", help="names of queries, separated by commas")
    parser.add_argument("--times", type=int, default=3)
    parser.add_argument("--json", type=Path, help="also write the figures, and each query's text, to this file")
    arguments = parser.parse_args()

    with contextlib.ExitStack() as stack:
        description = arguments.cluster
        if arguments.binary:
            copies.isolate()
            description = stack.enter_context(copies.running(arguments.cluster, arguments.binary, arguments.keep, arguments.flag))
        if arguments.run:
            sys.exit(subprocess.run(arguments.run, shell=True, env=os.environ | {"SHARDCOUNT_CLUSTER": str(description)}).returncode)
        sys.exit(not compare(description, arguments, Path(stack.enter_context(tempfile.TemporaryDirectory()))))


if __name__ == "__main__":
    main()
