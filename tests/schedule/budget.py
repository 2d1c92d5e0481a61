"""Says whether a job may start now, and on which cores. It does no I/O.

Most jobs share cores, and mostly wait. Their mean use may add up to only a part of those cores, which leaves room for bursts.
Jobs that need cores to themselves take turns on a quarter of the machine, which the others get once no such job waits.
Background jobs run on all cores at the lowest priority, and count as none.
A job that is too large for the budget runs alone, so every job runs on any machine.
"""
from dataclasses import dataclass

from .record import Cost

# However idle a cluster is on average, starting it takes a burst.
LEAST_CORES = 0.3


@dataclass(frozen=True)
class Need:
    cost: Cost
    own_cores: int = 0
    background: bool = False

    @property
    def mean_cores(self) -> float:
        return 0 if self.background else max(LEAST_CORES, self.cost.cpu_seconds / self.cost.seconds)


class Budget:
    def __init__(self, cores: set[int], load: float, mib: int, needs: dict[str, Need]) -> None:
        self.load, self.mib, self.needs = load, mib, needs
        self.waiting_for_own = {name for name, need in needs.items() if need.own_cores}
        reserve = max((max(needs[name].own_cores, len(cores) // 4) for name in self.waiting_for_own), default=0)
        self.reserved = set(sorted(cores, reverse=True)[:reserve])
        self.cores = cores
        self.running: dict[str, set[int]] = {}

    def take(self, name: str) -> set[int]:
        """The job's cores, or none if it must wait."""
        need = self.needs[name]
        others = [self.needs[other] for other in self.running]
        if any(not other.background for other in others) and sum(it.cost.mib for it in [need, *others]) > self.mib:
            return set()
        cores = self.cores if need.background else self.own(need) if need.own_cores else self.shared(need)
        if cores:
            self.running[name] = cores
            self.waiting_for_own.discard(name)
        return cores

    def give_back(self, name: str) -> None:
        del self.running[name]

    def owned(self) -> set[int]:
        return {core for name, cores in self.running.items() if self.needs[name].own_cores for core in cores}

    def own(self, need: Need) -> set[int]:
        free, count = sorted(self.reserved - self.owned()), min(need.own_cores, len(self.reserved))
        return set(free[:count]) if count <= len(free) else set()

    def shared(self, need: Need) -> set[int]:
        cores = self.cores - (self.reserved if self.waiting_for_own else self.owned())
        used = sum(self.needs[name].mean_cores for name in self.running if not self.needs[name].own_cores)
        return cores if not used or used + need.mean_cores <= self.load * len(cores) else set()
