#!/usr/bin/env python3
"""The main job on a small cell whose peers are as limited as real switches, on one machine.

    tools/cell.py target/release/shardcount --queries 400 [more flags for bench]

Each of 28 peers has one compute thread, a link of 100 MB a second, and its share of a real week. Half have a core to
themselves, and half share one with another. It needs 24 cores and 15 GB of disk. SHARDCOUNT_BENCH names another
binary to run `bench` with, so that an older one can be measured.
"""
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import Cluster

PEERS, CORES, ROWS_A_PEER, LINK_KIB_S = 28, 21, 8_140_000, 100_000


def main(binary, *flags):
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as dir:
        with Cluster(Path(binary).resolve(), Path(dir), peers=PEERS, flags=["--drag", "--threads", 1]) as cluster:
            bench = [os.environ.get("SHARDCOUNT_BENCH", binary), "bench", "--cluster", f"{dir}/cluster.json"]
            load = ["--rows", str(PEERS * ROWS_A_PEER), "--small-rows", "1M", "--queries", "0"]
            subprocess.run(bench + load, stdout=subprocess.DEVNULL, check=True)
            for number, peer in enumerate(cluster.peers):
                cluster.drag(number, link_kib_s=LINK_KIB_S)
                for thread in Path(f"/proc/{peer['pid']}/task").iterdir():
                    os.sched_setaffinity(int(thread.name), [cores[number % CORES]])
            os.sched_setaffinity(0, cores[CORES:])
            meanwhile = ["--append-rate", "375", "--producers", str(PEERS), "--grace", "20", "--give-up", "100"]
            return subprocess.run(bench + meanwhile + list(flags)).returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
