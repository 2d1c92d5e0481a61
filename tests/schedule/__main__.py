"""python -m schedule all | quick | rust | black-box [PYTEST'S ARGUMENTS] | record, with tests/ on PYTHONPATH. tests/run calls it."""
import os
import shutil
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from . import jobs, pool, record
from .budget import Budget, Need

# The part of the cores that the jobs may keep busy on average. journal/quick-ci.md has the measurements.
LOAD = float(os.environ.get("TEST_LOAD", 0.5))
LAST_COSTS = jobs.ROOT / "target/costs.tsv"
LOG_LINES = 300
MOST_REASONS, REASON_LENGTH = 3, 700
QUICK = jobs.TESTS / "quick.txt"
# The quick tier has the binaries of Rust tests that took at most this.
QUICK_CPU_SECONDS = 15


def select(suite: str, arguments: list[str], recorded: dict[str, record.Cost], scratch: Path) -> list[jobs.Job]:
    if suite == "quick":
        files = [line for line in QUICK.read_text().splitlines() if not line.startswith("#")]
        cheap = [job for job in jobs.rust() if recorded.get(job.name, record.UNKNOWN).cpu_seconds <= QUICK_CPU_SECONDS]
        return cheap + jobs.black_box(files, scratch)
    return (jobs.rust() if suite != "black-box" else []) + (jobs.black_box(arguments, scratch) if suite != "rust" else [])


def run(suite: str, arguments: list[str]) -> bool:
    scratch, began = Path(tempfile.mkdtemp(prefix="tests-")), time.monotonic()
    recorded = record.read(record.FILE)
    todo = select(suite, arguments, recorded, scratch)
    needs = {job.name: Need(recorded.get(job.name, record.UNKNOWN), job.own_cores, job.background) for job in todo}
    todo.sort(key=lambda job: -needs[job.name].cost.seconds)
    budget = Budget(os.sched_getaffinity(0), LOAD, (psutil.virtual_memory().available >> 20) // 2, needs)
    print(f"{len(todo)} jobs, {len(needs.keys() - recorded.keys())} of them without a record; logs are in {scratch}", flush=True)

    outcomes: Counter[str] = Counter(passed=0, failed=0)
    costs, failures = {}, []
    for result in pool.run(todo, budget, scratch):
        outcomes.update(+result.outcomes)
        costs[result.job.name] = result.cost
        show(result, time.monotonic() - began)
        if result.outcomes["failed"]:
            failures.append(result)
        else:
            shutil.rmtree(result.directory, ignore_errors=True)

    LAST_COSTS.parent.mkdir(exist_ok=True)
    record.write(LAST_COSTS, costs)
    for result in failures:
        print(f"FAILED {result.job.name}: its log and files are in {result.directory}")
        print(*(f"    {reason[:REASON_LENGTH]}" for reason in result.reasons()[:MOST_REASONS]), sep="\n")
    if not failures:
        shutil.rmtree(scratch, ignore_errors=True)
    print(f"tests of open bugs: {outcomes['xfailed']} showed their bug, {outcomes['xpassed']} did not")
    print(f"{outcomes['passed']} passed, {outcomes['failed']} failed, {outcomes['skipped']} skipped")
    return not failures


def show(result: pool.Result, at: float) -> None:
    counts = ", ".join(f"{count} {kind}" for kind, count in result.outcomes.items() if count) or "no tests"
    verdict = "FAILED" if result.outcomes["failed"] else "ok"
    print(f"{at:4.0f} s  {verdict} {result.job.name} ({counts}; {result.cost.seconds:.0f} s, {result.cost.cpu_seconds:.0f} s of CPU)", flush=True)
    if result.outcomes["failed"]:
        lines = [line[:1000] for line in (result.directory / "log").read_text(errors="replace").splitlines() if " PASSED " not in line]
        if len(lines) > LOG_LINES:
            lines[LOG_LINES // 2 : -LOG_LINES // 2] = ["[...]"]
        print(*(f"    | {line}" for line in lines), sep="\n", flush=True)


def refresh_record() -> None:
    """Takes over the costs of the last run. Jobs that it left out keep their lines, as long as their files exist."""
    costs = {name: cost for name, cost in record.read(record.FILE).items() if any((top / name.split("::")[0]).exists() for top in (jobs.ROOT, jobs.TESTS))}
    record.write(record.FILE, costs | record.read(LAST_COSTS))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["record"]:
            refresh_record()
        case [("all" | "quick" | "rust" | "black-box") as suite, *arguments]:
            sys.exit(0 if run(suite, arguments) else 1)
        case _:
            sys.exit(__doc__)
