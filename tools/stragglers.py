#!/usr/bin/env python3
"""Times one sum by the coded route and by asking its holders, as the share of slow peers grows.

    tools/stragglers.py run target/release/shardcount DIR > runs.csv     about 20 minutes
    tools/stragglers.py chart runs.csv chart.svg                         needs matplotlib

Rollups are off and time ranges are whole hours, so that each way reads the same rows and only the route differs.
Nothing is appended, no peer dies, and none is repaired away. `bench` checks every answer.
"""
import argparse
import csv
import json
import random
import statistics
import subprocess
import sys
from pathlib import Path

SLOW_PERCENTS = [0, 1, 2, 5, 10]
WAYS = {
    "coded: first 10 of 14": [],
    "holders, hedged": ["--route", "two_phase"],
    "holders, not hedged": ["--route", "two_phase", "--no-hedges"],
}


def run(args):
    report, seed = args.dir / "report.json", random.randrange(2 ** 32)
    bench = [args.binary, "bench", "--dir", args.dir, "--peers", args.peers, "--seed", seed, "--json", report]

    def measure(*flags):
        command = [*bench, *flags, "--", "--grace-seconds", 86_400, "--threads", 1]
        subprocess.run(list(map(str, command)), stdout=sys.stderr, check=True)
        return json.loads(report.read_text())["all"]

    measure("--rows", args.rows, "--small-rows", 0, "--queries", 0)
    out = csv.writer(sys.stdout, lineterminator="\n")
    out.writerow(["seed", "slow_percent", "way", "queries", "p50", "p90", "p99"])
    for percent in SLOW_PERCENTS:
        for way, flags in WAYS.items():
            waits = measure("--only", "totals", "--no-rollups", "--whole-hours", "--append-rate", 0, "--rate", 18_000,
                            "--duration", args.seconds, "--rough", "--slow", "frozen", "--outage", 0,
                            "--slow-percent", percent, *flags)
            out.writerow([seed, percent, way, waits["count"], *(f"{waits[p]:.1f}" for p in ("p50", "p90", "p99"))])
            sys.stdout.flush()


def chart(args):
    import matplotlib.pyplot as plt

    runs = list(csv.DictReader(args.runs.open()))
    plt.rcParams["svg.fonttype"] = "none"
    figure, panels = plt.subplots(1, 2, figsize=(9, 3.6), sharey=True, layout="constrained")
    for panel, (column, title) in zip(panels, [("p50", "median"), ("p99", "99th percentile")]):
        for way in WAYS:
            waits = [[float(run[column]) for run in runs if (run["way"], int(run["slow_percent"])) == (way, percent)]
                     for percent in SLOW_PERCENTS]
            panel.plot(SLOW_PERCENTS, list(map(statistics.median, waits)), marker="o", label=way)
            panel.fill_between(SLOW_PERCENTS, list(map(min, waits)), list(map(max, waits)), alpha=0.15)
        panel.set(title=title, xlabel="slow peers, %", yscale="log", xticks=SLOW_PERCENTS)
        panel.yaxis.set_major_formatter("{x:,.0f}")
    panels[0].set_ylabel("wait, ms")
    panels[0].legend(frameon=False)
    figure.savefig(args.chart)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    running, charting = commands.add_parser("run"), commands.add_parser("chart")
    running.add_argument("binary")
    running.add_argument("dir", type=Path)
    running.add_argument("--peers", default=100)
    running.add_argument("--rows", default="10M")
    running.add_argument("--seconds", default=60)
    running.set_defaults(command=run)
    charting.add_argument("runs", type=Path)
    charting.add_argument("chart")
    charting.set_defaults(command=chart)
    arguments = parser.parse_args()
    arguments.command(arguments)
