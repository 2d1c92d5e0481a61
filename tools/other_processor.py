#!/usr/bin/env python3
"""Shows that a build for another processor stores, decodes and answers as this machine's does. Both must be of one commit.

    .venv/bin/python tools/other_processor.py target/release/shardcount qemu-aarch64 -L /usr/aarch64-linux-gnu ARM_BINARY

The peers are moved over to it on their old disks, first half and then all. Every answer is compared with DuckDB's.
"""
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from cluster import Cluster
from fuzzer.rounds import FLAGS, Round


def main(native, *other):
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(native).resolve(), directory, flags=FLAGS) as cluster:
        rounds, failures = [Round(cluster, 0)], []
        rounds[0].load()
        for seed, peers in enumerate([range(0, 14, 2), range(1, 14, 2)], 1):
            cluster.kill(*peers)
            for peer in peers:
                cluster.peers[peer]["argv"][:1] = other
            cluster.restart(*peers)
            cluster.await_whole()
            rounds.append(Round(cluster, seed))
            rounds[-1].load()
            for table in rounds:
                failures += table.ask(table.cases(30), threads=1)
        cluster.kill(0, 1, 2, 3)
        for table in rounds:
            failures += table.ask(table.cases(10), threads=1)
            print(f"answers by route from table {table.seed}: {dict(table.routes)}")
    print(*failures, f"{len(failures)} of 180 queries failed", sep="\n")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
