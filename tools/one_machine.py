#!/usr/bin/env python3
"""The benchmark of one machine: loads 28 peers with 100 million rows, takes the steps in order, and prints their figures.

    tools/one_machine.py target/release/shardcount calm rough
    tools/one_machine.py target/release/shardcount cost engines        # after `pip install duckdb chdb`
    tools/one_machine.py target/release/shardcount rough --checkout ../old

    calm, rough   the mix, while appends run
    unhedged      calm, with hedges off
    cold          calm, after all peers have restarted with none of their files in the page cache
    singly        each query over a week, one at a time
    engines       the same, and then DuckDB and ClickHouse (side_by_side.py)
    cost          each query's CPU for a row, beside DuckDB's (row_cost.py)

Every step has a new seed, and its answers are checked. Whole reports go to standard error. See docs/benchmark.md.
"""
import argparse
import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

TOOLS = Path(__file__).resolve().parent
sys.path.insert(0, str(TOOLS.parent / "tests"))
from cluster import Cluster  # noqa: E402

CLASSES = ("dashboard", "adhoc", "heavy")
Json = dict[str, Any]


def output_of(*argv: object) -> str:
    text = subprocess.run([*map(str, argv)], stdout=subprocess.PIPE, text=True).stdout
    print(text, file=sys.stderr)
    return text


def table_in(markdown: str) -> list[list[str]]:
    """The cells of each row below the heading."""
    return [[cell.strip() for cell in line.split("|")[1:-1]] for line in markdown.splitlines() if line.startswith("|")][2:]


def waits(figures: Json) -> str:
    return "/".join(f"{figures[name] or math.inf:.0f}" for name in ("p50", "p99"))


def disk(storage: Json) -> str:
    return f"disk {storage['disk_bytes'] / storage['csv_bytes']:.2f}"


def memory(usage: Json) -> str:
    return f"MiB {usage['private_bytes'] / usage['live_peers'] / 2**20:.0f}/{usage['most_private_bytes']['value'] / 2**20:.0f}"


def verdicts(report: Json) -> str:
    asked = report["queries"] + report["closing_counts"]
    right, wrong = (sum(verdict in query["verdict"] for query in asked) for verdict in ("right", "wrong"))
    return f"{right} of {len(asked)} right, {wrong} wrong, {len(report['mishaps'])} mishaps"


def key_figures(report: Json) -> str:
    appends, usage = report["appends"], report["usage"]
    classes = " ".join(waits(report["by_class"][name]) for name in CLASSES if name in report["by_class"])
    return (f"{classes} all {waits(report['all'])}, ack {waits(appends['waits'])} ({appends['refused'] / appends['attempts']:.3%} refused), "
            f"{usage['peers_cpu_seconds'] / usage['seconds']:.1f} cores, {memory(usage)}, {disk(report['storage'])}, {verdicts(report)}"
            + ", leader hit" * any(fault["was_leader"] for fault in report["faults"]))


class Machine:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace, scratch: Path) -> None:
        self.cluster, self.arguments, self.scratch = cluster, arguments, scratch
        self.description, self.report = Path(cluster.directory) / "cluster.json", scratch / "report.json"

    def bench(self, *flags: object, settle: int = 0) -> Json:
        self.report.unlink(missing_ok=True)
        limits = ["--settle-limit", settle, "--grace", 20, "--give-up", 100]
        output_of(self.arguments.binary, "bench", "--cluster", self.description, "--json", self.report, *limits, *flags)
        return dict(json.loads(self.report.read_text()))

    def ask(self, *flags: object) -> Json:
        return self.bench("--append-rate", self.arguments.append_rate, "--producers", self.arguments.producers, *self.arguments.flag, *flags)

    def load(self) -> str:
        flags = ["--rows", self.arguments.rows, "--schema", self.arguments.checkout / "examples/larchmont/schema.sql"]
        report = self.bench(*flags, *self.arguments.load_flag, "--queries", 0, "--idle", 10, settle=30)
        phases = (f"{phase['phase']} {phase['rows'] / phase['usage']['seconds'] / 1e3:.0f}k/s, {disk(phase['storage'])}" for phase in report["loading"])
        return f"seed {report['data_seed']}; {'; '.join(phases)}; idle {memory(report['idle'])}"

    def calm(self, *flags: str) -> str:
        return key_figures(self.ask("--queries", self.arguments.queries, *flags))

    def unhedged(self) -> str:
        return self.calm("--no-hedges")

    def rough(self) -> str:
        return self.calm("--rough")

    def cold(self) -> str:
        self.stop_restarted()
        self.cluster.stop()
        os.sync()
        for path in filter(Path.is_file, self.description.parent.rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self.cluster.start()
        return self.calm()

    def singly(self, *flags: object) -> str:
        report = self.ask("--one-at-a-time", 7, *flags)
        means = " ".join(f"{report['by_class'][name]['geometric_mean'] or math.inf:.1f}" for name in CLASSES)
        each = ", ".join(f"{name} {query['p50'] or math.inf:.0f} {query['network_bytes_a_row'] or 0:.3f}" for name, query in report["by_query"].items())
        return f"{means}, {verdicts(report)}" + f"; ms and network bytes a row: {each}" * (not flags)

    def engines(self) -> str:
        rows = self.scratch / "rows"
        ours = self.singly("--export", rows)
        raw, _, served = output_of(sys.executable, TOOLS / "side_by_side.py", self.report, rows).partition("Theirs with hourly totals")
        shutil.rmtree(rows)
        table = table_in(raw) + [["with hourly totals", *row[1:]] for row in table_in(served) if "dashboard" in row[0]]
        return f"{ours}; ours, DuckDB, ClickHouse: " + ", ".join(" ".join([row[0].split(",")[0].strip("*"), *row[1:4]]) for row in table)

    def cost(self) -> str:
        rows, database = self.scratch / "rows", self.scratch / "logs.duckdb"
        self.bench("--append-rate", 0, "--one-at-a-time", 1, "--only", "totals", "--export", rows)
        text = output_of(sys.executable, TOOLS / "row_cost.py", self.description, "--rows", rows, "--duckdb", database)
        shutil.rmtree(rows)
        database.unlink()
        each = (f"{name} {float(ours):.1f} {float(theirs):.1f} {same.replace('yes', '')}".strip() for name, ours, theirs, *_, same in table_in(text))
        return f"ns a row, ours and DuckDB's: {', '.join(each)}; {text.splitlines()[-1]}"

    def stop_restarted(self) -> None:
        """`dev` does not stop the peers that `bench` has restarted."""
        for old, new in zip(self.cluster.peers, json.loads(self.description.read_text())["peers"], strict=True):
            if old["pid"] != new["pid"]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(new["pid"], signal.SIGKILL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda path: Path(path).resolve())
    parser.add_argument("steps", nargs="+", choices=["calm", "rough", "unhedged", "cold", "singly", "engines", "cost"])
    parser.add_argument("--checkout", type=lambda path: Path(path).resolve(), help="of another version, whose release build and schema the peers get")
    parser.add_argument("--freezes-only", action="store_true", help="no slow disks or links, which the baseline cannot have")
    parser.add_argument("--dir", type=Path, help="keep the cluster here, so that a later run need not load")
    parser.add_argument("--peers", type=int, default=28)
    parser.add_argument("--rows", default="100M")
    parser.add_argument("--feed", action="store_true", help="load the rows as switches send them")
    parser.add_argument("--queries", type=int, default=550, help="in each step")
    parser.add_argument("--append-rate", default="120k")
    parser.add_argument("--producers", type=int, default=9000)
    parser.add_argument("--load-flag", action="append", default=[], help="for the `bench` that loads, as in --load-flag=--small-rows=30M")
    parser.add_argument("--flag", action="append", default=[], help="for each `bench` that asks, as in --flag=--seed=7")
    arguments = parser.parse_args()
    binary = arguments.checkout / "target/release/shardcount" if arguments.checkout else arguments.binary
    arguments.checkout = arguments.checkout or TOOLS.parent
    with tempfile.TemporaryDirectory() as scratch:
        directory = (arguments.dir or Path(scratch) / "cluster").resolve()
        flags = ["--drag"] * (not arguments.freezes_only)
        if arguments.feed and not (directory / "bench.ledger").exists():
            # Only a `bench` that starts the peers itself can have their stripes age at the feed's speed.
            what = ["--load", "feed", "--rows", arguments.rows, "--schema", arguments.checkout / "examples/larchmont/schema.sql", *arguments.load_flag]
            where = ["--binary", binary, "--dir", directory, "--peers", arguments.peers]
            print("load:", output_of(arguments.binary, "bench", *what, *where, "--queries", 0, "--", *flags).splitlines()[-1], flush=True)
        with Cluster(binary, directory, peers=arguments.peers, flags=flags) as cluster:
            machine = Machine(cluster, arguments, Path(scratch))
            try:
                for step in ["load"] * (not (directory / "bench.ledger").exists()) + arguments.steps:
                    print(f"{step}: {getattr(machine, step)()}", flush=True)
            finally:
                machine.stop_restarted()


if __name__ == "__main__":
    main()
