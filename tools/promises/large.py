"""Scenarios with what is large enough to be treated apart: stripes that are sieved and screened, a register of fragments, a patched checkpoint."""
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import judge
import tables
from forced import FOLDED, SETTINGS, metric
from formats import need
from nemesis import Nemesis
from restoring import answer, scenario
from scenarios import DAY, UNREPEATED, black_out, commit_on_fewest, lose_catalogs
from tables import HOUR
from workload import Producer

from audit.history import field, snapshot

COLUMNS = "ts TIMESTAMP, switch INT, subscriber BIGINT, address VARCHAR, bytes BIGINT, wide BIGINT, rtt INT"
LAYOUT = "FAMILY (ts, rtt), FAMILY (switch, subscriber, address), FAMILY (bytes, wide), INDEX (switch)"
ROWS = 60_000
# Two hours of rows, of which one in a hundred is up to a day late. Keys follow Zipf's law, and `wide` outgrows a running sum's cell.
DRAW = """SELECT TIMESTAMP '{start}' + to_milliseconds(i * 120 - if(hash(i, {salt}) % 100 = 0, (hash(i, 1) % 86400000)::BIGINT, 0)) AS ts,
    (hash(i, {salt}, 2) % 50)::INT AS switch, rank * 7919 - 1000000 AS subscriber,
    CASE WHEN rank = 3 THEN NULL WHEN rank % 5 = 0 THEN printf('2001:db8::%x', rank) ELSE printf('10.0.%d.%d', rank // 256, rank % 256) END AS address,
    floor(exp(hash(i, {salt}, 3) % 20000 / 1000))::BIGINT * if(hash(i, {salt}, 4) % 997 = 0, -1, 1) AS bytes,
    (hash(i, {salt}, 5) >> if(hash(i, {salt}, 6) % 9000 = 0, 16, 44))::BIGINT AS wide,
    if(hash(i, {salt}, 7) % 4 > 0, (hash(i, {salt}, 8) % 9000)::INT, NULL) AS rtt, {late} AS late
    FROM (SELECT i, floor(pow(60000, hash(hash(i, {salt}) // 2) / 18446744073709551616.0))::BIGINT AS rank FROM range({rows}) AS t (i))"""
QUESTIONS = [
    "SELECT count(*), sum(bytes), max(rtt) FROM flows WHERE {w} AND subscriber = {subscriber}",
    "SELECT count(*), sum(bytes), max(rtt) FROM flows WHERE subscriber = {subscriber}",
    "SELECT count(*), sum(wide), min(switch) FROM flows WHERE address = '{address}'",
    "SELECT count(*), max(address) FROM flows WHERE {w} AND address IN ('{address}', '10.0.200.1')",
    "SELECT count(*), sum(subscriber) FROM flows WHERE wide = {wide}",
    "SELECT count(*), sum(bytes) FROM flows WHERE {w} AND rtt = 0 AND switch < 40",
    "SELECT count(*), sum(bytes) FROM flows WHERE {late} = 0",
    "SELECT count(*), sum(bytes), count(rtt) FROM flows WHERE {w}",
    "SELECT switch, sum(wide), count(rtt), max(bytes) FROM flows WHERE {w} GROUP BY 1 ORDER BY 1",
    "SELECT rtt, sum(wide), count(*) FROM flows WHERE {w} AND switch = 7 GROUP BY 1 ORDER BY 1 NULLS FIRST LIMIT 50",
    "SELECT subscriber, sum(bytes) AS total FROM flows WHERE {w} GROUP BY 1 ORDER BY total DESC, 1 LIMIT 20",
    "SELECT address, sum(wide) AS total, count(*) FROM flows WHERE {w} GROUP BY 1 ORDER BY total DESC, 1 NULLS LAST LIMIT 10",
    "SELECT switch, address, sum(rtt) AS total FROM flows WHERE {w} GROUP BY 1, 2 ORDER BY total DESC NULLS LAST, 1, 2 NULLS LAST LIMIT 10",
    "SELECT subscriber, sum({late}) AS total FROM flows GROUP BY 1 ORDER BY total DESC NULLS LAST, 1 LIMIT 10",
]


class Flows:
    """A table of large appends beside the workload, and the same rows in DuckDB, each with its snapshot."""

    def __init__(self, n: Nemesis) -> None:
        self.n, self.duck, self.start = n, need("duckdb").connect(config={"threads": 1}), time.time() - 5 * DAY
        self.snapshots: list[int] = []
        self.is_widened = False
        self.duck.execute(f"CREATE TABLE sent ({COLUMNS}, late INT, visible BIGINT)")
        answer(n, judge.AVAILABLE, f"CREATE TABLE IF NOT EXISTS flows ({COLUMNS}, {LAYOUT})")

    def append(self) -> None:
        count, file = len(self.snapshots), self.n.cluster.home / "flows.csv"
        late = "(hash(i) % 5000)::INT" if self.is_widened else "NULL::INT"
        draw = DRAW.format(start=tables.stamp(self.start + count * 2 * HOUR), salt=self.n.rng.getrandbits(30), late=late, rows=ROWS)
        self.duck.execute(f"COPY (SELECT * {'' if self.is_widened else 'EXCLUDE (late)'} FROM ({draw})) TO '{file}' (HEADER)")
        at = snapshot(self.n.settle(f"/v1/tables/flows/rows?producer=flows&sequence={count + 1}", file.read_bytes()))
        self.duck.execute(f"INSERT INTO sent SELECT *, {at} FROM ({draw})")
        self.snapshots.append(at)

    def widen(self) -> None:
        answer(self.n, judge.AVAILABLE, "ALTER TABLE flows ADD COLUMN IF NOT EXISTS late INT FAMILY OF bytes")
        self.is_widened = True

    def check(self, template: str, seed: int) -> None:
        rng, duck = random.Random(seed), self.duck.cursor()
        first = self.start + rng.uniform(-12, 2 * len(self.snapshots) - 1) * HOUR
        window = f"ts >= '{tables.stamp(first)}' AND ts < '{tables.stamp(max(first, self.start) + rng.uniform(0, 16) * HOUR)}'"
        subscriber, address, wide = duck.execute(f"SELECT subscriber, address, wide FROM sent WHERE rowid = {rng.randrange(ROWS)}").fetchone()
        sql = template.format(w=window, subscriber=subscriber + (rng.random() < 0.2), address=address, wide=wide, late="late" if self.is_widened else "rtt")
        keys: dict[str, Any] = rng.choice([{}, {}, {"screen": True}, {"route": "rebuilt"}])
        keys |= {"snapshot": rng.choice(self.snapshots)} if rng.random() < 0.3 and "{late}" not in template else {}
        body = answer(self.n, judge.AVAILABLE, sql, **keys)
        truth = duck.execute(f"WITH flows AS (FROM sent WHERE visible <= {body['snapshot']}) {sql}").fetchall()
        self.n.expect(judge.EXACT, f"{sql} {keys}", body["rows"], [list(row) for row in truth])

    def check_all(self, questions: list[str]) -> None:
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(self.check, questions, [self.n.rng.getrandbits(32) for _ in questions]))


@scenario(18, "--stripe-rows", 2 * ROWS, settings=SETTINGS)
def large_stripes(n: Nemesis) -> None:
    """Searches, top-k and ragged windows over large folded stripes, at old snapshots too, while four peers are out or are being repaired."""
    flows, calls = Flows(n), Counter[str]()
    for _ in range(7):
        flows.append()
    for count, fault in enumerate(n.rounds(n.kill, n.pause, n.wipe, n.isolate, at_least=4)):
        if count == 2:
            flows.widen()
        flows.append()
        # Holders make Bloom filters of the columns that are searched.
        flows.check_all(QUESTIONS[:5] * 2)
        fault(victims := n.some(4))
        if fault == n.wipe:
            n.start(victims)
        flows.check_all(QUESTIONS * 2)
        calls |= {name: metric(n, f'peer_calls_total{{request="{name}"}}').total() for name in ("rebuild.residues", "query.bound")}
        n.mend(repaired=True)
    flows.check_all(QUESTIONS)
    n.log("note", **calls)
    n.expect(judge.UNTESTED, "sieves and screens that were used", len(calls), 2)


@scenario(15, "--stripe-rows", 1)
def registered_fragments(n: Nemesis) -> None:
    """Peers with a register of their fragments start after files have rotted, vanished, gone back or been swapped. Then four others go."""
    def registered() -> list[str]:
        return [peer for peer in n.healthy() if (n.cluster.directory(peer) / "register/fragments").exists()]

    filler = Producer(n.run, "filler", "logs", (1, 3), 0)
    n.run.require(judge.UNTESTED, "four registers", lambda: filler.appends() and len(registered()) >= 4, 150)
    for harm in n.rounds("old", "swap", "vanish", at_least=3):
        victims = n.rng.sample(n.run.require(judge.UNTESTED, "four registers", lambda: len(found := registered()) >= 4 and found), 4)
        n.save_disks(victims)
        n.rest(4, 6)
        n.kill(victims)
        n.impair(harm, victims)
        if harm == "swap":
            n.cluster.swap_files(victims[0], victims[1], 0.3, n.rng)
            n.cluster.swap_files(victims[2], victims[3], 0.3, n.rng)
        for peer, part in zip(victims, ("fragments", "register") * 2) if harm == "old" else ():
            n.cluster.replace_disk(peer, old=True, part=part)
        for peer in victims if harm == "vanish" else ():
            for file in n.rng.sample(sorted((n.cluster.directory(peer) / "fragments").glob("[0-9]*")), 60):
                file.unlink() if n.rng.random() < 0.5 else file.write_bytes(file.read_bytes()[:40])
        n.mend(repaired=True)
        n.kill(n.some(4, but=victims))
        n.read_everything()
        n.mend()
    n.log("note", folded=max(metric(n, FOLDED).values()))


@scenario(22, without=UNREPEATED)
def patched_checkpoints(n: Nemesis) -> None:
    """The voters' checkpoints are patches when a blackout meets old disks, when some lose the patch or have it rot, and when `recover` needs them."""
    def patch(peer: str) -> Path:
        return Path(n.cluster.directory(peer), "catalog/checkpoint-patch")

    def churn_until_patched() -> None:
        def churn() -> bool:
            answer(n, judge.AVAILABLE, f"CREATE OR REPLACE VIEW ballast AS SELECT '{n.rng.randbytes(100_000).hex()}' AS words FROM names")
            return all(patch(voter).exists() and patch(voter).stat().st_size > 200 for voter in voters)

        quorum, rest = n.quorum_and_rest()
        voters = quorum + rest
        n.run.require(judge.UNTESTED, "every voter to write a patch", churn, 120)

    def check_tables() -> None:
        for table, names in n.rng.sample(sorted(made.items()), 5):
            columns = field(n.settle(f"/v1/tables/{table}", None), "body", "columns") or []
            n.expect(judge.SCHEMA, f"whether {table} has its columns", [column["name"] for column in columns] == names, True)

    made = {f"wide{table}": [f"c{n.rng.randbytes(30).hex()}" for _ in range(250)] for table in range(220)}
    for table, names in made.items():
        answer(n, judge.AVAILABLE, f"CREATE TABLE IF NOT EXISTS {table} ({', '.join(f'{name} INT' for name in names)})")
    for harm in n.rounds("old", "lost", at_least=2):
        churn_until_patched()
        bad, _, _ = commit_on_fewest(n, 4)
        if harm == "old":
            black_out(n, bad, [])
        else:
            n.kill(n.everyone())
            for peer in filter(lambda peer: patch(peer).exists(), bad):
                patch(peer).unlink() if peer in bad[:2] else patch(peer).write_bytes(patch(peer).read_bytes()[:-100] + bytes(100))
        n.mend(repaired=True)
        n.read_everything()
        check_tables()
    churn_until_patched()
    _, behind = n.quorum_and_rest()
    n.kill(behind)
    n.append()
    lose_catalogs(n, behind)
    check_tables()
