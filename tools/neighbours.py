#!/usr/bin/env python3
"""Measures how much one token's heavy queries slow another token's dashboards, on the benchmark's tables.

    tools/neighbours.py target/release/shardcount -- --threads 1

Each dashboard has twelve panels, which it asks at once. Spells alone and beside the heavy sessions take turns, and every answer must
equal the first. Give each peer a core, since no peer can steer how the kernel shares one.
With --cpu-percent a dashboard alone runs on what its idle peers have saved up.
"""
import argparse
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import Cluster, Refused

PANELS = 12
DASHBOARDS = {
    "from rollups": [f"SELECT date_trunc('{unit}', ts), {key}, sum(bytes) FROM traffic GROUP BY 1, 2 ORDER BY 1, 2"
                     for unit in ("day", "week", "month", "year") for key in ("region", "app", "direction")],
    "by scans": [f"SELECT {key}, {measure} FROM traffic GROUP BY 1 ORDER BY 1"
                 for key in ("region", "app", "protocol", "port") for measure in ("max(bytes)", "sum(drops)", "avg(rtt_us)")],
}
HEAVY = {
    "distinct": "SELECT src_ip, dst_ip, count(DISTINCT src_port) FROM traffic GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10",
    "pairs": "SELECT subscriber_id, dst_ip, sum(bytes) FROM traffic GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10",
    "medians": "SELECT subscriber_id, percentile_disc(0.5) WITHIN GROUP (ORDER BY duration_ms) FROM traffic GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
    "pattern": "SELECT app, count(*) FROM traffic WHERE regexp_replace(dst_ip, '(\\d)\\.', '\\1') LIKE '%77%' GROUP BY 1",
}


class Trial:
    def __init__(self, cluster: Any) -> None:
        self.cluster = cluster
        self.viewer, self.analyst = (cluster.command("token", "create", f"{name}{time.time_ns()}", "--role", "read").strip()
                                     for name in ("viewer", "analyst"))
        self.answers: dict[str, Any] = {}
        self.waits: dict[tuple[str, str], list[float]] = defaultdict(list)
        self.outcomes: Counter[str] = Counter()

    def ask(self, kind: str, sql: str, **options: Any) -> Any:
        try:
            rows = self.cluster.rows(sql, **options)
        except Refused as error:
            self.outcomes[f"{kind} {error.code}"] += 1
            time.sleep(0.2)
            return None
        self.outcomes[f"{kind} answered"] += 1
        return rows

    def panel(self, sql: str) -> None:
        while (rows := self.ask("panels", sql, peer=1, token=self.viewer)) is None:
            pass
        assert rows == self.answers.setdefault(sql, rows), sql

    def spell(self, heavy: str, sessions: int, seconds: float) -> None:
        def session() -> None:
            while not over.is_set():
                self.ask(heavy, HEAVY[heavy], peer=0, token=self.analyst)

        over = threading.Event()
        with ThreadPoolExecutor(sessions + PANELS) as pool:
            running = [pool.submit(session) for _ in range(sessions)]
            try:
                time.sleep(1)
                until = time.monotonic() + seconds
                while time.monotonic() < until:
                    for name, panels in DASHBOARDS.items():
                        began = time.monotonic()
                        list(pool.map(self.panel, panels))
                        self.waits[name, heavy].append(time.monotonic() - began)
                        time.sleep(0.3)
            finally:
                over.set()
        for future in running:
            future.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--peers", type=int, default=14)
    parser.add_argument("--rows", default="3M")
    parser.add_argument("--sessions", type=int, default=8)
    parser.add_argument("--heavy", nargs="+", choices=HEAVY, default=list(HEAVY))
    parser.add_argument("--seconds", type=float, default=20, help="of each spell beside heavy queries")
    parser.add_argument("--dir", type=Path, help="keeps the loaded cluster")
    parser.add_argument("flags", nargs="*", help="for `dev`, after --")
    args = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as scratch, Cluster(args.binary.resolve(), args.dir or scratch, args.peers, args.flags) as cluster:
        subprocess.run([cluster.binary, "bench", "--cluster", cluster.directory / "cluster.json", "--rows", args.rows, "--small-rows", "0",
                        "--queries", "0"], check=True, capture_output=True)
        trial = Trial(cluster)
        assert all("coded" in cluster.ask(sql)["stats"]["routes"] for sql in DASHBOARDS["from rollups"])
        for heavy in args.heavy:
            trial.spell("alone", 0, args.seconds / 3)
            trial.spell(heavy, args.sessions, args.seconds)
    for (name, heavy), waits in sorted(trial.waits.items()):
        median = statistics.median(waits)
        print(f"{name:13}{heavy:9} median {median:6.3f} s, {median / statistics.median(trial.waits[name, 'alone']):5.1f} times; "
              f"longest {max(waits):6.3f} s of {len(waits)}")
    print(dict(sorted(trial.outcomes.items())))


if __name__ == "__main__":
    main()
