"""Starts each job once, when the budget allows, and watches it until it ends."""
import multiprocessing
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from multiprocessing.connection import wait
from pathlib import Path

import psutil

from .budget import Budget
from .jobs import FILES, TEST_SECONDS, Job
from .keeper import bytes_in_memory, keep
from .record import Cost

# pytest ends a test that hangs by itself, and shows its stacks. This is for Rust tests, and for a pytest that cannot exit.
LONGEST_SILENCE = TEST_SECONDS + 30
# On two cores, one test of the simulation may take an hour beside the other jobs.
BACKGROUND_PATIENCE = 8
# Or all the first clusters would start in one instant.
SECONDS_BETWEEN_STARTS = 0.1


@dataclass
class Result:
    job: Job
    directory: Path
    cost: Cost
    outcomes: Counter[str]

    def reasons(self) -> list[str]:
        """A job that crashed or hung has told none, and then its last words must do."""
        return self.job.reasons(self.directory) or [" ".join((self.directory / "log").read_text(errors="replace")[-400:].split())]


class Running:
    def __init__(self, job: Job, cores: set[int], directory: Path) -> None:
        self.job, self.directory, self.log, self.mib = job, directory, directory / "log", 0
        (directory / FILES).mkdir(parents=True)
        self.log.touch()
        self.report, sender = multiprocessing.Pipe(duplex=False)
        self.keeper = multiprocessing.get_context("fork").Process(target=keep, args=(job, cores, directory, sender), daemon=True)
        self.keeper.start()
        sender.close()

    def end_if_silent(self) -> None:
        limit = LONGEST_SILENCE * (BACKGROUND_PATIENCE if self.job.background else 1)
        if time.time() - self.log.stat().st_mtime > limit:
            with self.log.open("a") as log:
                print(f"\nended after {limit} s without output", file=log)
            self.keeper.terminate()

    def result(self) -> Result:
        code, seconds, cpu_seconds = self.report.recv()
        self.keeper.join()
        outcomes = self.job.outcomes(self.directory)
        if code and not outcomes["failed"]:
            outcomes["failed"] = 1
        return Result(self.job, self.directory, Cost(seconds, cpu_seconds, self.mib), outcomes)


def run(jobs: list[Job], budget: Budget, scratch: Path) -> Iterator[Result]:
    """Jobs start in the order given, but one that fits may pass one that does not."""
    waiting, looked = dict(enumerate(jobs)), 0.0
    running: list[Running] = []
    while waiting or running:
        for number, job in list(waiting.items()):
            if cores := budget.take(job.name):
                running.append(Running(waiting.pop(number), cores, scratch / str(number)))
                time.sleep(SECONDS_BETWEEN_STARTS)
        ready = wait([it.report for it in running], timeout=1)
        for ended in [it for it in running if it.report in ready]:
            running.remove(ended)
            budget.give_back(ended.job.name)
            yield ended.result()
        if time.monotonic() >= looked + 1:
            look_at(running)
            looked = time.monotonic()


def look_at(running: list[Running]) -> None:
    """Notes each job's peak of private memory and files in memory, and ends the jobs that hang."""
    processes = {process.pid: process.info for process in psutil.process_iter(["ppid", "memory_info"])}
    private: Counter[int | None] = Counter()
    for pid, process in processes.items():
        while (memory := process["memory_info"]) and pid in processes:
            private[pid] += memory.rss - memory.shared
            pid = processes[pid]["ppid"]
    for it in running:
        it.mib = max(it.mib, (private[it.keeper.pid] + bytes_in_memory(it.keeper.pid, it.directory)) >> 20)
        it.end_if_silent()
