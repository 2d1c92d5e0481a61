"""Scenarios in which rows go to the trash and must come back whole: after a drop, a shorter retention or `recover`."""
import itertools
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any

import judge
import scenarios
import tables
from latecomers import late_and_unmarked
from nemesis import Nemesis
from scenarios import DAY, UNREPEATED, restart_with_cap, strand

from audit import history
from audit.history import field, outcome, snapshot

TRASH, GIVEN_UP, HELD = "82 the trash", "84 given-up rows", "85 the hold after recover"
OTHER_ROWS, EXPIRED, RATIO = "86 other rows", "87 expired on arrival", "90 ratios"

Event = dict[str, Any]
Rows = list[list[Any]]
Digests = dict[int, list[Any]]
Play = Callable[[Nemesis], None]
scenario: Callable[..., Callable[[Play], Play]] = scenarios.scenario

# Each reads every column, and gives one row for each append.
LOG_DIGEST = ("SELECT batch, count(*), sum(port), count(ts), max(ts), count(region), min(region), max(region), sum(bytes), sum(who), "
              "count(drops), sum(drops * port) FROM {t} GROUP BY 1")
LOOKUP_DIGEST = "SELECT batch, count(*), sum(port), min(site), max(site) FROM {t} GROUP BY 1"


def digest(rows: Rows) -> list[Any]:
    """What the queries above must say of one append."""
    columns = [[value for value in column if value is not None] for column in zip(*rows)]
    if len(columns) == 3:
        return [len(rows), sum(columns[1]), min(columns[2]), max(columns[2])]
    times, _, ports, regions, sizes, whos, drops = columns[:7]
    weighted = sum(row[6] * row[2] for row in rows if row[6] is not None) if drops else None
    return [len(rows), sum(ports), len(times), max(times, default=None), len(regions), min(regions, default=None), max(regions, default=None),
            sum(sizes), sum(whos), len(drops), weighted]


def answer(n: Nemesis, promise: str, sql: str, **keys: Any) -> Any:
    def attempt() -> Any:
        event = n.client.send("order", "/v1/sql", {"sql": sql, **keys}, timeout=30)
        return outcome(event) == "ok" and event["body"]

    return n.run.require(promise, f"an answer to {sql}", attempt)


def read_digests(n: Nemesis, promise: str, table: str, lookup: bool = False, **keys: Any) -> Digests:
    sql = (LOOKUP_DIGEST if lookup else LOG_DIGEST).format(t=table)
    rows = answer(n, promise, sql, route=n.rng.choice(["two_phase", "rebuilt"]), **keys)["rows"]
    return {row[0]: row[1:] if lookup else [*row[1:4], tables.restamp(row[4]), *row[5:]] for row in rows}


def compare(n: Nemesis, promise: str, what: str, got: Digests, truth: Digests) -> None:
    wrong = [[batch, got.get(batch), truth.get(batch)] for batch in sorted(got.keys() | truth.keys()) if got.get(batch) != truth.get(batch)]
    n.expect(promise, f"appends that differ, as [batch, got, truth], {what}", wrong, [])


def undrop(n: Nemesis, promise: str, sql: str, name: str) -> None:
    """An attempt whose reply is lost may have succeeded, so the table itself is the proof."""
    def attempt() -> bool:
        n.client.send("order", "/v1/sql", {"sql": sql}, timeout=30)
        return bool(outcome(n.client.send("order", f"/v1/tables/{name}")) == "ok")

    n.run.require(promise, sql, attempt)


class Ledger:
    """One producer's table beside the workload, and all that has been acknowledged in it."""

    def __init__(self, n: Nemesis) -> None:
        self.n, self.sequence = n, 0
        self.stored: dict[int, Rows] = {}
        answer(n, judge.AVAILABLE, f"CREATE TABLE IF NOT EXISTS ledger ({tables.LOG}, {tables.FAMILIES})")
        answer(n, judge.AVAILABLE, "CREATE ROLLUP IF NOT EXISTS ledger_ports AS " + tables.ROLLUPS[1].format(t="ledger"))
        self.table_id = n.settle("/v1/tables/ledger", None)["body"]["id"]

    def send(self, rows: Rows) -> Event:
        path = f"/v1/tables/ledger/rows?producer=clerk&sequence={self.sequence}&table_id={self.table_id}"
        event: Event = self.n.settle(path, tables.csv(self.columns, rows))
        return event

    def append(self, old_rows_expire: bool = False) -> None:
        """Some of its rows are a month old, and the others are of the last day."""
        self.sequence += 1
        self.columns, old = tables.random_rows(self.n.rng, "logs", self.sequence, self.n.rng.randint(20, 300), time.time() - 30 * DAY, [])
        _, new = tables.random_rows(self.n.rng, "logs", self.sequence, self.n.rng.choice((0, 5, 200)), time.time(), [])
        self.stored[self.sequence] = old + new
        self.reply = self.send(old + new)["body"]
        expired = sum(row[0] is not None for row in old) if old_rows_expire else None
        self.n.expect(EXPIRED, f"rows and expired in {self.reply}", [self.reply.get("rows"), self.reply.get("expired")], [len(old + new), expired])

    def check_retries(self) -> None:
        first, *rest = self.stored[self.sequence]
        for rows in (rest, [[*first[:4], first[4] + 1, *first[5:]], *rest]):
            refusal = self.send(rows)
            self.n.expect(OTHER_ROWS, "other rows under the latest sequence", [outcome(refusal), field(refusal, "body", "error", "latest")],
                          ["stale_sequence", self.sequence])
        self.n.expect(judge.RETRIES, "the reply to a retry", self.send([first, *rest])["body"], self.reply)

    def check_rows(self, when: str) -> None:
        compare(self.n, TRASH, when, read_digests(self.n, TRASH, "ledger"), {batch: digest(rows) for batch, rows in self.stored.items()})
        rows = list(itertools.chain(*self.stored.values()))
        sizes, whos = sum(row[4] for row in rows), sum(row[5] for row in rows)
        self.n.expect(TRASH, f"a sum that a rollup has, {when}", answer(self.n, TRASH, "SELECT sum(bytes) FROM ledger")["rows"], [[sizes]])
        (ratio,), = answer(self.n, RATIO, "SELECT sum(who) / sum(bytes) FROM ledger")["rows"]
        self.n.expect(RATIO, f"whether {ratio} is {whos} / {sizes}", abs(ratio * sizes - whos) <= 1e-12 * whos, True)


def lose_disks_twice(n: Nemesis) -> None:
    """Eight disks go, so only what was repaired in between is left. The last four stay away."""
    n.mend(repaired=True)
    n.wipe(first := n.some(4))
    n.mend(repaired=True)
    n.wipe(n.some(4, but=first))


@scenario(22, "--trash-seconds", DAY)
def slips(n: Nemesis) -> None:
    """A table is dropped, or its retention cut, while peers fail. Eight disks are lost, four at a time. Then every row must come back."""
    ledger = Ledger(n)
    for slip in n.rounds("drop", "retention", at_least=2):
        n.rng.choice((n.kill, n.pause, n.isolate))(n.voters()[:2])
        for _ in range(6):
            ledger.append()
        ledger.check_retries()
        if slip == "drop":
            answer(n, TRASH, "DROP TABLE IF EXISTS ledger")
            n.expect(TRASH, "a query of a dropped table", outcome(n.settle("/v1/sql", {"sql": "SELECT count(*) FROM ledger"})), "unknown_table")
            lose_disks_twice(n)
            undrop(n, TRASH, "UNDROP TABLE ledger", "ledger")
        else:
            answer(n, TRASH, f"ALTER TABLE ledger SET (retention = '7 days') AS OF {answer(n, TRASH, 'SELECT 1')['snapshot']}")
            n.run.require(judge.HORIZON, "rows to expire", lambda: answer(n, TRASH, "SELECT count(*) FROM ledger").get("retained_from"))
            ledger.append(old_rows_expire=True)
            lose_disks_twice(n)
            answer(n, TRASH, "ALTER TABLE ledger RESET (retention)")
        ledger.check_retries()
        ledger.check_rows(f"after the {slip} was taken back")
        n.mend(repaired=True)


@scenario(20, "--trash-seconds", DAY, "--grace-seconds", 3600)
def full_trash(n: Nemesis) -> None:
    """Whether four disks are full or all, a dropped table and the rows that a shorter retention has expired still come back."""
    def has_dropped(status: Event) -> bool:
        return any(entry["table"] == "dropped" for entry in status["trash"])

    ledger = Ledger(n)
    answer(n, judge.AVAILABLE, "CREATE TABLE IF NOT EXISTS dropped (a INT, b INT)")
    for sequence in range(1, 13):
        ledger.append()
        n.settle(f"/v1/tables/dropped/rows?producer=clerk&sequence={sequence}", b"a,b\n1,2\n")
    answer(n, TRASH, f"ALTER TABLE ledger SET (retention = '7 days') AS OF {answer(n, TRASH, 'SELECT 1')['snapshot']}")
    n.run.require(judge.HORIZON, "rows to expire", lambda: answer(n, TRASH, "SELECT count(*) FROM ledger").get("retained_from"))
    answer(n, TRASH, "DROP TABLE IF EXISTS dropped")
    try:
        restart_with_cap(n, n.voters()[:4], 60 << 10)
        n.mend()
        n.status(lambda status: len(status["peers"]["full"]) == 4, judge.CAPS, "four peers to be listed as full")
        n.rest(15, 16)
        n.expect(TRASH, "whether a dropped table outlasts four full disks", has_dropped(n.status(bool, judge.STATUS, "the status")), True)
        restart_with_cap(n, n.everyone(), 60 << 10)
        n.mend()
        n.kill(n.voters()[:2])
        n.status(lambda status: len(status["peers"]["full"]) >= 18, judge.CAPS, "all peers to be listed as full", 120)
        n.rest(30, 31)
        n.expect(TRASH, "whether a dropped table outlasts full disks", has_dropped(n.status(bool, judge.STATUS, "the status")), True)
    finally:
        restart_with_cap(n, n.everyone(), None)
    n.mend(repaired=True)
    n.wipe(n.some(4))
    answer(n, TRASH, "ALTER TABLE ledger RESET (retention)")
    ledger.check_rows("after the disks were full")
    undrop(n, TRASH, "UNDROP TABLE dropped", "dropped")
    n.expect(TRASH, "the rows of the dropped table", answer(n, TRASH, "SELECT count(*), sum(b) FROM dropped")["rows"], [[12, 24]])


def check_restored(n: Nemesis, recovery: Event, restored: Iterable[tuple[str, str]]) -> None:
    """Holds the restored tables against the history. Each is a pair of the table that the rows were sent to, and the new name."""
    events = history.read(n.cluster.home / "history.jsonl")
    batches = {e["batch"]: e for e in events if e["type"] == "batch"}
    acks = {e["batch"]: snapshot(e) for e in events if e["type"] == "append" and outcome(e) == "ok" and e["returned"] < recovery["began"]}
    given_up = {batch for batch, at in acks.items() if at > recovery["kept"]}
    found: dict[int, list[str]] = defaultdict(list)
    for table, name in restored:
        got = read_digests(n, GIVEN_UP, name, table in tables.LOOKUPS)
        compare(n, GIVEN_UP, f"in {name}", got, {batch: digest(batches[batch]["rows"]) for batch in got if field(batches, batch, "table") == table})
        for batch in got:
            found[batch].append(name)
    n.log("note", given_up=len(given_up), restored=len(found))
    n.expect(judge.UNTESTED, "`recover` gave up acknowledged appends", bool(given_up), True)
    n.expect(GIVEN_UP, "acknowledged appends that were neither kept nor restored", sorted(given_up - found.keys()), [])
    n.expect(GIVEN_UP, "appends that were both kept and restored", sorted((acks.keys() - given_up) & found.keys()), [])
    n.expect(GIVEN_UP, "appends in several restored tables", sorted(batch for batch, names in found.items() if len(names) > 1), [])
    # A retry that the new catalog took says nothing of its earlier attempts. The judge finds its rows in the table itself.
    recovered_at = n.settle("/v1/tables/logs", None)["body"]["recovered_at"]
    receipted = acks.keys() | {e["batch"] for e in events if e["type"] == "append" and outcome(e) == "ok" and snapshot(e) < recovered_at}
    n.expect(GIVEN_UP, "appends that are uncertain, though acknowledged",
             sorted(batch for batch in receipted & found.keys() if found[batch][0].startswith("uncertain")), [])


def check_hold(n: Nemesis) -> None:
    """The workload goes on shortening the retention of `recent`, whose horizon may move only after RESUME EXPIRY."""
    def horizon() -> str:
        return tables.restamp(field(answer(n, HELD, "SELECT count(*) FROM recent"), "retained_from", "recent")) or ""

    held = horizon()
    n.rest(6, 7)
    n.expect(HELD, "why expiry is held", n.status(bool, judge.STATUS, "the status")["expiry_held"], "recover")
    n.expect(HELD, "the horizon during the hold", horizon(), held)
    answer(n, HELD, "RESUME EXPIRY")
    n.run.require(HELD, "rows to expire again", lambda: horizon() > held)


@scenario(28, "--trash-seconds", DAY, without=UNREPEATED)
def given_up_rows(n: Nemesis) -> None:
    """Peers die while the rows that `recover` gave up are collected, and eight disks are lost afterwards. Each append must be restored once."""
    def is_searched(status: Event) -> bool:
        return bool(status["salvage"]) and status["salvage"]["cells_searching"] + status["salvage"]["silent_peers"] == 0

    n.rest(8, 10)
    _, behind = n.quorum_and_rest()
    n.kill(behind)
    n.append()
    n.rest(7, 10)
    stopped = n.run.history.now()
    strand(n, behind)
    recovery = {"stopped": stopped, "began": n.run.history.now()}
    recovery |= n.order("/v1/catalog/recover", judge.RECOVER, peer=n.rng.choice(n.everyone()), recovers=True)
    # The catalog need not outlast the loss of voters before it is complete, and the search has begun by then.
    n.status(lambda status: status["catalog"]["complete"], judge.RECOVER, "a complete catalog")
    for fault in (n.kill, n.pause, n.kill):
        fault(n.rng.sample(n.everyone(), 3))
        n.rest(0.5, 4)
        n.mend()
    n.status(is_searched, GIVEN_UP, "the search for given-up rows to end", 90)
    lose_disks_twice(n)
    restored = []
    for entry in n.status(bool, judge.STATUS, "the status")["trash"]:
        if entry["cause"] in ("given_up", "uncertain"):
            restored.append((entry["table"], name := f"{entry['cause']}_{entry['id']}"))
            undrop(n, GIVEN_UP, f"UNDROP TABLE {entry['table']} ID {entry['id']} AS {name}", name)
    check_restored(n, recovery, restored)
    n.mend(repaired=True)
    check_hold(n)
    check_restored(n, recovery, restored)


@scenario(36, "--cell-size", 18, "--trash-seconds", DAY, without=UNREPEATED)
def given_up_rows_in_cells(n: Nemesis) -> None:
    """As `given-up-rows`, in two cells, so that a producer's retries leave copies in both."""
    given_up_rows(n)


@scenario(22, "--grace-seconds", 3600, "--trash-seconds", DAY)
def late_with_a_trash(n: Nemesis) -> None:
    """As `late-and-unmarked`, with the default trash of a day, in which the first table of each name still has its producers."""
    late_and_unmarked(n)
