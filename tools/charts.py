#!/usr/bin/env python3
"""Draws the p50 and p99 of each class of queries against the number of peers, or of rows, as an SVG.

    tools/charts.py --by peers small.json large.json large-rough.json > peers.svg
    tools/charts.py --by rows a.json b.json cold=c.json > rows.svg

The files are what `shardcount bench --json` wrote. Calm runs make one pair of lines and rough runs another, unless
NAME= before a file puts it in a pair of that name. Every run is a dot, and a line goes through the medians. A wait
without end, which is that of a failed query, is a cross above the chart.
"""
import argparse
import json
import math
from collections import defaultdict
from html import escape
from pathlib import Path
from statistics import median

CLASSES = ["dashboard", "adhoc", "heavy"]
FIELDS = {"peers": "peers", "rows": "loaded_rows"}
DASHES = {"p99": "none", "p50": "4 3"}
COLOURS = ["#1b6ca8", "#c8442b", "#2f8f5b", "#8455a5", "#b07d12", "#555555"]
PANEL, LEFT, WIDTH, TOP, HEIGHT = 310, 60, 235, 75, 230


class Axis:
    """Logarithmic, from one round number to another."""

    def __init__(self, values, first_pixel, last_pixel):
        rounds = [step * 10.0 ** power for power in range(-3, 13) for step in (1, 3)]
        low = max(tick for tick in rounds if tick < min(values))
        high = min(tick for tick in rounds if tick > max(values))
        self.ticks = [tick for tick in rounds if low <= tick <= high]
        self.place = lambda value: round(first_pixel + (last_pixel - first_pixel) * math.log(value / low, high / low), 1)


def short(number):
    scale, unit = next((scale, unit) for scale, unit in [(1e9, "G"), (1e6, "M"), (1e3, "k"), (1, "")]
                       if number >= scale or not unit)
    return f"{number / scale:g}{unit}"


def text(x, y, words, anchor="middle"):
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}">{escape(words)}</text>'


def line(points, colour, dashes="none"):
    points = " ".join(f"{x},{y}" for x, y in points)
    return f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-dasharray="{dashes}"/>'


def read(files, field):
    """The waits, by class, then by series and percentile, then by size."""
    waits = {name: defaultdict(lambda: defaultdict(list)) for name in CLASSES}
    for file in files:
        series, _, path = file.rpartition("=")
        report = json.loads(Path(path).read_text())
        series = series or ("rough" if report["settings"]["rough"] else "calm")
        for name, summary in report["by_class"].items():
            for percentile in DASHES:
                waits[name][series, percentile][report[field]].append(summary[percentile] or math.inf)
    return waits


def panel(left, name, by, curves, colours, across, up):
    def height(wait):
        return up.place(wait) if wait < math.inf else TOP - 8

    yield text(left + WIDTH / 2, TOP - 22, name)
    yield text(left + WIDTH / 2, TOP + HEIGHT + 36, by)
    for tick in up.ticks:
        yield line([(left, up.place(tick)), (left + WIDTH, up.place(tick))], "#e2e2e2")
        yield text(left - 6, up.place(tick) + 4, f"{tick:g} ms" if tick < 1000 else f"{tick / 1000:g} s", "end")
    for tick in across.ticks:
        yield text(left + across.place(tick), TOP + HEIGHT + 18, short(tick))
    for (series, percentile), runs in curves.items():
        colour, runs = colours[series], [(left + across.place(size), waits) for size, waits in sorted(runs.items())]
        yield line([(x, height(median(waits))) for x, waits in runs], colour, DASHES[percentile])
        for x, wait in ((x, wait) for x, waits in runs for wait in waits):
            y = height(wait)
            if wait < math.inf:
                fill = colour if percentile == "p99" else "white"
                yield f'<circle cx="{x}" cy="{y}" r="3" fill="{fill}" stroke="{colour}"/>'
            else:
                yield line([(x - 4, y - 4), (x + 4, y + 4), (x, y), (x - 4, y + 4), (x + 4, y - 4)], colour)


def chart(waits, by):
    points = [(size, wait) for curves in waits.values() for runs in curves.values()
              for size, some in runs.items() for wait in some]
    if not points:
        raise SystemExit("these reports have no queries")
    across = Axis([size for size, _ in points], 0, WIDTH)
    up = Axis([wait for _, wait in points if wait < math.inf] or [1000], TOP + HEIGHT, TOP)
    names = dict.fromkeys(series for curves in waits.values() for series, _ in curves)
    colours = {series: COLOURS[place % len(COLOURS)] for place, series in enumerate(names)}
    yield (f'<svg xmlns="http://www.w3.org/2000/svg" width="{len(CLASSES) * PANEL + 10}" height="{TOP + HEIGHT + 48}" '
           'font-family="sans-serif" font-size="12" stroke-width="1.5">')
    yield '<rect width="100%" height="100%" fill="white"/>'
    keys = [("p99", "black", DASHES["p99"]), ("p50", "black", DASHES["p50"]), *((*key, "none") for key in colours.items())]
    for place, (words, colour, dashes) in enumerate(keys):
        x = LEFT + 110 * place
        yield line([(x, 20), (x + 22, 20)], colour, dashes) + text(x + 28, 24, words, "start")
    for place, name in enumerate(CLASSES):
        yield from panel(LEFT + place * PANEL, name, by, waits[name], colours, across, up)
    yield "</svg>"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--by", choices=FIELDS, required=True)
    parser.add_argument("reports", nargs="+", metavar="[NAME=]REPORT")
    arguments = parser.parse_args()
    print("\n".join(chart(read(arguments.reports, FIELDS[arguments.by]), arguments.by)))


if __name__ == "__main__":
    main()
