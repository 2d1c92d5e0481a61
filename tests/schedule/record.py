"""What each job cost in an earlier run. The record only orders and spaces the jobs, so a stale one leaves no test out."""
import csv
from dataclasses import dataclass
from pathlib import Path

FILE = Path(__file__).with_name("record.tsv")


@dataclass(frozen=True)
class Cost:
    """Of a job and all the processes that it started."""

    seconds: float
    cpu_seconds: float
    mib: int


# A job without a record starts early, and gets more room than most jobs need.
UNKNOWN = Cost(seconds=60, cpu_seconds=60, mib=2048)


def read(path: Path) -> dict[str, Cost]:
    with path.open(newline="") as file:
        return {row["job"]: Cost(float(row["seconds"]), float(row["cpu_seconds"]), int(row["mib"])) for row in csv.DictReader(file, delimiter="\t")}


def write(path: Path, costs: dict[str, Cost]) -> None:
    with path.open("w", newline="") as file:
        table = csv.writer(file, delimiter="\t", lineterminator="\n")
        table.writerow(["seconds", "cpu_seconds", "mib", "job"])
        table.writerows([f"{max(cost.seconds, 0.1):.1f}", f"{cost.cpu_seconds:.1f}", cost.mib, name] for name, cost in sorted(costs.items()))
