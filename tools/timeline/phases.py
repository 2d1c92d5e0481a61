"""Cuts each query of a run into its phases, and says why the last machine of a round was last."""
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from statistics import median
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .records import Records, Span, calls_and_batches
from .sample import USES

PHASES = ["before", "to half", "to 90%", "to the last", "relay", "after"]
# A machine is slow, or has more work, at this multiple of the median.
MUCH = 1.3
# How long a fault is taken to show. A slow spell lasts 30 s, and a dead peer is away for 60 and then refills.
FAULT_SECONDS = 70


@dataclass
class Query:
    outcome: dict[str, Any]
    # In seconds, summed over the rounds.
    phases: dict[str, float] = field(default_factory=lambda: dict.fromkeys(PHASES, 0.0))
    rounds: int = 0
    # Up to the 90%: of the leads' machines, and of the relay's.
    ticks: NDArray[np.float64] = field(default_factory=lambda: np.zeros(len(USES)))
    relay_ticks: NDArray[np.float64] = field(default_factory=lambda: np.zeros(len(USES)))
    # The seconds after the 90%, by their cause.
    causes: dict[str, float] = field(default_factory=lambda: defaultdict(float))


def matched(report: dict[str, Any], records: Records) -> tuple[list[tuple[dict[str, Any], int]], float]:
    """The answered queries with their numbers in the logs, and when the run began. They are known by their bytes."""
    ended: dict[object, list[tuple[int, Span]]] = {}
    for number, spans in records.spans.items():
        for span in spans["a query ended"]:
            ended.setdefault(span.fields["bytes"], []).append((number, span))
    found = [(it, *ended[it["stats"]["network_bytes"]][0]) for it in report["queries"] if len(ended.get(it["stats"]["network_bytes"], [])) == 1]
    return [(it, number) for it, number, _ in found], median(span.start - it["due_seconds"] for it, _, span in found)


def queries_of(report: dict[str, Any], records: Records) -> list[Query]:
    pairs, began = matched(report, records)
    faults = [(began + it["at_seconds"], it["peer"]) for it in report["faults"]]
    queries = []
    for outcome, number in pairs:
        query, spans = Query(outcome), records.spans[number]
        rounds = sorted(spans["round"], key=lambda it: it.start)
        if rounds:
            due = began + outcome["due_seconds"]
            faulty = {peer for at, peer in faults if at - 1 <= rounds[-1].end and due <= at + FAULT_SECONDS}
            for of_round in rounds:
                add_round(query, of_round, spans, records, faulty)
            # The rounds for ranges of groups overlap, and share the time that any of them ran.
            running, whole = time_in_any(rounds), sum(query.phases.values())
            query.phases = {phase: took * running / max(whole, 1e-9) for phase, took in query.phases.items()}
            query.phases["after"] = spans["a query ended"][0].end - rounds[0].start - running
            query.phases["before"] = outcome["wait_ms"] / 1e3 - sum(query.phases.values())
            queries.append(query)
    return queries


def time_in_any(spans: list[Span]) -> float:
    """They are in the order of their starts."""
    total, end = 0.0, spans[0].start
    for span in spans:
        total, end = total + max(0.0, span.end - max(end, span.start)), max(end, span.end)
    return total


def add_round(query: Query, whole: Span, spans: dict[str, list[Span]], records: Records, faulty: set[str]) -> None:
    calls = sorted((it for it in calls_and_batches(spans) if it[0].fields["round"] == whole.fields["round"]), key=lambda it: it[0].end)
    query.rounds += 1
    if not calls:
        query.phases["relay"] += whole.took
        return
    half, most, last = (calls[int(share * (len(calls) - 1))][0].end for share in (0.5, 0.9, 1))
    for phase, took in zip(PHASES[1:5], [half - whole.start, most - half, last - most, whole.end - last], strict=True):
        query.phases[phase] += took
    for lead in {str(call.fields["lead"]) for call, _ in calls} & records.machines.keys():
        query.ticks += records.machines[lead].ticks(whole.start, most)
    query.relay_ticks += records.machines[calls[0][0].peer].ticks(whole.start, most)
    steps = [it for it in spans["step"] if it.fields["round"] == whole.fields["round"]]
    query.causes[cause(calls, steps, most, records, faulty)] += last - most


def cause(calls: list[tuple[Span, Span | None]], steps: list[Span], most: float, records: Records, faulty: set[str]) -> str:
    """The last batch is traced to the machine that its lead was waiting for longest in the tail, which may be its own."""
    call, led = calls[-1]
    lead, first_sent = str(call.fields["lead"]), min(it.start for it, _ in calls)
    awaited: Counter[str] = Counter()
    for step in steps:
        if step.peer == lead and step.end > most:
            awaited[str(step.fields["at"])] += int(1e3 * (step.end - max(most, step.start)))
    peer = awaited.most_common(1)[0][0] if awaited else lead
    if {peer, lead, call.peer} & faulty:
        return "a fault"
    if call.start - first_sent > (most - first_sent) / 4:
        return "it was dealt again"
    if led and call.took - led.took > (call.end - most) / 2:
        return "the link or the relay"
    machine = records.machines[peer]
    ticks = dict(zip(USES, machine.ticks(call.start, call.end), strict=True))
    if ticks["idle"] + ticks["disk"] > sum(ticks.values()) / 2:
        return "waiting for the disk" if ticks["disk"] > ticks["idle"] else "waiting for others"
    is_slow = machine.slowness > MUCH * median(it.slowness for it in records.machines.values())
    return "a slower machine" if is_slow or ticks["stolen"] > sum(ticks.values()) / 4 else "more work"
