"""What the tests of the trash share: rows of a given age, and a time server that all peers follow."""
import glob
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest

from cluster import Cluster, eventually

FAKETIME = [path for depth in ("", "/*") for path in glob.glob(f"/usr/lib{depth}/faketime/libfaketimeMT.so.1")]


def aged(*days: float) -> str:
    now = datetime.now(UTC)
    return "ts,k,v\n" + "".join(f"{now - timedelta(days=day):%F %T},1,1\n" for day in days)


def create(cluster: Cluster, table: str, *days: float) -> None:
    """A table with a row of each age."""
    eventually(lambda: cluster.ask(f"CREATE TABLE IF NOT EXISTS {table} (ts TIMESTAMP, k INT, v INT)"), "a table")
    cluster.deliver(table, aged(*days))


def keep(cluster: Cluster, table: str, period: str) -> None:
    eventually(lambda: cluster.ask(f"ALTER TABLE {table} SET (retention = '{period}')"), "a retention")


def count(cluster: Cluster, table: str, **options: Any) -> int:
    return int(eventually(lambda: cluster.rows(f"SELECT count(*) FROM {table}", **options), "an answer")[0][0])


def in_trash(cluster: Cluster, table: str) -> list[dict[str, Any]]:
    return [entry for entry in eventually(cluster.status, "the status")["trash"] if entry["table"] == table]


class TimeServer:
    """Restarts all peers so that their wall clocks follow it. Their monotonic clocks stay right."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        if not FAKETIME:
            pytest.skip("it needs libfaketime")
        self.file = directory / "clock"
        self.set("+0")
        cluster.kill(*cluster.healthy())
        for peer in cluster.peers:
            peer["argv"][:0] = ["env", f"LD_PRELOAD={FAKETIME[0]}", f"FAKETIME_TIMESTAMP_FILE={self.file}", "FAKETIME_CACHE_DURATION=1",
                                "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]
        cluster.restart(*range(len(cluster.peers)))
        # Once a row has expired, the catalog knows the time.
        create(cluster, "first", 9)
        keep(cluster, "first", "1 day")
        eventually(lambda: count(cluster, "first") == 0, "the clocks to be read")

    def set(self, error: str) -> None:
        self.file.with_suffix(".draft").write_text(error + "\n")
        self.file.with_suffix(".draft").replace(self.file)
