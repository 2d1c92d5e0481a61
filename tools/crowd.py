#!/usr/bin/env python3
"""The fleet's rehearsal on one machine: a crowd of peers, with its share of the appends and every query.

    tools/crowd.py target/release/shardcount calm rough      # 1,260 peers: 12 cores, 22 GB of memory, 5 GB of disk
    tools/crowd.py target/release/shardcount flood --rate 40000 --peers 210

Each step is one run of `bench`, which checks every answer. `flood` adds twice as many queries again for the middle
third of its time, and those are not checked. `idle` asks nothing. After each step come the elections, the peers that
were marked down though nobody had hit them, and the calls between peers.
"""
import argparse
import contextlib
import http.client
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import Cluster

ROWS_A_PEER, SMALL_ROWS_A_PEER, ROWS_A_SECOND_A_PEER = 16_667, 80, 40 / 3
DEV_FLAGS = "--stripe-rows 25000 --scrub-seconds 86400 --grace-seconds 30 --stash-mib 1".split()
# `bench` begins to ask once every producer has sent.
WARM_UP = 5
MARKED_DOWN = re.compile(r"has come or gone peer=(p\d+) up=false")
ELECTED = re.compile(r"leading the catalog")
Json = dict[str, Any]


class Crowd:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster, self.arguments, self.directory = cluster, arguments, Path(cluster.directory)
        self.read_to: dict[Path, int] = {}
        self.restarted: list[int] = []

    def bench(self, *flags: object, home: Path | None = None) -> "subprocess.Popen[bytes]":
        home = home or self.directory
        command = [self.arguments.binary, "bench", "--cluster", home / "cluster.json", "--json", home / "report.json"]
        return subprocess.Popen([*map(str, [*command, *flags])], stdout=(home / "report.txt").open("w"))

    def report(self, run: "subprocess.Popen[bytes]", home: Path | None = None) -> Json:
        run.wait()
        home = home or self.directory
        shown = ("dashboard ", "adhoc ", "heavy ", "all ", "queries:", "appends", "  ack", "timed", "p99", "MISHAP", "WRONG")
        print(*(line for line in (home / "report.txt").read_text().splitlines() if line.startswith(shown)), sep="\n")
        report: Json = json.loads((home / "report.json").read_text())
        return report

    def load(self) -> None:
        peers = self.arguments.peers
        rows = ["--rows", peers * ROWS_A_PEER, "--small-rows", peers * SMALL_ROWS_A_PEER]
        if self.bench(*rows, "--queries", 0, "--settle-limit", 30, "--load-window", peers * 100, "--load-limit", 200, "--seed", self.arguments.seed).wait():
            print("the load did not go as it was asked for")

    def ask(self, *flags: object) -> "subprocess.Popen[bytes]":
        peers, rate, seconds = self.arguments.peers, self.arguments.rate, self.arguments.seconds
        appends = ["--append-rate", round(peers * ROWS_A_SECOND_A_PEER), "--producers", peers]
        return self.bench(*appends, "--rate", rate, "--duration", seconds, "--grace", 20, "--seed", self.arguments.seed, *flags)

    def idle(self) -> Json:
        time.sleep(self.arguments.seconds / 3)
        return {}

    def calm(self) -> Json:
        return self.report(self.ask())

    def rough(self) -> Json:
        run = self.ask("--rough", "--outage", 20)
        try:
            return self.report(run)
        finally:
            # `dev` does not stop the peers that `bench` has restarted.
            peers = json.loads((self.directory / "cluster.json").read_text())["peers"]
            self.restarted += [new["pid"] for old, new in zip(self.cluster.peers, peers, strict=True) if old["pid"] != new["pid"]]
            self.cluster.peers = peers

    def stop_restarted(self) -> None:
        for pid in {peer["pid"] for peer in self.cluster.peers}.intersection(self.restarted):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def flood(self) -> Json:
        home, third = self.directory / "flood", self.arguments.seconds // 3
        home.mkdir(exist_ok=True)
        for name in ("cluster.json", "bench.ledger"):
            shutil.copy(self.directory / name, home)
        # Neither may wait for seals first, or their clocks would not agree.
        usual, begins = self.ask("--settle-limit", 0), WARM_UP + third
        time.sleep(begins)
        flags = ["--append-rate", 0, "--rate", 2 * self.arguments.rate, "--duration", third, "--no-check"]
        flags += ["--settle-limit", 0, "--grace", 20]
        more = self.report(self.bench(*flags, home=home), home)["queries"]
        report = self.report(usual)
        more = [query | {"due_seconds": query["due_seconds"] + begins} for query in more]
        ends = max(query["due_seconds"] for query in more)
        spans = {"before": (WARM_UP, begins), "flood": (begins, ends), "from 5 s after": (ends + 5, math.inf)}
        for name, (start, end) in spans.items():
            describe(name, [query for query in report["queries"] + more if start <= query["due_seconds"] < end])
        return report

    def counters(self) -> Counter[str]:
        def scrape(peer: Json) -> dict[str, int]:
            link = http.client.HTTPConnection(peer["http"], timeout=3)
            try:
                link.request("GET", "/metrics", headers={"Authorization": f"Bearer {self.cluster.token}"})
                found = re.findall(r'^shardcount_(\w+)_total(?:\{\w+="(.*)"\})? (\d+)$', link.getresponse().read().decode(), re.M)
                cpu = time.clock_gettime((~peer["pid"] << 3) | 2)
            except (OSError, http.client.HTTPException):
                return {}
            counts = {f"{name}:{label}": int(count) for name, label, count in found} | {"cpu_ms:": int(cpu * 1e3)}
            return {f"{peer['pid']} {name}": count for name, count in counts.items()}

        with ThreadPoolExecutor(16) as pool:
            return Counter({name: count for counts in pool.map(scrape, self.cluster.peers) for name, count in counts.items()})

    def new_log_lines(self) -> str:
        texts = []
        for log in self.directory.glob("**/*.log"):
            with log.open(errors="replace") as file:
                file.seek(self.read_to.get(log, 0))
                texts.append(file.read())
                self.read_to[log] = file.tell()
        return "".join(texts)

    def watch(self, step: Callable[[], Json]) -> None:
        print(f"\n== {step.__name__}")
        self.new_log_lines()
        before, began = self.counters(), time.monotonic()
        report = step()
        grown, seconds, logs = self.counters() - before, time.monotonic() - began, self.new_log_lines()
        hit = {fault["peer"] for fault in report.get("faults", [])}
        print(f"elections: {len(ELECTED.findall(logs))}; false deaths: {len(set(MARKED_DOWN.findall(logs)) - hit)}")
        total: Counter[str] = Counter()
        for name, count in grown.items():
            total[name.split(" ", 1)[1]] += count
        calls = Counter({name.split(":")[1]: count for name, count in total.items() if name.startswith("peer_calls:")})
        print(f"in {seconds:.0f} s: {total['cpu_ms:'] / 1e3:.0f} s of CPU, {calls.total()} calls, {total['peer_stalls:']} stalls, "
              f"{total['append_hedges:']} hedged appends, {total['fragments_repaired:']} fragments moved")
        print("calls a second:", ", ".join(f"{name} {count / seconds:.0f}" for name, count in calls.most_common(16)))


def describe(name: str, queries: list[Json]) -> None:
    def waits(chosen: list[Json]) -> str:
        times = sorted(query["ended_ms"] for query in chosen)
        return f"{len(times)} in {times[len(times) // 2]:.0f} ms at the median and {times[-1]:.0f} at worst" if times else "none"

    answered = [query for query in queries if query["snapshot"] is not None]
    refused = [query for query in queries if query["verdict"] == "refused"]
    dues = [query["due_seconds"] for query in queries]
    rate = len(answered) / (max(dues) - min(dues)) if len(dues) > 1 else 0
    print(f"{name}: answered {waits(answered)}, {rate:.1f} a second, {dict(Counter(query['class'] for query in answered))}; "
          f"refused {waits(refused)}; failed {len(queries) - len(answered) - len(refused)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda path: Path(path).resolve())
    parser.add_argument("steps", nargs="+", choices=["idle", "calm", "rough", "flood"])
    parser.add_argument("--peers", type=int, default=1260)
    parser.add_argument("--rate", type=int, default=20_000, help="queries an hour")
    parser.add_argument("--seconds", type=int, default=45, help="of each step")
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--dir", type=Path, help="keep the cluster here, so that a later run need not load")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        directory = arguments.dir or Path(scratch)
        flags = DEV_FLAGS + ["--drag"] * ("rough" in arguments.steps)
        with Cluster(arguments.binary, directory, peers=arguments.peers, flags=flags) as cluster:
            crowd = Crowd(cluster, arguments)
            if not (directory / "bench.ledger").exists():
                crowd.load()
            try:
                for step in arguments.steps:
                    crowd.watch(getattr(crowd, step))
            finally:
                crowd.stop_restarted()


if __name__ == "__main__":
    main()
