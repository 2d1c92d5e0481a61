"""Scenarios of writes that must happen whole and once: a sender's rival runs, stored answers, and look-up tables that are replaced."""
import itertools
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import judge
import tables
from nemesis import Nemesis
from restoring import Event, answer, scenario
from scenarios import DAY, UNREPEATED, lose_catalogs
from workload import Client

from audit.history import field, outcome, snapshot

FENCED, STORED, REPLACED = "95 fences", "96 stored answers", "97 replaced look-up tables"


def among_faults(n: Nemesis, *steps: Callable[[Client], None]) -> None:
    """Repeats each step, by a client that seeks out the peers in trouble, while the leader and three others fail in turn."""
    def repeat(step: Callable[[Client], None], client: Client) -> None:
        while not over.wait(0.05):
            step(client)

    over = threading.Event()
    with ThreadPoolExecutor(len(steps) or 1) as pool:
        jobs = [pool.submit(repeat, step, Client(n.run, f"writer{count}", reckless=True)) for count, step in enumerate(steps)]
        try:
            for fault in n.rounds(n.kill, n.pause, n.wipe, n.drag, n.cut_somehow, at_least=5):
                leader = n.voters()[:1]
                fault(leader + n.some(3, but=leader))
                n.rest(3, 6)
                n.mend(repaired=True)
                n.rest(1, 2)
        finally:
            over.set()
    for job in jobs:
        job.result()


def insist(client: Client, path: str, body: Any) -> Event:
    """Sends a request to peer after peer until a reply is final. It is impatient, so earlier copies are often still on their way."""
    def attempt() -> Any:
        event = client.send("order", path, body, timeout=client.rng.choice((0.02, 0.3, 1, 5)), path_sent=path)
        return outcome(event) not in judge.TRANSIENT and event

    reply: Event = client.run.require(judge.AVAILABLE, f"a reply to {path}", attempt)
    return reply


@scenario(20)
def fenced_senders(n: Nemesis) -> None:
    """Runs of one sender take over from each other by fence and note, with a shipper's bodies. Every offset must be stored once."""
    fences: list[Event] = []
    acks: list[tuple[int, int, int, int]] = []  # generation, sequence, first offset, end
    start, runs, stopped = int(time.time()), itertools.count(1), []

    def fence(client: Client, generation: int) -> Event:
        body = insist(client, "/v1/tables/shipped/producers/fence", {"producer": "shipper", "generation": generation})["body"]
        fences.append(found := {"generation": body["generation"], "sequence": 0, "note": "0"} | (body["latest"] or {}))
        return dict(found)

    def run(client: Client) -> None:
        generation = (fence(client, 0)["generation"] // 10 ** 6 + 1) * 10 ** 6 + next(runs)
        found = fence(client, generation)
        first = int(found["note"])
        for sequence in range(found["sequence"] + 1, found["sequence"] + 15):
            end = first + client.rng.randint(1, 40)
            body = tables.csv(["ts", "n", "run", "host"], [[(start + at) * 1000, at, generation, "edge"] for at in range(first, end)])
            reply = insist(client, f"/v1/tables/shipped/rows?producer=shipper&sequence={sequence}&generation={generation}&note={end}&ignore=host", body)
            if outcome(reply) != "ok":
                stopped.append(outcome(reply))
                n.expect(FENCED, f"whether a later run explains {reply['body']}", fence(client, 0)["generation"] > generation, True)
                break
            acks.append((generation, sequence, first, end))
            first = end
        time.sleep(client.rng.uniform(0, 1.5))

    answer(n, judge.AVAILABLE, "CREATE TABLE IF NOT EXISTS shipped (ts TIMESTAMP, n BIGINT, run BIGINT)")
    among_faults(n, run, run, run)
    total = int(fence(n.client, 0)["note"])
    n.expect(FENCED, "appends that were committed after a later fence", [
        ack for ack in acks if any(it["generation"] > ack[0] and it["sequence"] < ack[1] for it in fences)], [])
    n.expect(FENCED, "sequences that were acknowledged to two runs", len(acks) - len({ack[1] for ack in acks}), 0)
    (*counts, last), = answer(n, FENCED, "SELECT count(*), count(DISTINCT n), max(n) + 1, max(ts) FROM shipped")["rows"]
    n.expect(FENCED, "the rows, the offsets, their end and the last time", [*counts, tables.restamp(last)], [total] * 3 + [tables.stamp(start + total - 1)])
    owners = dict(answer(n, FENCED, "SELECT n, max(run) FROM shipped GROUP BY 1")["rows"])
    n.expect(FENCED, "acknowledged appends whose rows are another run's", [
        ack for ack in acks if any(owners.get(at) != ack[0] for at in range(ack[2], ack[3]))], [])
    n.log("note", acks=len(acks), stopped={code: stopped.count(code) for code in set(stopped)})
    n.expect(judge.UNTESTED, "whether a run was fenced", "stale_generation" in stopped, True)


@scenario(20)
def stored_answers(n: Nemesis) -> None:
    """A census of a growing table is stored again and again, by statements that are sent to several peers. Each must be there whole, and once."""
    census, numbers = "SELECT {} AS turn, batch, count(*) AS n, sum(port) AS ports FROM logs GROUP BY batch", itertools.count(1)
    inserted: dict[int, Event] = {}
    seen: list[Event] = []

    def store(client: Client, statement: str, table: str, turn: int) -> Event:
        def rows(sql: str) -> list[tuple[int, ...]]:
            return [tuple(row) for row in answer(n, STORED, sql)["rows"]]

        before = rows(tables.CENSUS.format(t="logs"))
        reply = insist(client, "/v1/sql", {"sql": f"{statement} {census.format(turn)}"})
        n.expect(STORED, f"the reply to {statement}", field(reply, "body", "error"), None)
        after = rows(tables.CENSUS.format(t="logs"))
        stored = rows(f"SELECT batch, sum(n), sum(ports) FROM {table} WHERE turn = {turn} GROUP BY 1")
        n.expect(STORED, f"rows that are missing or wrong after {statement}", sorted({*before} - {*stored} | {*stored} - {*after}), [])
        return reply

    def insert(client: Client) -> None:
        turn = next(numbers)
        inserted[turn] = store(client, f"INSERT INTO censuses PRODUCER '{client.name}' SEQUENCE {turn}", "censuses", turn)["body"]

    def create(client: Client) -> None:
        turn = next(numbers)
        store(client, f"CREATE {client.rng.choice(('', 'LOOKUP'))} TABLE IF NOT EXISTS census{turn} AS", f"census{turn}", turn)

    def read(client: Client) -> None:
        seen.append(insist(client, "/v1/sql", {"sql": "SELECT turn, count(*) FROM censuses GROUP BY 1 ORDER BY 1"})["body"])

    n.append()
    answer(n, judge.AVAILABLE, "CREATE TABLE IF NOT EXISTS censuses (turn BIGINT, batch INT, n BIGINT, ports BIGINT)")
    among_faults(n, insert, insert, create, read)
    read(n.client)
    for body in seen:
        truth = [[turn, it["stored"]["rows"]] for turn, it in sorted(inserted.items()) if it["snapshot"] <= body.get("snapshot", 0)]
        if field(body, "error", "code") != "range_unavailable":  # A peer that is cut off may say that.
            n.expect(STORED, f"the rows of each INSERT at {body.get('snapshot')}", body.get("rows", body), truth)
    n.log("note", statements=next(numbers) - 1, inserts=len(inserted), reads=sum("rows" in body for body in seen))


@scenario(20, "--trash-seconds", DAY, "--stripe-rows", 20_000)
def replaced_lookups(n: Nemesis) -> None:
    """Two administrators replace a routing table, over and over. A join through a view must see the one version that its snapshot had."""
    prefixes, versions = 60_000, itertools.count(1)
    hit = n.rng.sample(range(prefixes), 500)
    placed: dict[int, int] = {}  # by snapshot
    seen: list[Event] = []

    def routes(version: int) -> dict[int, int]:
        return {key: key * 2654435761 * version % 999_983 for key in range(prefixes) if (key + version) % 7}

    def replace(client: Client, pause: float = 0) -> None:
        time.sleep(client.rng.uniform(0, pause))
        version, draft = next(versions), insist(client, "/v1/tables/routes/draft", {})["body"]
        rows = [[f"10.{key >> 8}.{key & 255}.0/24", version, asn] for key, asn in routes(version).items()]
        for part in range(2):
            path = f"/v1/tables/{draft['table']}/rows?table_id={draft['id']}&producer=version{version}&sequence={part + 1}"
            insist(client, path, tables.csv(["prefix", "version", "asn"], rows[part::2]))
        if (at := snapshot(insist(client, "/v1/tables/routes/replace", {"draft": draft["id"], "rows": len(rows)}))) is not None:
            placed[at] = version

    def read(client: Client) -> None:
        pins = [at - back for at in sorted(placed)[1:] for back in (0, 1)]
        pin = {"snapshot": client.rng.choice(pins)} if pins and client.rng.random() < 0.4 else {}
        seen.append(insist(client, "/v1/sql", {"sql": "SELECT version, count(*), sum(asn) FROM routed GROUP BY 1", **pin}))

    answer(n, judge.AVAILABLE, "CREATE LOOKUP TABLE IF NOT EXISTS routes (prefix VARCHAR, version INT, asn INT)")
    answer(n, judge.AVAILABLE, "CREATE TABLE IF NOT EXISTS packets (address VARCHAR, bytes INT)")
    answer(n, judge.AVAILABLE, "CREATE OR REPLACE VIEW routed AS SELECT version, asn FROM packets JOIN routes ON in_subnet(address, prefix)")
    n.settle("/v1/tables/packets/rows?producer=tap&sequence=1", tables.csv(["address"], [[f"10.{key >> 8}.{key & 255}.9"] for key in hit]))
    n.run.require(REPLACED, "a first version", lambda: [replace(n.client)] and placed)  # type: ignore[func-returns-value]
    among_faults(n, partial(replace, pause=1), partial(replace, pause=12), read, read)
    read(n.client)
    truths = {at: [version, len(found := [asns[key] for key in hit if key in asns]), sum(found)]
              for at, version in placed.items() for asns in [routes(version)]}
    for event in seen:
        if outcome(event) != "range_unavailable":  # A peer that is cut off may say that.
            then = max((at for at in placed if at <= (snapshot(event) or 0)), default=min(placed))
            n.expect(REPLACED, f"{event['sent']} at {snapshot(event)}", field(event, "body", "rows") or event["body"], [truths[then]])
    n.log("note", begun=next(versions) - 1, placed=len(placed), reads=sum(outcome(event) == "ok" for event in seen))
    n.expect(judge.UNTESTED, "whether it was replaced among the faults", len(placed) > 1, True)


@scenario(22, "--trash-seconds", DAY, without=UNREPEATED)
def writes_across_recover(n: Nemesis) -> None:
    """`recover` gives up a replacement, an INSERT and a CREATE TABLE AS. What was kept must be as it was, and each can be done again, once."""
    def fill(version: int) -> Event:
        draft = n.settle("/v1/tables/sites/draft", {})["body"]
        n.settle(f"/v1/tables/{draft['table']}/rows?table_id={draft['id']}&producer=filler&sequence=1",
                 tables.csv(["k", "version"], [[k, version] for k in range(50)]))
        return {"draft": draft["id"], "rows": 50}

    def write(version: int, draft: Event) -> None:
        summary = "SELECT version, count(*) AS n FROM sites GROUP BY 1"
        replies = [n.settle("/v1/tables/sites/replace", draft)] + [n.settle("/v1/sql", {"sql": f"{start} {summary}"}) for start in (
            f"INSERT INTO sums (version, n) PRODUCER 'nightly' SEQUENCE {version}", f"CREATE TABLE IF NOT EXISTS copy{version} AS")]
        n.expect(STORED, f"the writes of version {version}", [field(it, "body", "error") for it in replies], [None] * 3)

    def check(latest: int) -> None:
        truths: Event = {"sites": [[latest, 50]], "sums": [[version, 1] for version in range(1, latest + 1)]}
        truths |= {f"copy{version}": [[version, 1]] if version <= latest else "unknown_table" for version in range(1, 5)}
        for table, truth in truths.items():
            reply = n.settle("/v1/sql", {"sql": f"SELECT version, count(*) FROM {table} GROUP BY 1 ORDER BY 1"})
            n.expect(judge.RECOVER, f"{table} after version {latest}", field(reply, "body", "rows") or outcome(reply), truth)
        for peer in n.healthy():  # Each remembers look-up tables.
            reply = n.settle("/v1/sql", {"sql": "SELECT min(version), max(version) FROM logs JOIN sites ON port = k"}, peer)
            n.expect(REPLACED, f"a join at {peer}", field(reply, "body", "rows") or reply["body"], [[latest, latest]])

    n.rest(4, 6)
    answer(n, judge.AVAILABLE, "CREATE LOOKUP TABLE IF NOT EXISTS sites (k INT, version INT)")
    answer(n, judge.AVAILABLE, "CREATE TABLE IF NOT EXISTS sums (version INT, n BIGINT, spare INT)")
    write(1, fill(1))
    draft, (_, behind) = fill(2), n.quorum_and_rest()
    n.rest(2, 3)
    n.save_disks(behind)
    for attempt in range(2):
        write(2, draft)
        write(3, fill(3))
        check(3)
        if not attempt:
            lose_catalogs(n, behind, rolled_back=True)
            check(1)
    n.wipe(n.some(4))
    n.mend(repaired=True)
    write(4, fill(4))
    check(4)
