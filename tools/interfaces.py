"""Times stored answers, COPY, replaced look-up tables and shippers' bodies through each interface, on 14 peers, and checks what each stores or gives.

    PYTHONPATH=tests python tools/interfaces.py target/release/shardcount [--rows 100 1000000] [--only REGEX]
"""
import argparse
import itertools
import json
import random
import re
import resource
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Any

import psutil
import psycopg

from cluster import CSV, NDJSON, Cluster

COLUMNS = "ts TIMESTAMP, switch_id INT, app VARCHAR, bytes BIGINT"
SUMMARY = "SELECT date_trunc('hour', ts) AS ts, switch_id, app, sum(bytes) AS bytes FROM raw GROUP BY 1, 2, 3"
APPS = ["video", "web", "gaming", "voice", "backup", "other"]
ROWS_IN_A_BODY = 250_000


@dataclass
class Job:
    name: str
    interface: str
    run: Callable[[], Any]
    table: str | None = None
    """The kind of the table `made`, if that must exist beforehand."""
    values: Callable[[Any], list[int]] | None = None
    """Finds the column `bytes` in what `run` gave. Without it, the rows are in `made`."""


def last_fields(csv: str | bytes) -> list[int]:
    return [int(line.rpartition(",")[2]) for line in (csv if isinstance(csv, str) else csv.decode()).splitlines()[1:]]


class Trial:
    """Each row has a key of its own, so the summary is as large as the table."""

    def __init__(self, cluster: Cluster, count: int, seed: int) -> None:
        self.cluster, rng = cluster, random.Random(seed)
        self.rows = [(1_799_020_800 + n // 9000 * 3600 + rng.randrange(3600), n % 9000, rng.choice(APPS), int(rng.lognormvariate(12, 3))) for n in range(count)]
        self.url = f"postgresql://admin:{cluster.token}@{cluster.peers[0]['postgres']}/shardcount"
        self.session = psycopg.connect(self.url, autocommit=True)
        self.file = cluster.directory / "rows.csv"
        self.file.write_text("ts,switch_id,app,bytes\n" + "".join(",".join(map(str, row)) + "\n" for row in self.rows))
        cluster.ask(f"CREATE TABLE raw ({COLUMNS})")
        self.command("load", "raw", self.file)

    def command(self, *arguments: str | Path) -> bytes:
        return subprocess.run([self.cluster.binary, *arguments, "--cluster", self.cluster.directory], check=True, capture_output=True).stdout

    def post(self, path: str, body: str | bytes, kind: str = "application/json") -> Any:
        return self.cluster.request(path, body, kind, peer=0, parse=False)

    def answers(self) -> Iterator[Job]:
        def psql(sql: str) -> bytes:
            return subprocess.check_output(["psql", "-X", "--csv", self.url, "-c", sql])

        yield Job("SELECT", "HTTP", partial(self.post, "/v1/sql", json.dumps({"sql": SUMMARY})),
                  values=lambda text: [row[3] for row in json.loads(text)["rows"]])
        yield Job("SELECT", "psql", partial(psql, SUMMARY), values=last_fields)
        yield Job("SELECT", "command", partial(self.command, "sql", "--format", "csv", SUMMARY), values=last_fields)
        yield Job("COPY", "psql", partial(psql, f"COPY ({SUMMARY}) TO STDOUT CSV HEADER"), values=last_fields)

    def stored_answers(self) -> Iterator[Job]:
        for name, sql, table in [("INSERT", f"INSERT INTO made {SUMMARY}", "TABLE"), ("CREATE TABLE AS", f"CREATE TABLE made AS {SUMMARY}", None)]:
            yield Job(name, "HTTP", partial(self.cluster.ask, sql, peer=0), table)
            yield Job(name, "psycopg", partial(self.session.execute, sql.encode()), table)
            yield Job(name, "command", partial(self.command, "sql", sql), table)

    def replacements(self) -> Iterator[Job]:
        def replace(body: bytes) -> None:
            draft = json.loads(self.post("/v1/tables/made/draft", ""))
            self.post(f"/v1/tables/{draft['table']}/rows?table_id={draft['id']}", body, CSV)
            self.post("/v1/tables/made/replace", json.dumps({"draft": draft["id"], "rows": len(self.rows)}))

        yield Job("replace", "HTTP", partial(replace, self.file.read_bytes()), "LOOKUP TABLE")
        yield Job("replace", "command", partial(self.command, "load", "made", self.file, "--replace"), "LOOKUP TABLE")

    def bodies(self) -> Iterator[Job]:
        def send(path: str, bodies: list[bytes]) -> None:
            for body in bodies:
                self.post(path, body, NDJSON)

        plain = [f'{{"ts":"{datetime.fromtimestamp(ts, UTC):%FT%T}.25Z","switch_id":{switch},"app":"{app}","bytes":{size}}}'
                 for ts, switch, app, size in self.rows]
        shipped = [f'{{"ts":{ts}.25,"switch_id":{switch},"app":"{app}","bytes":{size},"host":{{"name":"sw"}}}}' for ts, switch, app, size in self.rows]
        for name, objects, start, between, end in [("plain NDJSON", plain, "", "\n", "\n"), ("shipper's NDJSON", shipped, "", "\n", "\n"),
                                                   ("shipper's array", shipped, "[", ",", "]")]:
            query, flags = ("?ignore=host", ["--ignore", "host"]) if objects is shipped else ("", [])
            bodies = [(start + between.join(objects[at:at + ROWS_IN_A_BODY]) + end).encode() for at in range(0, len(objects), ROWS_IN_A_BODY)]
            yield Job(name, "HTTP", partial(send, f"/v1/tables/made/rows{query}", bodies), "TABLE")
            file = self.file.with_suffix(".json")
            file.write_text(start + between.join(objects) + end)
            yield Job(name, "command", partial(self.command, "load", "made", file, *flags), "TABLE")

    def clocks(self) -> tuple[float, float, float]:
        """The time, the peers' CPU time, and that of the commands that have ended."""
        peers = sum(sum(psutil.Process(peer["pid"]).cpu_times()[:2]) for peer in self.cluster.peers)
        return time.monotonic(), peers, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    def measure(self, job: Job) -> list[float]:
        self.command("sql", "DROP TABLE IF EXISTS made PURGE")
        if job.table:
            self.command("sql", f"CREATE {job.table} made ({COLUMNS})")
        before = self.clocks()
        outcome = job.run()
        costs = [after - began for began, after in zip(before, self.clocks(), strict=True)]
        values = job.values(outcome) if job.values else None
        totals = [len(values), sum(values)] if values else self.cluster.rows("SELECT count(*), sum(bytes) FROM made")[0]
        assert totals == [len(self.rows), sum(row[3] for row in self.rows)], job
        return costs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--rows", type=int, nargs="+", default=[100, 1_000_000])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", default="", help="a pattern for a job's name and interface")
    args = parser.parse_args()
    print("| job | through | rows | ms: median (range) | peers' CPU-ms | command's CPU-ms |\n| --- | --- | --- | --- | --- | --- |")
    for count in args.rows:
        with tempfile.TemporaryDirectory() as directory, Cluster(args.binary, directory) as cluster:
            trial = Trial(cluster, count, args.seed)
            for job in itertools.chain(trial.answers(), trial.stored_answers(), trial.replacements(), trial.bodies()):
                if re.search(args.only, f"{job.name} {job.interface}"):
                    times, peers, commands = ([1000 * cost for cost in costs] for costs in zip(*(trial.measure(job) for _ in range(args.runs)), strict=True))
                    print(f"| {job.name} | {job.interface} | {count:,} | {statistics.median(times):,.0f} ({min(times):,.0f} to {max(times):,.0f}) "
                          f"| {statistics.median(peers):,.0f} | {statistics.median(commands):,.0f} |", flush=True)


if __name__ == "__main__":
    main()
