#!/usr/bin/env python3
"""Real voters with the catalog of 9,000 peers and 13 months of stripes: their memory, their restarts and what they write.

    cargo build --release --bin shardcount --example fleet
    tools/fleet_voters.py target/release DIR          # 12 cores, 4 GB of memory, 5 GB of disk, some 8 minutes

The cluster has 28 peers. The example `fleet` adds 64 cells without machines to its voters' checkpoints, and then commits
appends to them at a fleet's rate. Nobody seals those, so the open appends only grow. Memory is RssAnon, read every 20 ms.
Each voter is kept to one of the cores that the tool may use, as on a switch.
The bytes written are the kernel's count of whole pages, which it does not keep for a directory in memory.
"""
import argparse
import contextlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import Cluster, eventually, program

PEERS, DAY = 28, 86_400
ROLLUPS = {"traffic": 3, "errors": 2}
Figures = dict[str, Any]


class Voters:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.all = [int(name[1:]) for name in cluster.status()["catalog"]["voters"]]
        for voter, core in zip(self.all, itertools.cycle(sorted(os.sched_getaffinity(0)))):
            cluster.peers[voter]["argv"][:0] = ["taskset", "-c", str(core)]
        self.peaks: dict[int, float] = {}
        threading.Thread(target=self.watch_memory, daemon=True).start()

    def watch_memory(self) -> None:
        while True:
            time.sleep(0.02)
            for voter in self.all:
                with contextlib.suppress(OSError, IndexError):
                    self.peaks[voter] = max(self.peaks.get(voter, 0), self.cluster.memory_mib(voter, "RssAnon"))

    def file(self, peer: int) -> str:
        argv = self.cluster.peers[peer]["argv"]
        return str(argv[argv.index("--config") + 1])

    def metric(self, peer: int, name: str) -> float:
        lines = self.cluster.request("/metrics", peer=peer).splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(f"shardcount_{name} "))

    def bytes_written(self, voter: int) -> int:
        return int(Path(f"/proc/{self.cluster.peers[voter]['pid']}/io").read_text().split("\nwrite_bytes:")[1].split()[0])

    def cpu_seconds(self, voter: int) -> float:
        return time.clock_gettime(~self.cluster.peers[voter]["pid"] << 3 | 2)

    def measure(self, name: str, step: Callable[[], Figures]) -> None:
        self.peaks = {}
        figures = step()
        print(json.dumps({"step": name, **figures, "peak_mib": round(max(self.peaks.values()))}), flush=True)

    def start(self, peers: list[int]) -> Figures:
        """Starts killed peers, and waits until the voters among them vote."""
        began, voters = time.monotonic(), [peer for peer in peers if peer in self.all]
        self.cluster.restart(*peers, wait=False)
        eventually(lambda: all(self.metric(voter, "ready") for voter in voters), "the voters to come back")
        seconds, cpu = time.monotonic() - began, max(map(self.cpu_seconds, voters))
        time.sleep(2)
        return {"seconds": round(seconds, 1), "most_cpu_seconds": round(cpu, 1)}

    def restart(self, peers: list[int]) -> Figures:
        self.cluster.kill(*peers)
        return self.start(peers)

    def bear(self, seconds: int, counts: list[list[int]]) -> Figures:
        """`counts` gains the commits and the failures so far, each second."""
        before, first, began = [self.bytes_written(voter) for voter in self.all], counts[-1], time.monotonic()
        time.sleep(seconds)
        written = max(self.bytes_written(voter) - earlier for voter, earlier in zip(self.all, before, strict=True))
        took, folder = time.monotonic() - began, Path(self.cluster.peers[self.all[0]]["dir"], "catalog")
        return {
            "commits_a_second": round((counts[-1][0] - first[0]) / took), "failed": counts[-1][1] - first[1],
            "gb_a_day": round(written / took * DAY / 1e9, 1),
            "files_mib": {file.name: round(file.stat().st_size / 2**20, 1) for file in folder.glob("[cl]*")},
            "catalog_mib": round(self.metric(self.all[0], "memory_catalog_bytes") / 2**20),
            "in_use_mib": round(self.metric(self.all[0], "memory_used_bytes") / 2**20),
        }


def run(cluster: Cluster, arguments: argparse.Namespace) -> None:
    for table, rollups in ROLLUPS.items():
        cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP NOT NULL, a INT, b INT, c INT, FAMILY one (a, b), FAMILY two (ts), FAMILY three (c))")
        for number in range(rollups):
            cluster.ask(f"CREATE ROLLUP {table}_{number} AS SELECT date_trunc('hour', ts), sum(b + {number}) FROM {table} GROUP BY 1")
    eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
    voters, fleet = Voters(cluster), arguments.release / "examples/fleet"
    writer = max(set(range(PEERS)) - set(voters.all))
    others = [peer for peer in range(PEERS) if peer != writer]
    cluster.kill(*range(PEERS))
    subprocess.run([fleet, "fill", str(arguments.stripes), str(arguments.open), *map(voters.file, voters.all)], check=True)
    voters.measure("first start", lambda: voters.start(others))

    with program(fleet, "commit", arguments.rate, voters.file(writer), stdout=subprocess.PIPE) as commits:
        counts = [[0, 0]]
        lines = ([int(word) for word in line.split()] for line in commits.stdout)
        threading.Thread(target=counts.extend, args=[lines], daemon=True).start()
        eventually(lambda: counts[-1][0] > 0, "the first commits")
        voters.measure("commits", lambda: voters.bear(arguments.seconds, counts))
        voters.measure("four restart", lambda: voters.restart(voters.all[-4:]))
        voters.measure("blackout", lambda: voters.restart(others))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("release", type=Path, help="the folder with the binary and its examples")
    parser.add_argument("directory", type=Path, help="is made, and removed at the end")
    parser.add_argument("--stripes", type=int, default=4_866_048)
    parser.add_argument("--open", type=int, default=3_200_000, help="appends in open stripes at the start; a fleet has at most so many")
    parser.add_argument("--rate", type=int, default=3600, help="commits a second")
    parser.add_argument("--seconds", type=int, default=360, help="of commits, before the restarts")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    try:
        flags = ["--cell-size", PEERS // 2, "--threads", 1]
        with Cluster(arguments.release / "shardcount", arguments.directory, PEERS, flags) as cluster:
            run(cluster, arguments)
    finally:
        shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
