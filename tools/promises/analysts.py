"""Scenarios of what analysts' tools ask beside plain queries: copies, definitions, a full routing table, and heavy queries under a token of their own."""
import csv
import itertools
import re
import statistics
from collections import Counter
from collections.abc import Iterator
from functools import partial
from typing import Any

import judge
import pgwire
import tables
from formats import Driver, also_working
from limits import costly, fill_heavy, within_memory
from nemesis import Nemesis
from restoring import Event, Rows, answer, scenario
from scenarios import DAY
from workload import Administrator, Client
from writers import REPLACED, among_faults, insist

from audit import history
from audit.history import field, outcome, snapshot

SHOWN, SHARES, ROUTES = "101 SHOW CREATE", "102 tokens' shares", "103 routing tables"


class Copier(Driver):
    """Takes each answer by COPY, in one of its three formats."""

    def fetch(self, connection: Any, sql: str) -> tuple[list[tuple[str, int]], Rows]:
        columns = [(it.name, it.type_code) for it in connection.execute(f"{re.sub(' LIMIT [0-9]+$', '', sql)} LIMIT 0").description]
        form = self.rng.choice(("text", "binary", "csv, HEADER, DELIMITER ';', NULL 'none', FORCE_QUOTE *"))
        self.notices.clear()
        with connection.cursor().copy(f"COPY ({sql}) TO STDOUT (FORMAT {form})") as copy:
            if form in ("text", "binary"):
                copy.set_types([oid for _, oid in columns])
                return columns, list(copy.rows())
            _, *lines = csv.reader(b"".join(copy).decode().splitlines(), delimiter=";")
        return columns, [[None if text == "none" else pgwire.TYPES.get(oid, str)(text) for text, (_, oid) in zip(line, columns, strict=True)]
                         for line in lines]


@scenario(36, "--cell-size", 18)
def copies(n: Nemesis) -> None:
    """Answers are taken by COPY TO STDOUT as text, CSV and binary while peers fail, and are judged like all others."""
    with also_working(n, [Copier(n.run, f"copier{number}", reckless=number > 1) for number in range(4)]):
        among_faults(n)
    copied = sum(it.get("client", "").startswith("copier") and outcome(it) == "ok" for it in history.read(n.cluster.home / "history.jsonl"))
    n.log("note", copied=copied)
    n.expect(judge.UNTESTED, "whether any answer was copied", copied > 0, True)


@scenario(36, "--cell-size", 18)
def definitions(n: Nemesis) -> None:
    """A table and a view keep changing while peers fail. SHOW CREATE at any peer must have each change that was answered, and make the same table."""
    administrator, turns = Administrator(n.run, "definer", []), itertools.count(1)
    begun, done = [0], [0]

    def change(_: Client) -> None:
        begun.append(turn := next(turns))
        for sql in (f"ALTER TABLE shown ADD COLUMN IF NOT EXISTS c{turn} INT FAMILY OF {('ts', 'bytes', 'who')[turn % 3]}",
                    f"ALTER TABLE shown SET (retention = '{1000 + turn} days')",
                    f"CREATE ROLLUP IF NOT EXISTS r{turn} AS SELECT port, sum(c{turn}) FROM shown GROUP BY 1", f"DROP ROLLUP IF EXISTS r{turn - 1}",
                    f"CREATE OR REPLACE VIEW seen AS SELECT bytes + {turn} AS weight FROM shown"):
            administrator.define(sql)
        done.append(turn)
        n.rest(0.5, 1)

    def show(client: Client) -> None:
        for name, patterns in (("TABLE shown", (r"c(\d+) INT", r"'1(\d+) days'", r"ROLLUP r(\d+)")), ("VIEW seen", (r"bytes \+ (\d+)",))):
            least, reply = done[-1], insist(client, "/v1/sql", {"sql": f"SHOW CREATE {name}"})["body"]
            latest = [max(map(int, re.findall(pattern, str(reply))), default=0) for pattern in patterns]
            n.expect(SHOWN, f"changes that are not among {least} to {begun[-1]}", [turn for turn in latest if not least <= turn <= begun[-1]], [])

    administrator.define(f"CREATE TABLE IF NOT EXISTS shown ({tables.LOG}, {tables.FAMILIES}, INDEX (port))")
    change(n.client)
    among_faults(n, change, show, show)
    statements = answer(n, SHOWN, "SHOW CREATE TABLE shown")["rows"]
    n.expect(SHOWN, "the added columns", re.findall(r"c(\d+) INT", str(statements)), [str(turn) for turn in done[1:]])
    for sql, in [["DROP TABLE IF EXISTS shown CASCADE"], *statements]:
        n.settle("/v1/sql", {"sql": sql})
    n.expect(SHOWN, "the table that they make", answer(n, SHOWN, "SHOW CREATE TABLE shown")["rows"], statements)
    n.log("note", changes=done[-1])


@scenario(20)
def tokens_at_once(n: Nemesis) -> None:
    """Three heavy sessions of one token run beside another's panels while peers fail. All are right, none starves, and neither token sees the other's."""
    rows, copies = fill_heavy(n, 30, 600), 100
    (heavy_name, heavy), (_, light) = n.token("read"), n.token("read")
    questions = {heavy: (costly(copies), [[y, copies * sum(len(f"word {x}") for x in range(y, rows, 7))] for y in range(7)]),
                 light: ("SELECT count(*), max(x) FROM heavy WHERE y = 0", [[len(range(0, rows, 7)), range(0, rows, 7)[-1]]])}
    waits: dict[str, list[float]] = {heavy: [], light: []}

    def ask(token: str, client: Client) -> None:
        def attempt() -> Any:
            event = client.send("order", "/v1/sql", {"sql": sql, "timeout_ms": 30_000}, client.rng.choice(n.healthy()), 32)
            return outcome(event) == "ok" and event

        client.token, (sql, truth) = token, questions[token]
        event = n.run.require(SHARES, f"an answer to {sql[:40]}", attempt)
        n.expect(judge.EXACT, sql, event["body"]["rows"], truth)
        waits[token].append(event["returned"] - event["invoked"])

    def pry(client: Client) -> None:
        def listed(by: Client) -> list[str]:
            return [it["id"] for it in field(by.send("order", "/v1/queries/all"), "body", "queries") or [] if it["token"] == heavy_name]

        client.token = light
        for query in listed(n.client):
            tried.append(query)
            n.expect(judge.ROLES, "another token's statements that a reader sees", listed(client), [])
            n.expect(judge.ROLES, "whether a reader killed one", bool(field(client.send("order", f"/v1/queries/{query}/kill", {}), "body", "killed")), False)
        n.rest(1, 1)

    tried: list[str] = []
    among_faults(n, *[partial(ask, heavy)] * 3, partial(ask, light), pry)
    medians = [statistics.median(waits[token]) for token in (light, heavy)]
    n.log("note", answers=[len(waits[light]), len(waits[heavy])], median_seconds=medians, tried=len(tried))
    n.expect(SHARES, f"whether a panel takes under half as long as a heavy query, in {medians}", 2 * medians[0] < medians[1], True)
    n.expect(judge.UNTESTED, "whether a heavy query was listed", bool(tried), True)


class Routes:
    """Over a million prefixes that nest three deep, a sixth of them IPv6. Each version lacks another seventh, and has other ASNs."""

    def __init__(self, version: int) -> None:
        self.version = version

    def asn(self, bits: int, key: int) -> int | None:
        return (key * 2654435761 + bits) * self.version % 74_999 if (key + bits + self.version) % 7 else None

    @staticmethod
    def network(bits: int, key: int) -> str:
        if bits == 48:
            return f"2a0{key >> 16:x}:1:{key & 65535:x}::"
        key <<= 24 - bits
        return f"{16 + (key >> 16)}.{key >> 8 & 255}.{key & 255}."

    def lines(self) -> Iterator[str]:
        for bits, count in ((24, 1 << 20), (20, 1 << 16), (16, 1 << 12), (48, 1 << 18)):
            yield from (f"{self.network(bits, key)}0/{bits},{bits},{asn}\n" for key in range(count) if (asn := self.asn(bits, key)) is not None)

    def holders(self, bits: int, key: int) -> list[int]:
        """The ASNs of the prefixes that hold this /24 or /48, longest first."""
        return [asn for length in ((48,) if bits == 48 else (24, 20, 16)) if (asn := self.asn(length, key >> bits - length)) is not None]


@scenario(20, "--trash-seconds", DAY, "--stripe-rows", 200_000)
def routing_table(n: Nemesis) -> None:
    """A table of 1.18 million prefixes is joined and replaced while peers fail. Each answer is that of its snapshot's version, within the peers' memory."""
    longest = "SELECT (SELECT asn FROM routes WHERE in_subnet(address, prefix) ORDER BY bits DESC LIMIT 1), count(*) FROM packets GROUP BY 1"
    every = "SELECT asn, count(*) FROM packets JOIN routes ON in_subnet(address, prefix) GROUP BY 1"
    hit = [(24, n.rng.getrandbits(20)) for _ in range(1500)] + [(48, n.rng.getrandbits(18)) for _ in range(300)]
    versions, roots = itertools.count(1), n.some(6)
    placed: dict[int, Routes] = {}  # by snapshot
    seen: list[Event] = []

    def replace(_: Client) -> None:
        routes, draft = Routes(next(versions)), n.settle("/v1/tables/routes/draft", {})["body"]
        lines = list(routes.lines())
        for part in range(8):
            n.settle(f"/v1/tables/{draft['table']}/rows?table_id={draft['id']}&producer=version{routes.version}&sequence={part + 1}",
                     "".join(["prefix,bits,asn\n", *lines[part::8]]).encode())
        reply = n.settle("/v1/tables/routes/replace", {"draft": draft["id"], "rows": len(lines)})
        if (at := snapshot(reply)) is not None:
            placed[at] = routes

    def read(client: Client) -> None:
        def attempt() -> Any:
            event = client.send("order", "/v1/sql", {"sql": client.rng.choice((longest, every)), **pin}, client.rng.choice(roots), 32)
            return outcome(event) not in (*judge.TRANSIENT, "range_unavailable") and event  # A peer that is cut off may say that.

        pin = {"snapshot": client.rng.choice([*placed])} if client.rng.random() < 0.2 else {}
        seen.append(n.run.require(ROUTES, "an answer by subnet", attempt))

    def replace_now_and_then(client: Client) -> None:
        n.rest(8, 12)
        replace(client)

    answer(n, judge.AVAILABLE, "CREATE LOOKUP TABLE IF NOT EXISTS routes (prefix VARCHAR, bits INT, asn INT)")
    answer(n, judge.AVAILABLE, "CREATE TABLE IF NOT EXISTS packets (address VARCHAR, bytes INT)")
    n.settle("/v1/tables/packets/rows?producer=tap&sequence=1", tables.csv(["address"], [[Routes.network(*it) + "9"] for it in hit]))
    with within_memory(n, "joins to a routing table"):
        replace(n.client)
        among_faults(n, replace_now_and_then, read, read)
        read(n.client)
    for event in seen:
        routes = placed[max((at for at in placed if at <= (snapshot(event) or 0)), default=min(placed))]
        found = [routes.holders(*it) for it in hit]
        truth = Counter(next(iter(asns), None) for asns in found) if event["sent"]["sql"] == longest else Counter(itertools.chain(*found))
        got = [tuple(row) for row in field(event, "body", "rows") or []]
        n.expect(ROUTES, f"the error, the rows and the wrong ones of line {event['line']}",
                 [field(event, "body", "error"), len(got), [*{*got} ^ {*truth.items()}][:3]], [None, len(truth), []])
    n.log("note", placed=len(placed), reads=len(seen))
    n.expect(REPLACED, "whether it was replaced among the faults", len(placed) > 1, True)
