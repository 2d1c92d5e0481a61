"""Reads the machines' logs and samples, and puts them on one clock."""
import heapq
import json
import re
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

SECONDS = {"ns": 1e-9, "µs": 1e-6, "ms": 1e-3, "s": 1.0}


@dataclass
class Span:
    """Something that a peer logged when it ended."""

    peer: str
    start: float
    end: float
    fields: dict[str, object]

    @property
    def took(self) -> float:
        return self.end - self.start


@dataclass
class Machine:
    slowness: float
    samples: NDArray[np.float64]

    def ticks(self, start: float, end: float) -> NDArray[np.float64]:
        """For each of `sample.USES`."""
        times = self.samples[:, 0]
        first, last = np.clip(np.searchsorted(times, [start, end]), 1, len(times) - 1)

        def at(place: int, time: float) -> NDArray[np.float64]:
            before, after = self.samples[place - 1], self.samples[place]
            share = min(1.0, max(0.0, (time - before[0]) / max(after[0] - before[0], 1e-3)))
            return np.asarray(before[1:] + share * (after[1:] - before[1:]))

        return at(last, end) - at(first, start)


@dataclass
class Records:
    machines: dict[str, Machine] = field(default_factory=dict)
    # By the query's number, and then by the line's message.
    spans: dict[int, dict[str, list[Span]]] = field(default_factory=lambda: defaultdict(lambda: defaultdict(list)))

    def add(self, folder: Path) -> None:
        """A machine's folder has `samples`, and its one peer's log under that peer's name."""
        log = next(folder.glob("*.log"))
        slowness, *lines = (folder / "samples").read_text().split("\n")
        self.machines[log.stem] = Machine(float(slowness), np.array([line.split() for line in lines[:-1]], dtype=float))
        for line in log.read_text().splitlines():
            if '"shardcount_query' in line and line.startswith("{") and line.endswith("}"):
                self.add_line(log.stem, json.loads(line))

    def add_line(self, peer: str, line: dict[str, object]) -> None:
        query, took = line.get("query", line.get("claim.query")), line.get("took", f"{line.get('ms')}ms")
        duration = re.fullmatch(r"([\d.]+)(\D+)", str(took))
        if isinstance(query, int) and duration:
            end = datetime.fromisoformat(str(line["timestamp"])).timestamp()
            source = str(line["target"]).rpartition("::")[2]
            kind = {"timed": "step", "waits": "round", "dispatch": "dispatch"}.get(source, str(line["message"]))
            self.spans[query][kind].append(Span(peer, end - float(duration[1]) * SECONDS[duration[2]], end, line))

    def set_clocks(self) -> None:
        """A lead's work lies within its relay's call. So the calls with the least to spare give the clocks' differences."""
        links: dict[str, list[tuple[float, str, float]]] = defaultdict(list)
        for spans in self.spans.values():
            for call, led in calls_and_batches(spans):
                if led and call.took >= led.took:
                    ahead = (led.start + led.end - call.start - call.end) / 2
                    links[call.peer].append((call.took - led.took, led.peer, ahead))
                    links[led.peer].append((call.took - led.took, call.peer, -ahead))
        offsets: dict[str, float] = {}
        queue = [(0.0, max(links, key=lambda peer: len(links[peer])), 0.0)]
        while queue:
            doubt, peer, offset = heapq.heappop(queue)
            if peer not in offsets:
                offsets[peer] = offset
                for spare, other, ahead in links[peer]:
                    heapq.heappush(queue, (doubt + spare, other, offset + ahead))
        for peer, machine in self.machines.items():
            machine.samples[:, 0] -= offsets.get(peer, 0)
        for span in (span for kinds in self.spans.values() for spans in kinds.values() for span in spans):
            span.start -= offsets.get(span.peer, 0)
            span.end -= offsets.get(span.peer, 0)


def calls_and_batches(spans: dict[str, list[Span]]) -> list[tuple[Span, Span | None]]:
    """Each call of a relay's, with the lead's own line if it led just one batch of that round."""
    led, called = defaultdict(list), defaultdict(list)
    for span in spans["a batch was led"]:
        led[span.peer, span.fields["round"]].append(span)
    for span in spans["a batch ended"]:
        called[str(span.fields["lead"]), span.fields["round"]].append(span)
    return [(call, led[key][0] if len(led[key]) == len(calls) == 1 else None) for key, calls in called.items() for call in calls]
