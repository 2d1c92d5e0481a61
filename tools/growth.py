#!/usr/bin/env python3
"""Grows a cluster of real peers to so many stripes, and prints what the same work costs at each size.

    tools/growth.py target/release/shardcount /dev/shm/growth --stripes 3000,30000                # 6 minutes of CPU, 3 GB
    tools/growth.py target/release/shardcount /dev/shm/growth --stripes 30000,300000 --peers 140  # 80 minutes of CPU, 31 GB

Each append is one stripe of 20 rows, and a day has the same number at every size. So whatever an append, idling, a query of
the last day or a status costs more at a later size is the price of older stripes. Each query is also asked over all the stripes, from
within the first hour to within the last. Every answer is checked. At the end it prints the last size's costs as multiples of the
first's, and a peer is killed for good, to time the repair. A stripe takes up to 28 blocks and 28 inodes.
"""
import argparse
import itertools
import json
import multiprocessing
import os
import random
import shutil
import statistics
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import PATIENCE, Cluster, eventually

ROWS, START, DAY, STRIPES_A_DAY = 20, 1_600_041_600, 86_400, 600
# An append waits for the catalog's next entry, so it takes many at once to keep the cores busy.
PROCESSES, WRITERS_EACH = len(os.sched_getaffinity(0)) // 4 + 1, 48
GRACE_SECONDS = 10
# Uneven loads are left for 10 s, and then evened out in batches.
QUIET_SECONDS = 13
YOUNG = 2000
# For so long after its last work a peer frees caches and tidies up. The slowest of its frequent chores comes every 90 s.
WINDING_DOWN_SECONDS, IDLE_SAMPLES, SAMPLE_SECONDS = 270, 9, 10
TABLE = ("CREATE TABLE {} (ts TIMESTAMP NOT NULL, app INT NOT NULL, dst INT NOT NULL, bytes BIGINT NOT NULL, port INT NOT NULL,"
         " FAMILY a (app, bytes), FAMILY b (dst), FAMILY c (ts, port))")
ROLLUPS = ["count(*), sum(bytes) FROM t GROUP BY 1", "app, sum(bytes) FROM t GROUP BY 1, 2", "port, count(*) FROM t GROUP BY 1, 2"]
APP, DST, BYTES, PORT = range(4)
# Each sums the bytes by a key, of the rows that pass a filter.
QUERIES: dict[str, tuple[str, int, Callable[[list[int]], bool]]] = {
    "dashboard": ("SELECT app, sum(bytes) FROM t WHERE {} GROUP BY 1", APP, lambda _: True),
    "adhoc": ("SELECT app, sum(bytes) FROM t WHERE {} AND port = 3 AND bytes > 500 GROUP BY 1", APP,
              lambda row: row[PORT] == 3 and row[BYTES] > 500),
    "heavy": ("SELECT dst, sum(bytes) FROM t WHERE {} GROUP BY 1", DST, lambda _: True),
}
Figures = dict[str, Any]


def time_of(stripe: int) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(START + stripe * DAY // STRIPES_A_DAY))


def rows_of(stripe: int) -> list[list[int]]:
    bits = random.Random(stripe).getrandbits
    return [[bits(3), bits(1 + bits(3)), bits(10), bits(3)] for _ in range(ROWS)]


def sums_of(stripes: range) -> dict[str, Counter[int]]:
    """Each query's answer."""
    sums: dict[str, Counter[int]] = {name: Counter() for name in QUERIES}
    for row in itertools.chain.from_iterable(map(rows_of, stripes)):
        for name, (_, key, passes) in QUERIES.items():
            if passes(row):
                sums[name][row[key]] += row[BYTES]
    return sums


def sql_of(name: str, stripes: range) -> str:
    return QUERIES[name][0].format(f"ts >= '{time_of(stripes.start)}' AND ts < '{time_of(stripes.stop)}'")


def multiples(first: Figures, last: Figures) -> Figures:
    plain = {key: last[key] / first[key] for key in ("idle_percent_a_peer", "stripe_cpu_ms", "append_cpu_ms", "status_cpu_ms")}
    queries = {name: last[name]["cpu_ms"] / first[name]["cpu_ms"] for name in QUERIES}
    return {"multiples": {key: round(multiple, 2) for key, multiple in (plain | queries).items()}}


class Growth:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.stripes, self.idle_cores = cluster, 0, 0.0
        # Those with the last numbers have no vote.
        *_, self.restarted, self.root = range(len(cluster.peers))
        cluster.ask(TABLE.format("t"))
        for number, rollup in enumerate(ROLLUPS):
            cluster.ask(f"CREATE ROLLUP r{number} AS SELECT date_trunc('hour', ts), {rollup}")

    def cpu_seconds(self, peers: Iterable[int] | None = None) -> float:
        return sum(time.clock_gettime(~self.cluster.peers[peer]["pid"] << 3 | 2) for peer in peers or self.cluster.healthy())

    def cost(self, work: Callable[[], object], times: float) -> float:
        """The whole cluster's milliseconds of CPU for each of so many `times`, besides those of idling."""
        before, began = self.cpu_seconds(), time.monotonic()
        work()
        return round((self.cpu_seconds() - before - self.idle_cores * (time.monotonic() - began)) / times * 1000, 2)

    def metric(self, peer: int, name: str) -> float:
        lines = self.cluster.request("/metrics", peer=peer).splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(f"shardcount_{name} "))

    def send(self, table: str, producer: str, stripe: int, rows: int) -> None:
        body = "ts,app,dst,bytes,port\n" + "".join(f"{time_of(stripe)},{','.join(map(str, row))}\n" for row in rows_of(stripe)[:rows])
        sequence, peer = stripe + 1, self.root - stripe % (len(self.cluster.peers) // 14)
        eventually(lambda: self.cluster.append(table, body, producer=producer, sequence=sequence, peer=peer), "an acknowledgement")

    def grow(self, stripes: int) -> None:
        """A young cell forms its homes as it grows. If appends outran that, thousands of stripes would have to move."""
        while self.stripes < min(stripes, YOUNG):
            self.write(min(stripes, self.stripes + 10 + self.stripes // 12))
            time.sleep(1)
        self.write(stripes)

    def write(self, stripes: int) -> None:
        context = multiprocessing.get_context("fork")
        taken = context.Value("q", self.stripes)

        def take() -> int:
            with taken.get_lock():
                taken.value += 1
                return int(taken.value) - 1

        def write(writer: int) -> None:
            while (number := take()) < stripes:
                self.send("t", f"w{writer}", number, ROWS)

        def write_many(process: int) -> None:
            with ThreadPoolExecutor(WRITERS_EACH) as pool:
                list(pool.map(write, range(process * WRITERS_EACH, (process + 1) * WRITERS_EACH)))

        processes = [context.Process(target=write_many, args=[process]) for process in range(PROCESSES)]
        for process in processes:
            process.start()
        for process in processes:
            while process.is_alive():
                process.join(30)
                if process.is_alive():
                    print(f"{taken.value} of {stripes} stripes", file=sys.stderr)
        assert not any(process.exitcode for process in processes), "a writer gave up"
        self.stripes = stripes

    def settle(self, quiet: float) -> None:
        """Until all is sealed and rolled up, and no stripe has moved for so many seconds."""
        busy = changed = time.monotonic()
        snapshot = None
        while True:
            status = eventually(lambda: self.cluster.status(peer=self.root), "a status")
            if status["snapshot"] != snapshot:
                snapshot, changed = status["snapshot"], time.monotonic()
            if status["stripes"]["unsealed"] + status["stripes"]["moving"] + status["rollups"]["pending"]:
                busy = time.monotonic()
            elif time.monotonic() - busy >= quiet:
                return
            assert time.monotonic() - changed < PATIENCE, f"the cluster is stuck: {status}"
            time.sleep(0.5 if quiet else 2)

    def add_a_day(self) -> None:
        self.write(self.stripes + STRIPES_A_DAY)
        self.settle(0)

    def trickle(self, first: int) -> None:
        """A hundred appends of one row, one after another, to a table of their own."""
        for number in range(first, first + 100):
            self.send("small", "trickle", number, 1)

    def ask(self, name: str, times: int) -> Figures:
        """The window moves by a stripe each time."""
        windows, waits = [range(end - STRIPES_A_DAY, end) for end in range(self.stripes - times, self.stripes)], []

        def ask_all() -> None:
            for window in windows:
                began = time.monotonic()
                answers.append(dict(self.cluster.rows(sql_of(name, window), peer=self.root)))
                waits.append(time.monotonic() - began)

        answers: list[dict[int, int]] = []
        cost = self.cost(ask_all, times)
        assert answers == [dict(sums_of(window)[name]) for window in windows], f"{name} is wrong"
        return {"cpu_ms": cost, "ms": round(statistics.median(waits) * 1000)}

    def ask_over_all(self) -> Figures:
        """The first query of each kind finds the peers' caches cold."""
        window = range(7, self.stripes - 7)
        expected = sums_of(window)

        def timed(name: str) -> tuple[float, int]:
            began, answer = time.monotonic(), dict[int, int]()
            cost = self.cost(lambda: answer.update(self.cluster.rows(sql_of(name, window), peer=self.root)), len(window) / 1000)
            assert answer == dict(expected[name]), f"{name} is wrong"
            return cost, round((time.monotonic() - began) * 1000)

        runs = {name: [timed(name) for _ in range(4)] for name in QUERIES}
        return {name: {"cpu_us_a_stripe": [cost for cost, _ in each], "ms": [wait for _, wait in each]} for name, each in runs.items()}

    def restart(self) -> Figures:
        """Its files' contents leave the kernel's cache first. Their inodes cannot be made to."""
        peer = self.restarted
        self.cluster.kill(peer)
        for file in Path(self.cluster.peers[peer]["dir"]).glob("*/*"):
            with file.open("rb") as opened:
                os.fdatasync(opened.fileno())
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        began = time.monotonic()
        self.cluster.restart(peer)
        seconds, counts = time.monotonic() - began, Path(f"/proc/{self.cluster.peers[peer]['pid']}/io").read_text()
        time.sleep(2)
        return {
            "fragments": round(self.metric(peer, "sealed_fragments")), "seconds": round(seconds, 2),
            "cpu_seconds": round(self.cpu_seconds([peer]), 2), "reads": int(counts.split("syscr:")[1].split()[0]),
            "in_use_mib": round(self.metric(peer, "memory_used_bytes") / 2**20, 1),
        }

    def measure(self, stripes: int) -> Figures:
        self.grow(stripes - STRIPES_A_DAY)
        self.settle(QUIET_SECONDS)
        self.idle_cores = 0
        time.sleep(WINDING_DOWN_SECONDS)
        idle = [self.cost(lambda: time.sleep(SAMPLE_SECONDS), SAMPLE_SECONDS) for _ in range(IDLE_SAMPLES)]
        self.idle_cores = statistics.median(idle) / 1000
        figures: Figures = {"stripes": stripes, "idle_cpu_ms_a_second": idle,
                            "idle_percent_a_peer": round(statistics.mean(idle) / len(self.cluster.peers) / 10, 3)}
        figures["stripe_cpu_ms"] = self.cost(self.add_a_day, STRIPES_A_DAY)
        self.settle(QUIET_SECONDS)
        self.cluster.ask(TABLE.format("small"))
        figures["appends_cpu_ms"] = [self.cost(partial(self.trickle, first), 100) for first in range(0, 500, 100)]
        figures["append_cpu_ms"] = statistics.median(figures["appends_cpu_ms"])
        self.cluster.ask("DROP TABLE small PURGE")
        time.sleep(3)
        for name in QUERIES:
            self.ask(name, 3)
            figures[name] = self.ask(name, 20)
        figures["over_all"] = self.ask_over_all()
        figures["largest_peer_mib"] = round(max(self.cluster.memory_mib(peer, "RssAnon") for peer in self.cluster.healthy()))
        self.cluster.status(peer=self.root)
        figures["status_cpu_ms"] = self.cost(lambda: [self.cluster.status(peer=self.root) for _ in range(10)], 10)
        assert self.cluster.rows("SELECT count(*) FROM t") == [[stripes * ROWS]]
        return figures | {"restart": self.restart()}

    def repair(self, seconds: int) -> Figures:
        """From the first fragment that is rebuilt, for so long or to the last."""
        lost = max(self.cluster.healthy(), key=lambda peer: (peer != self.root) * self.metric(peer, "sealed_fragments"))
        fragments = self.metric(lost, "sealed_fragments")
        self.cluster.kill(lost)

        def repaired() -> float:
            return sum(self.metric(peer, "fragments_repaired_total") for peer in self.cluster.healthy())

        earlier = repaired()
        eventually(lambda: repaired() > earlier, "repair to begin", every=0.5)
        first, before, began = repaired(), self.cpu_seconds(), time.monotonic()
        while (last := repaired()) - earlier < fragments and time.monotonic() - began < seconds:
            time.sleep(0.5)
        return {"repaired_a_second": round((last - first) / (time.monotonic() - began)),
                "cpu_ms_each": round((self.cpu_seconds() - before) / max(last - first, 1) * 1000, 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("directory", type=Path, help="is made, and removed at the end")
    parser.add_argument("--stripes", default="3000,30000", help="the sizes at which to measure")
    parser.add_argument("--peers", type=int, default=28)
    parser.add_argument("--repair-seconds", type=int, default=10)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    flags = ["--stripe-rows", ROWS, "--threads", 1, "--scrub-seconds", 30 * DAY, "--grace-seconds", GRACE_SECONDS]
    try:
        with Cluster(arguments.binary, arguments.directory, arguments.peers, flags) as cluster:
            growth = Growth(cluster)
            sizes = []
            for stripes in arguments.stripes.split(","):
                sizes.append(growth.measure(int(stripes)))
                print(json.dumps(sizes[-1]), flush=True)
            print(json.dumps(multiples(sizes[0], sizes[-1])), flush=True)
            if arguments.repair_seconds:
                print(json.dumps(growth.repair(arguments.repair_seconds)), flush=True)
    finally:
        shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
