"""Prints a run's phases, the use of its machines and the causes of its tails, as Markdown."""
from collections.abc import Iterable
from pathlib import Path
from statistics import mean, median
from typing import Any

import numpy as np

from .phases import PHASES, Query, queries_of
from .records import Records
from .sample import USES


def row(cells: Iterable[object]) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def heading(cells: list[str]) -> None:
    print()
    row(cells)
    row(["---"] * len(cells))


def shares(ticks: Any) -> list[str]:
    return [f"{100 * it / max(ticks.sum(), 1e-9):.0f}" for it in ticks]


def kinds_of(queries: list[Query]) -> dict[str, list[Query]]:
    by_wait = sorted(queries, key=lambda it: it.outcome["wait_ms"])
    kinds = {"all": queries, "the slowest 1%": by_wait[-max(1, len(queries) // 100) :], "the slowest 5%": by_wait[-max(1, len(queries) // 20) :]}
    for query in sorted(queries, key=lambda it: (it.outcome["class"], it.outcome["name"])):
        kinds.setdefault(query.outcome["class"], []).append(query)
        if query.outcome["span"] == "week" and query.outcome["class"] != "dashboard":
            kinds.setdefault(f"a week of {query.outcome['name']}", []).append(query)
    return kinds


def print_tables(report: dict[str, Any], folders: list[Path]) -> None:
    records = Records()
    for folder in folders:
        records.add(folder)
    records.set_clocks()
    queries = queries_of(report, records)
    slowness = np.percentile([it.slowness for it in records.machines.values()], [0, 50, 90, 100])
    print(f"{len(queries)} of {len(report['queries'])} queries were found in the logs.")
    print("The median machine, the ninth decile and the slowest take", np.round(slowness[1:] / slowness[0], 2), "times as long as the fastest.")
    kinds = kinds_of(queries)

    heading(["ms", "queries", "median", "longest", "rounds", "million rows", "MB", *(f"mean {it}" for it in PHASES)])
    for name, some in kinds.items():
        waits, rows = ([it.outcome[key] for it in some] for key in ("wait_ms", "rows_in_range"))
        sent = median(it.outcome["stats"]["network_bytes"] for it in some)
        sizes = [f"{mean(it.rounds for it in some):.1f}", f"{median(rows) / 1e6:.0f}", f"{sent / 1e6:.1f}"]
        phases = (f"{1e3 * mean(it.phases[phase] for it in some):.0f}" for phase in PHASES)
        row([name, len(some), f"{median(waits):.0f}", f"{max(waits):.0f}", *sizes, *phases])

    heading(["% of the leads' machines up to the 90%", *USES, "the relay's idle"])
    for name, some in kinds.items():
        row([name, *shares(sum(it.ticks for it in some)), shares(sum(it.relay_ticks for it in some))[-1]])

    causes = sorted({cause for it in queries for cause in it.causes})
    heading(["% of the time after the 90%", *causes])
    for name, some in kinds.items():
        row([name, *shares(np.array([sum(it.causes[cause] for it in some) for cause in causes]))])
