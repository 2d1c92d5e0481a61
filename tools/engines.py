"""The engines that row_cost.py times beside Shardcount. Each keeps the exported rows where a later run finds them again."""
import math
import os
import re
import shutil
import statistics
import time
from collections.abc import Callable
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import side_by_side

# A query that takes more CPU than this is timed only once.
LONG_SECONDS = 8
# Over three standard errors of a distinct count, and twice the bound of a quantile.
APPROXIMATELY = 0.03
SUBNET = r"<< '(\d+\.\d+)\.0\.0/16'", r"LIKE '\1.%'"

Rows = list[Any]


def median_seconds(ask: Callable[[], object], times: int) -> float:
    """Of this process's CPU, after one untimed run."""
    seconds: list[float] = []
    while len(seconds) <= times and sum(seconds) < LONG_SECONDS:
        began = time.process_time()
        ask()
        seconds.append(time.process_time() - began)
    return statistics.median(seconds[1:] or seconds)


class DuckDB:
    """Tables in order of time. Several runs can read the file at once."""

    def __init__(self, path: Path, rows: Path) -> None:
        import duckdb

        if not path.exists():
            draft = path.with_suffix(".draft")
            with duckdb.connect(str(draft)) as database:
                for table in ("traffic", "errors"):
                    database.execute(f"CREATE OR REPLACE TABLE {table} AS FROM '{rows}/{table}-*.parquet' ORDER BY ts")
            draft.rename(path)
        self.database = duckdb.connect(str(path), read_only=True)
        self.database.execute(f"SET threads = {len(os.sched_getaffinity(0))}; SET enable_progress_bar = false")

    def ask(self, sql: str) -> Rows:
        sql = sql.replace("width_bucket(duration_ms, 0, 60000, 30)", "least(duration_ms // 2000, 30) + 1")
        return self.database.execute(re.sub(*SUBNET, sql)).fetchall()

    def exactly(self, sql: str) -> Rows:
        return self.ask(sql.replace("approx_count_distinct(", "count(DISTINCT ").replace("approx_quantile(", "quantile_disc("))


class ClickHouse(side_by_side.ClickHouse):
    """It locks its folder, so each run works on a copy in `scratch`."""

    DIALECT = [*side_by_side.ClickHouse.DIALECT, SUBNET, (r"time_bucket\(INTERVAL '(\d+) minutes', ts\)", r"toStartOfInterval(ts, INTERVAL \1 MINUTE)")]

    def __init__(self, path: Path, rows: Path, scratch: Path) -> None:
        from chdb.session import Session  # type: ignore[import-not-found, unused-ignore]

        if not path.exists():
            side_by_side.ClickHouse(rows.resolve(), scratch).close()
            shutil.move(scratch / "clickhouse", path)
        self.session = Session(str(shutil.copytree(path, scratch / "clickhouse", symlinks=True)))
        self.ask(f"SET use_query_condition_cache = 0, session_timezone = 'UTC', max_threads = {len(os.sched_getaffinity(0))}")


def same_cell(ours: Any, theirs: Any, tolerance: float) -> bool:
    if ours is None or theirs is None:
        return ours is theirs
    if isinstance(theirs, date):
        return datetime.fromisoformat(ours).replace(tzinfo=None) == datetime.fromisoformat(theirs.isoformat()).replace(tzinfo=None)
    if isinstance(theirs, (float, Decimal)) or (tolerance and isinstance(theirs, int)):
        return math.isclose(float(ours), float(theirs), rel_tol=tolerance or 1e-9)
    return bool(ours == theirs or str(ours) == str(theirs))


def agreement(sql: str, ours: Rows, exact: Rows) -> str:
    """Every cell is compared, in order. Ties may be broken either way, so of a top only the last column, its scores, must agree."""
    tolerance = APPROXIMATELY if "approx_" in sql else 0

    def same(part: slice) -> bool:
        return all(same_cell(*cells, tolerance) for mine, other in zip(ours, exact, strict=True) for cells in zip(mine[part], other[part], strict=True))

    if len(ours) != len(exact):
        return "NO"
    return "yes" if same(slice(None)) else "scores" if "LIMIT" in sql and same(slice(-1, None)) else "NO"
