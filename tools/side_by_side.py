#!/usr/bin/env python3
"""Asks DuckDB and ClickHouse the questions of a `shardcount bench --one-at-a-time` run, on the same rows.

    pip install duckdb chdb
    shardcount bench --one-at-a-time 5 --json ours.json --export rows
    tools/side_by_side.py ours.json rows

Each engine runs alone, in this process, on all cores, with its own storage format and warm caches. Each is
timed twice: on the raw rows, and with tables of hourly totals for the dashboard queries. A query's time is the
median over its questions, and each question is timed once, as ours were. See docs/benchmark.md.
"""
import argparse
import json
import re
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from datetime import datetime, timedelta
from pathlib import Path
from typing import NamedTuple

RANGE = re.compile(r"ts >= TIMESTAMP '([^']+)' AND ts < TIMESTAMP '([^']+)'")
LABELS = {"region", "protocol", "app", "direction", "severity", "code", "firmware"}
NULLABLE = {("traffic", "rtt_us"), ("errors", "subscriber_id"), ("errors", "rx_power_dbm")}
BUCKET = "CASE WHEN duration_ms >= 60000 THEN 31 ELSE duration_ms // 2000 + 1 END"


class Totals(NamedTuple):
    """A table of hourly totals, and the query that answers from it. {rows} is its rows within the range."""

    table: str
    keys: str
    measures: str
    answer: str


TOTALS = {
    "totals": Totals(
        "traffic", "", "count(*) AS n, sum(bytes) AS b, sum(packets) AS p, sum(duration_ms) AS d",
        "SELECT sum(n), sum(b), sum(p), sum(d) / sum(n) FROM {rows}"),
    "bytes_by_hour": Totals("traffic", "", "sum(bytes) AS b", "SELECT hour, sum(b) FROM {rows} GROUP BY 1 ORDER BY 1"),
    "apps_in_region": Totals(
        "traffic", "region, app, direction", "sum(bytes) AS b",
        "SELECT app, direction, sum(b) AS total FROM {rows} WHERE {filter} GROUP BY 1, 2 ORDER BY total DESC"),
    "busiest_switches": Totals(
        "traffic", "switch_id", "sum(bytes) AS b",
        "SELECT switch_id, sum(b) AS total FROM {rows} GROUP BY 1 ORDER BY total DESC LIMIT 20"),
    # Logarithmic buckets with the same 1% bound as ours. Neither engine's own sketch states one.
    "rtt_percentiles": Totals(
        "traffic", "region, ceil(ln(rtt_us) / ln(1.0202)) AS bucket", "count(rtt_us) AS n",
        """SELECT region, 0.99 * pow(1.0202, min(CASE WHEN below >= 0.5 * total THEN bucket END)),
                  0.99 * pow(1.0202, min(CASE WHEN below >= 0.99 * total THEN bucket END))
           FROM (SELECT region, bucket, sum(m) OVER (PARTITION BY region ORDER BY bucket) AS below,
                        sum(m) OVER (PARTITION BY region) AS total
                 FROM (SELECT region, bucket, sum(n) AS m FROM {rows} GROUP BY 1, 2))
           GROUP BY 1 ORDER BY 1"""),
    "duration_histogram": Totals(
        "traffic", "width_bucket(duration_ms, 0, 60000, 30) AS bucket", "count(*) AS n",
        "SELECT bucket, sum(n) FROM {rows} GROUP BY 1 ORDER BY 1"),
    "errors_by_day": Totals(
        "errors", "severity", "count(*) AS n, sum(occurrences) AS o",
        "SELECT date_trunc('day', hour) AS day, severity, sum(n), sum(o) FROM {rows} GROUP BY 1, 2 ORDER BY 1, 2"),
    "worst_ports": Totals(
        "errors", "code, switch_id, port", "sum(occurrences) AS o",
        "SELECT switch_id, port, sum(o) AS n FROM {rows} WHERE {filter} GROUP BY 1, 2 ORDER BY n DESC LIMIT 25"),
}


def hourly(totals, condition):
    keys = ", ".join(filter(None, ["date_trunc('hour', ts) AS hour", totals.keys]))
    return f"SELECT {keys}, {totals.measures} FROM {totals.table} WHERE {condition} GROUP BY ALL"


def from_totals(name, sql):
    """The same question, with whole hours read from the totals and the two ragged ends from the raw rows."""
    start, end = map(datetime.fromisoformat, RANGE.search(sql).groups())
    first, last = (at.replace(minute=0, second=0, microsecond=0) for at in (start + timedelta(hours=1), end))
    span = "{0} >= TIMESTAMP '{1}' AND {0} < TIMESTAMP '{2}'".format
    parts = [f"SELECT * FROM hourly_{name} WHERE {span('hour', first, last)}"]
    parts += [hourly(TOTALS[name], span("ts", *edge)) for edge in ((start, first), (last, end))]
    equality = re.search(r"AND (\w+ = '\w+')", sql)
    return TOTALS[name].answer.format(rows=f"({' UNION ALL '.join(parts)})", filter=equality and equality[1])


class DuckDB:
    """Tables in a database file, in order of time so that a range skips row groups. Labels are dictionary
    coded by DuckDB itself."""

    def __init__(self, rows, scratch):
        import duckdb

        self.name, self.database = f"DuckDB {duckdb.__version__}", duckdb.connect(str(scratch / "logs.duckdb"))
        self.ask("SET enable_progress_bar = false")
        for table in ("traffic", "errors"):
            self.ask(f"CREATE TABLE {table} AS FROM '{rows}/{table}-*.parquet' ORDER BY ts")
        self.ask("CHECKPOINT")

    def keep(self, name, select):
        self.ask(f"CREATE TABLE {name} AS {select} ORDER BY ALL")
        self.ask("CHECKPOINT")

    def ask(self, sql):
        sql = sql.replace("width_bucket(duration_ms, 0, 60000, 30)", BUCKET)
        return len(self.database.execute(sql).fetchall())

    def close(self):
        self.database.close()


class ClickHouse:
    """MergeTree tables, fully merged, with LowCardinality labels. They are ordered by hour and switch, which is
    how ours are cut."""

    DIALECT = [
        (r"TIMESTAMP ('[^']+')", r"toDateTime64(\1, 3, 'UTC')"),
        (r"approx_quantile\((\w+), ([\d.]+)\)", r"quantile(\2)(\1)"),
        (r"quantile_disc\((\w+), ([\d.]+)\)", r"quantileExactLow(\2)(\1)"),
        (r"approx_count_distinct", "uniqCombined"),
        (r"width_bucket\(duration_ms, 0, 60000, 30\)", "least(intDiv(duration_ms, 2000), 30) + 1"),
    ]

    def __init__(self, rows, scratch):
        from chdb.session import Session

        self.session = Session(str(scratch / "clickhouse"))
        self.name = f"ClickHouse {self.lines('SELECT version()')[0]}"
        self.ask("SET use_query_condition_cache = 0, session_timezone = 'UTC'")
        for table in ("traffic", "errors"):
            files = f"file('{rows}/{table}-*.parquet')"
            columns = ", ".join(self.column(table, *line.split("\t")[:2]) for line in self.lines(f"DESCRIBE {files}"))
            order = "(toStartOfHour(ts), switch_id, ts)"
            self.ask(f"CREATE TABLE {table} ({columns}) ENGINE = MergeTree ORDER BY {order}")
            self.ask(f"INSERT INTO {table} SELECT * FROM {files}")
            self.ask(f"OPTIMIZE TABLE {table} FINAL")

    @staticmethod
    def column(table, name, inferred):
        plain = re.sub(r"^Nullable\((.*)\)$", r"\1", inferred)
        if name == "ts":
            return "ts DateTime64(3, 'UTC')"
        wrapped = "LowCardinality({})" if name in LABELS else "Nullable({})" if (table, name) in NULLABLE else "{}"
        return f"{name} {wrapped.format(plain)}"

    def keep(self, name, select):
        self.ask(f"CREATE TABLE {name} ENGINE = MergeTree ORDER BY hour AS {select}")
        self.ask(f"OPTIMIZE TABLE {name} FINAL")

    def lines(self, sql):
        return str(self.session.query(sql, "TabSeparatedRaw")).splitlines()

    def ask(self, sql):
        for pattern, replacement in self.DIALECT:
            sql = re.sub(pattern, replacement, sql)
        return len(self.lines(sql))

    def close(self):
        self.session.close()


def median_times(engine, questions):
    """Milliseconds by query, and each answer's number of rows. A first round warms the caches."""
    for sql in {name: sql for name, sql in questions}.values():
        engine.ask(sql)
    times, sizes = defaultdict(list), []
    for name, sql in questions:
        began = time.perf_counter()
        sizes.append(engine.ask(sql))
        times[name].append((time.perf_counter() - began) * 1e3)
    return {name: statistics.median(each) for name, each in times.items()}, sizes


def measure(kind, rows, scratch, questions):
    """The engine's name, its times on raw rows, and its times when it may use hourly totals."""
    with tempfile.TemporaryDirectory(dir=scratch) as directory:
        print(f"Loading {kind.__name__}", file=sys.stderr)
        engine = kind(rows, Path(directory))
        raw, sizes = median_times(engine, questions)
        for name, totals in TOTALS.items():
            engine.keep(f"hourly_{name}", hourly(totals, "true"))
        served, served_sizes = median_times(engine, [(n, from_totals(n, sql)) for n, sql in questions if n in TOTALS])
        if served_sizes != [size for size, (name, _) in zip(sizes, questions) if name in TOTALS]:
            sys.exit(f"{engine.name} answers with other rows from its hourly totals")
        engine.close()
    # Nobody would keep a table that makes a query slower.
    return engine.name, raw, {name: min(ms, served.get(name, ms)) for name, ms in raw.items()}


def print_table(title, ours, theirs, classes):
    """Markdown. The last column is our time over the faster engine's, so under 1 is a win."""
    def line(label, pick):
        times = [pick(column) for column in (ours, *theirs.values())]
        print("|", " | ".join([label, *(f"{ms:.1f}" for ms in times), f"{times[0] / min(times[1:]):.2f}"]), "|")

    print(f"\n{title}\n\n| ms | Shardcount | {' | '.join(theirs)} | ours / best |\n| --- |", "---: |" * (len(theirs) + 2))
    for name in ours:
        line(name, lambda column: column[name])
    for group in sorted(set(classes.values())):
        members = [name for name in ours if classes[name] == group]
        line(f"**{group}**, geometric mean", lambda column: statistics.geometric_mean(column[n] for n in members))
    line("**slowest**", lambda column: max(column.values()))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("report", type=Path, help="what `shardcount bench --json` wrote")
    parser.add_argument("rows", type=Path, help="what `shardcount bench --export` wrote")
    parser.add_argument("--scratch", type=Path, help="where the engines keep their tables meanwhile")
    arguments = parser.parse_args()

    asked = [query for query in json.loads(arguments.report.read_text())["queries"] if query["span"] == "week"]
    classes = {query["name"]: query["class"] for query in asked}
    waits = {name: [query["wait_ms"] or float("inf") for query in asked if query["name"] == name] for name in classes}
    ours = {name: statistics.median(each) for name, each in waits.items()}
    questions = [(query["name"], query["sql"]) for query in asked]
    results = [measure(kind, arguments.rows.resolve(), arguments.scratch, questions) for kind in (DuckDB, ClickHouse)]
    print_table("Theirs on raw rows:", ours, {name: raw for name, raw, _ in results}, classes)
    print_table("Theirs with hourly totals:", ours, {name: served for name, _, served in results}, classes)


if __name__ == "__main__":
    main()
