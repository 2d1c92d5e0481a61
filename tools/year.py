#!/usr/bin/env python3
"""Draws what a simulated cluster held on each day of a year with retention and churn, as an SVG.

    target/release/simulate 1 --days 365 > journal/results/year.csv
    tools/year.py journal/results/year.csv > journal/results/year.svg
"""
import csv
import math
import sys

from charts import COLOURS, line, short, text

# Each panel's title, and its lines: a column, and what to call it if there are several.
PANELS = [
    ("the catalog's checkpoint, bytes", {"catalog_bytes": ""}),
    ("stripes in the catalog", {"stripes": ""}),
    ("groups", {"groups": ""}),
    ("memory of a peer that never restarts, bytes", {"most_memory_bytes": "most", "least_memory_bytes": "least"}),
    ("files of all peers", {"files": "all", "mirror_files": "mirrors"}),
    ("disks of all peers, bytes", {"disk_bytes": "all", "fragment_bytes": "fragments", "rollup_bytes": "rollups"}),
]
ACROSS, LEFT, TOP, WIDTH, HEIGHT, GAP = 3, 50, 50, 260, 160, 50


def ticks(most):
    """Up to five even steps from 0 that reach it."""
    power = 10 ** math.floor(math.log10(max(most / 5, 1)))
    step = next(step * power for step in (1, 2, 5, 10) if 5 * step * power >= most)
    return range(0, most + step, step)


def panel(left, top, title, columns, days):
    heights = ticks(max(day[column] for day in days for column in columns))

    def place(day, value):
        return round(left + WIDTH * day / days[-1]["day"], 1), round(top + HEIGHT * (1 - value / heights[-1]), 1)

    yield text(left + WIDTH / 2, top - 28, title)
    for height in heights:
        yield line([place(0, height), place(days[-1]["day"], height)], "#e2e2e2")
        yield text(left - 6, place(0, height)[1] + 4, short(height), "end")
    for day in ticks(days[-1]["day"])[:-1]:
        yield text(place(day, 0)[0], top + HEIGHT + 16, f"day {day}")
    for number, ((column, name), colour) in enumerate(zip(columns.items(), COLOURS)):
        yield line([place(day["day"], day[column]) for day in days], colour)
        if name:
            x = left + 88 * number
            yield line([(x, top - 14), (x + 14, top - 14)], colour) + text(x + 18, top - 10, name, "start")


def chart(days):
    right, down = LEFT + WIDTH + 15, TOP + HEIGHT + GAP / 2
    yield (f'<svg xmlns="http://www.w3.org/2000/svg" width="{ACROSS * right}" height="{len(PANELS) / ACROSS * down:g}" '
           'font-family="sans-serif" font-size="12" stroke-width="1.2">')
    yield '<rect width="100%" height="100%" fill="white"/>'
    for number, (title, columns) in enumerate(PANELS):
        yield from panel(LEFT + number % ACROSS * right, TOP + number // ACROSS * down, title, columns, days)
    yield "</svg>"


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with open(sys.argv[1]) as file:
        print("\n".join(chart([{name: int(value) for name, value in row.items()} for row in csv.DictReader(file)])))
