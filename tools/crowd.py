#!/usr/bin/env python3
"""The fleet's rehearsal on one machine: a crowd of peers, with its share of the appends and every query.

    tools/crowd.py target/release/shardcount calm rough      # 1,260 peers: 12 cores, 22 GB of memory, 5 GB of disk
    tools/crowd.py target/release/shardcount flood --rate 40000 --peers 210

Each step is one run of `bench`, which checks every answer. `flood` adds twice as many queries again for the middle
third of its time, and those are not checked. `idle` asks nothing, and by itself loads nothing.
`appends` only appends. `restart` kills all peers,
starts them again, and is then `calm`. After each step come the elections, the peers that were marked down though nobody
had hit them, and the calls between peers. The key figures of all steps are printed last.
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
DEV_FLAGS = "--stripe-rows 25000 --scrub-seconds 86400 --grace-seconds 30 --stash-mib 0".split()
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
        self.figures: list[str] = []
        self.idle_cost = (0.0, 0.0)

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

    def ask(self, *flags: object, asking: tuple[object, ...] = ()) -> "subprocess.Popen[bytes]":
        peers, rate, seconds = self.arguments.peers, self.arguments.rate, self.arguments.seconds
        appends = ["--append-rate", round(peers * ROWS_A_SECOND_A_PEER), "--producers", peers]
        asking = asking or ("--rate", rate, "--duration", seconds)
        return self.bench(*appends, *asking, "--grace", 20, "--seed", self.arguments.seed, *flags)

    def cost(self, seconds: float) -> tuple[float, float]:
        """The peers' cores and their calls a second. Reading the counters costs them CPU, so that is left out."""
        before, began = self.counters(), time.monotonic()
        cpu = sum(map(cpu_seconds, self.cluster.peers))
        time.sleep(seconds)
        cores = (sum(map(cpu_seconds, self.cluster.peers)) - cpu) / seconds
        calls = calls_in(self.counters() - before)
        return cores, show_calls(calls, time.monotonic() - began)

    def idle(self) -> Json:
        cores, calls = self.idle_cost = self.cost(self.arguments.seconds / 3)
        peers = self.arguments.peers
        self.figures.append(f"idle: {cores / peers:.3%} of a core and {calls / peers:.2f} calls a second for each peer")
        return {}

    def appends(self) -> Json:
        # A single query, which is as good as never due.
        run = self.ask("--settle-limit", 0, "--no-check", asking=("--queries", 1, "--rate", 1))
        try:
            time.sleep(3 * WARM_UP)
            cores, calls = self.cost(self.arguments.seconds / 3)
        finally:
            run.send_signal(signal.SIGINT)
        appends = self.report(run)["appends"]
        rate, (idle_cores, idle_calls) = appends["waits"]["count"] / (appends["seconds"] + WARM_UP / 2), self.idle_cost
        self.figures.append(f"appends: {rate:.0f} a second on {cores:.1f} cores; each {(cores - idle_cores) / rate * 1e3:.1f} ms of CPU and "
                            f"{(calls - idle_calls) / rate:.1f} calls, {'less' if idle_calls else 'with'} idling")
        return {}

    def restart(self) -> Json:
        return self.calm()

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
        spans = {"before": (WARM_UP, begins), "during": (begins, ends), "from 5 s after": (ends + 5, math.inf)}
        for name, (start, end) in spans.items():
            chosen = [query for query in report["queries"] + more if start <= query["due_seconds"] < end]
            self.figures.append(f"flood, {name}: {describe(chosen)}")
        return report

    def counters(self) -> Counter[str]:
        def scrape(peer: Json) -> dict[str, int]:
            link = http.client.HTTPConnection(peer["http"], timeout=3)
            try:
                link.request("GET", "/metrics", headers={"Authorization": f"Bearer {self.cluster.token}"})
                found = re.findall(r'^shardcount_(\w+)_total(?:\{\w+="(.*)"\})? (\d+)$', link.getresponse().read().decode(), re.M)
                cpu = cpu_seconds(peer)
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
        if step == self.restart:
            self.stop_restarted()
            self.cluster.stop()
            self.cluster.start()
        self.new_log_lines()
        before, began = self.counters(), time.monotonic()
        report = step()
        grown, seconds, logs = self.counters() - before, time.monotonic() - began, self.new_log_lines()
        hit = {fault["peer"] for fault in report.get("faults", [])}
        upsets = f"{len(ELECTED.findall(logs))} elections, {len(set(MARKED_DOWN.findall(logs)) - hit)} false deaths"
        total: Counter[str] = Counter()
        for name, count in grown.items():
            total[name.split(" ", 1)[1]] += count
        calls = calls_in(grown)
        print(f"in {seconds:.0f} s: {total['cpu_ms:'] / 1e3:.0f} s of CPU, {calls.total()} calls, {total['peer_stalls:']} stalls, "
              f"{total['append_hedges:']} hedged appends, {total['fragments_repaired:']} fragments moved, {upsets}")
        show_calls(calls, seconds)
        if report:
            self.figures.append(f"{step.__name__}: {key_figures(report)}; {upsets}")


def cpu_seconds(peer: Json) -> float:
    return time.clock_gettime((~peer["pid"] << 3) | 2)


def calls_in(counters: Counter[str]) -> Counter[str]:
    calls: Counter[str] = Counter()
    for name, count in counters.items():
        if call := name.partition(" peer_calls:")[2]:
            calls[call] += count
    return calls


def show_calls(calls: Counter[str], seconds: float) -> float:
    print("calls a second:", ", ".join(f"{name} {count / seconds:.0f}" for name, count in calls.most_common(24)))
    return calls.total() / seconds


def quantiles(queries: list[Json]) -> str:
    times = sorted(query["ended_ms"] for query in queries)
    return f"{len(times)} (p50 {times[len(times) // 2]:.0f}, p99 {times[math.ceil(len(times) * 0.99) - 1]:.0f})" if times else "0"


def key_figures(report: Json) -> str:
    appends, usage = report["appends"], report["usage"]
    acks = [appends["waits"][name] or math.inf for name in ("p50", "p99")]
    wrong = sum("wrong" in query["verdict"] for query in report["queries"] + report["closing_counts"])
    return (f"{describe(report['queries'])}, wrong {wrong}; ack p50 {acks[0]:.0f}, p99 {acks[1]:.0f}, "
            f"{appends['refused'] / appends['attempts']:.2%} refused; {usage['peers_cpu_seconds'] / usage['seconds']:.1f} cores, "
            f"at most {usage['most_private_bytes']['value'] / 2**20:.0f} MiB; {len(report['mishaps'])} mishaps")


def describe(queries: list[Json]) -> str:
    answered = [query for query in queries if query["snapshot"] is not None]
    refused = [query for query in queries if query["verdict"] == "refused"]
    dues = [query["due_seconds"] for query in queries]
    rate = len(answered) / (max(dues) - min(dues)) if len(dues) > 1 else 0
    failed = len(queries) - len(answered) - len(refused)
    return f"answered {quantiles(answered)}, {rate:.1f}/s, refused {quantiles(refused)}, failed {failed}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda path: Path(path).resolve())
    parser.add_argument("steps", nargs="+", choices=["idle", "appends", "calm", "rough", "flood", "restart"])
    parser.add_argument("--peers", type=int, default=1260)
    parser.add_argument("--rate", type=int, default=20_000, help="queries an hour")
    parser.add_argument("--seconds", type=int, default=45, help="of each step")
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--dir", type=Path, help="keep the cluster here, so that a later run need not load")
    parser.add_argument("--flag", action="append", default=[], help="for `dev`, as in --flag=--memory-mib=80")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        directory = arguments.dir or Path(scratch)
        flags = DEV_FLAGS + arguments.flag + ["--drag"] * ("rough" in arguments.steps)
        with Cluster(arguments.binary, directory, peers=arguments.peers, flags=flags) as cluster:
            crowd = Crowd(cluster, arguments)
            if arguments.steps != ["idle"] and not (directory / "bench.ledger").exists():
                crowd.load()
            try:
                for step in arguments.steps:
                    crowd.watch(getattr(crowd, step))
            finally:
                crowd.stop_restarted()
    print(f"\n{arguments.peers} peers, {arguments.rate} queries an hour, seed {arguments.seed}; waits in ms", *crowd.figures, sep="\n")


if __name__ == "__main__":
    main()
