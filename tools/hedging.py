#!/usr/bin/env python3
"""What hedges gain beside a slow peer, and what they cost beside none, on 14 peers of one thread.

    tools/hedging.py BINARY DIR load [--rows 112M]
    tools/hedging.py BINARY DIR lone [QUERY...]     one query at a time: calm, and with a peer starved or frozen
    tools/hedging.py BINARY DIR crowd [QUERY...]    overlapping queries, with hedges and without

The queries are those of the benchmark, over a week. The slow peer has the last core to itself, and a busy loop starves its
scans there. The other 13 share the rest, so give the tool 14 cores if you can. Every answer must equal the first calm one.
"""
import argparse
import contextlib
import os
import random
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "tests"))
from cluster import Cluster, Refused, eventually  # noqa: E402

SCANS = ["one_switch", "slow_flows", "top_subscribers", "subscribers_by_app", "top_networks", "top_destinations"]
CORES = sorted(os.sched_getaffinity(0))
PEERS = 14


@dataclass
class Run:
    ms: float
    mb: float
    cpus: list[float]


def questions(cluster: Any) -> dict[str, str]:
    def nth(column: str, rank: int, table: str = "traffic") -> Any:
        return cluster.rows(f"SELECT {column}, count(*) FROM {table} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {rank}")[-1][0]

    end = f"TIMESTAMP '{cluster.rows('SELECT max(ts) FROM traffic')[0][0][:19]}'"
    values = {"from": f"{end} - INTERVAL '166 hours 23 minutes 11 seconds'", "to": f"{end} + INTERVAL '3 hours'",
              "region": f"'{nth('region', 3)}'", "switch": nth("switch_id", 300), "subscriber": nth("subscriber_id", 2000),
              "port": nth("dst_port", 1), "asn": nth("dst_asn", 30), "app": f"'{nth('app', 2)}'", "rtt": 80000,
              "code": f"'{nth('code', 3, 'errors')}'", "pattern": "'%power%'"}
    found = re.findall(r"-- (\w+) \d+ \w+\n(.*?);", (ROOT / "examples/larchmont/queries.sql").read_text(), re.S)
    return {name: re.sub(r"(?<!:):(\w+)", lambda it: str(values[it[1]]), sql) for name, sql in found}


class Rig:
    """The victim holds slices of both of the large families. The root is another peer."""

    def __init__(self, cluster: Any) -> None:
        self.cluster, self.sql, self.root = cluster, questions(cluster), 0
        self.expected: dict[str, Any] = {}
        service, far_end = self.holders("subscribers_by_app"), self.holders("top_destinations")
        self.victim, self.root = min(service & far_end), min(set(range(PEERS)) - far_end)

    def holders(self, name: str) -> set[int]:
        cpus = self.ask(name, hedges=False).cpus
        return set(sorted(range(PEERS), key=lambda peer: cpus[peer])[-10:])

    def pin(self, apart: bool) -> None:
        for number, peer in enumerate(self.cluster.peers):
            for thread in Path(f"/proc/{peer['pid']}/task").iterdir():
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(int(thread.name), CORES if not apart else CORES[-1:] if number == self.victim else CORES[:-1])

    def cpus(self) -> list[float]:
        return [time.clock_gettime(~peer["pid"] << 3 | 2) * 1e3 for peer in self.cluster.peers]

    def rows_scanned(self) -> int:
        pages = (self.cluster.request("/metrics", peer=peer) for peer in range(PEERS))
        return sum(int(count) for page in pages for count in re.findall(r"(?m)^shardcount_rows_scanned_total (\d+)", page))

    def ask(self, name: str, hedges: bool = True) -> Run:
        before, answer = self.cpus(), self.cluster.ask_with({"sql": self.sql[name], "hedges": hedges}, peer=self.root)
        if self.expected.setdefault(name, answer["rows"]) != answer["rows"]:
            raise SystemExit(f"{name} got a wrong answer")
        used = [after - it for after, it in zip(self.cpus(), before, strict=True)]
        return Run(answer["stats"]["elapsed_ms"], answer["stats"]["network_bytes"] / 1e6, used)

    @contextlib.contextmanager
    def victim_is(self, condition: str) -> Iterator[None]:
        """Scans run at niceness 10, so the loop leaves them a tenth of the core, and hardly delays a ping."""
        self.pin(apart=True)
        spin = ["taskset", "-c", str(CORES[-1]), "sh", "-c", "while :; do :; done"]
        loop = subprocess.Popen(spin) if condition == "starved" else None
        try:
            with self.cluster.while_frozen(*[self.victim] * (condition == "frozen")):
                time.sleep(0.05)
                yield
        finally:
            if loop:
                loop.kill()
                loop.wait()


def lone(rig: Rig, args: argparse.Namespace) -> None:
    ways = [("calm", False), ("calm", True), ("starved", True), ("frozen", True)]
    print(f"{'ms (first, worst), CPU ms, MB':30}" + "".join(f"{way if hedges else 'calm, no hedges':>30}" for way, hedges in ways))
    for name in args.queries:
        runs: list[list[Run]] = [[] for _ in ways]
        for _ in range(args.repeats):
            for (condition, hedges), of_way in zip(ways, runs, strict=True):
                # Each query meets the fault anew.
                with rig.victim_is(condition):
                    of_way.append(rig.ask(name, hedges))
                time.sleep(0.1)
                rig.ask("errors_by_day")
        cells = (f"{median(run.ms for run in it):.0f} ({it[0].ms:.0f}, {max(run.ms for run in it):.0f}), "
                 f"{median(sum(run.cpus) for run in it):.0f}, {median(run.mb for run in it):.1f}" for it in runs)
        print(f"{name:30}" + "".join(f"{cell:>30}" for cell in cells), flush=True)


def crowd(rig: Rig, args: argparse.Namespace) -> None:
    each = sum(median(sum(rig.ask(name, hedges=False).cpus) for _ in range(3)) for name in args.queries) / len(args.queries)
    rate = args.rate or args.busy * len(CORES) * 1e3 / each
    for seed, hedges in [(turn // 2, turn % 4 in (0, 3)) for turn in range(2 * args.repeats)]:
        draw, scanned, used, began = random.Random(seed), rig.rows_scanned(), sum(rig.cpus()), time.monotonic()
        names = args.queries * round(rate * args.seconds / len(args.queries))
        draw.shuffle(names)
        with rig.victim_is(args.victim), ThreadPoolExecutor(200) as pool:
            rig.pin(apart=args.victim != "calm")
            asked = []
            for name, due in zip(names, sorted(draw.uniform(0, args.seconds) for _ in names), strict=True):
                time.sleep(max(0, began + due - time.monotonic()))
                asked.append(pool.submit(rig.ask, name, hedges))
        waits = sorted(it.result().ms for it in asked if not isinstance(it.exception(), Refused))
        cpu = (sum(rig.cpus()) - used) / len(asked)
        print(f"seed {seed}, {'hedges' if hedges else 'none':6}: p50 {median(waits):.0f}, p90 {waits[len(waits) * 9 // 10]:.0f}, worst {waits[-1]:.0f} ms;",
              f"{len(asked) - len(waits)} of {len(asked)} refused; {(rig.rows_scanned() - scanned) / len(waits) / 1e6:.1f} million rows an answer;",
              f"{cpu:.0f} ms of CPU each; {cpu * rate / 10 / len(CORES):.0f}% busy", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("step", choices=["load", "lone", "crowd"])
    parser.add_argument("queries", nargs="*", default=SCANS)
    parser.add_argument("--rows", default="112M")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--busy", type=float, default=0.8, help="the share of the cores that a crowd should need")
    parser.add_argument("--rate", type=float, help="queries a second, in place of --busy, to give two binaries the same crowd")
    parser.add_argument("--seconds", type=float, default=15, help="for how long a crowd asks")
    parser.add_argument("--victim", choices=["calm", "starved", "frozen"], default="calm", help="during a crowd")
    parser.add_argument("--flags", default="", help="more flags for `dev`, such as '--mirrors 0'")
    args = parser.parse_args()
    args.dir.mkdir(exist_ok=True)
    with Cluster(args.binary.resolve(), args.dir, peers=PEERS, flags=["--threads", 1, *args.flags.split()]) as cluster:
        cluster.await_whole()
        if args.step == "load":
            load = ["--rows", args.rows, "--small-rows", "200k", "--queries", "0"]
            subprocess.run([args.binary, "bench", "--cluster", args.dir / "cluster.json", *load], check=True)
            return
        rig = Rig(cluster)
        for name in args.queries:
            rig.ask(name, hedges=False)
        eventually(lambda: not cluster.status().get("mirrors", {}).get("pending"), "the mirrors", every=1)
        (lone if args.step == "lone" else crowd)(rig, args)


if __name__ == "__main__":
    main()
