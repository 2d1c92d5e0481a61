"""When each part of the whole check runs, on which cores, and whether its files are on a disk or in memory."""
import os
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

# The first four limit pauses to 5 s. The others wait for long scans, whose threads have a low priority and starve beside other work.
# All run one after another, on a fifth of the cores that nothing else gets meanwhile. With too few cores they run before the rest.
TIMED = """zone-outages zones-after-an-upgrade rollout rollout-among-moves stopping long-queries long-queries-in-cells
    tokens-at-once tokens-at-once-in-cells routing-table routing-table-in-cells""".split()
FEWEST_OWN_CORES = 4
# Names that begin so take longest, and start first.
LONG = ("crowds", "floods", "late-changes", "late-across-recover", "late-appends", "one-by-one", "five-wiped", "dead-disks", "silent-voters",
        "rotten-voters", "machines", "patched-checkpoints", "registered-fragments", "frayed", "splits", "strangers", "privacy", "bodies", "five-cells",
        "faults-within-scans", "many-threads", "spoiled-mirrors", "spools", "gray-", "deletions-")
# In memory a sync takes no time, and files are read by another call. These are about disks, or are the plain cases of the others.
ON_A_DISK = ("audit:", "harder:", "calm", "storm", "caps", "all-full", "filled-to-the-cap", "full-trash", "freed-room", "rot", "unread-rot",
             "read-errors", "write-errors", "dead-disks", "large-stripes", "registered-fragments", "patched-checkpoints", "upgrade")


def needs_a_disk(name: str) -> bool:
    return name.removeprefix("forced:").removeprefix("unmirrored:").startswith(ON_A_DISK)


def in_order(names: list[str], first: list[str]) -> list[str]:
    """A scenario's repeats load the machine as it does, so the order spreads them out."""
    ranks = {name: place * 0.618034 % 1 for place, name in enumerate(names)}
    return sorted(names, key=lambda name: (name not in first, not name.removeprefix("forced:").startswith(LONG), ranks[name]))


def run(names: list[str], jobs: int, passes: Callable[[str, list[int]], bool]) -> list[str]:
    """Calls `passes` with each name and the cores for it, so many at a time. Returns the names that failed."""
    def work(queue: deque[str], cores: Callable[[], list[int]]) -> None:
        while True:
            try:
                name = queue.popleft()
            except IndexError:
                return
            if passes(name, cores()):
                passed.add(name)

    passed: set[str] = set()
    timed, others = deque(name for name in names if name in TIMED), deque(name for name in names if name not in TIMED)
    every = sorted(os.sched_getaffinity(0))
    own = every[:len(every) // 5]
    if len(own) < FEWEST_OWN_CORES:
        work(timed, lambda: every)
    with ThreadPoolExecutor(jobs) as pool:
        lane = pool.submit(work, timed, lambda: own)
        workers = [pool.submit(work, others, lambda: every if lane.done() else every[len(own):]) for _ in range(jobs)]
    for worker in (lane, *workers):
        worker.result()
    return [name for name in names if name not in passed]
