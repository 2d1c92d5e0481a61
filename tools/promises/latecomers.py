"""Scenarios of requests that arrive late: after their sender has given up, after a later change, or after `recover`."""
import http.client
import itertools
import json
import time
from functools import partial

import judge
import tables
from audit.cluster import connect
from audit.history import field, outcome, snapshot
from scenarios import DAY, UNREPEATED, lose_catalogs, scenario
from workload import PATIENCE, Client

UNDATED = "88 an undated request destroys nothing"
COLUMNS = "(ts TIMESTAMP, n BIGINT, m BIGINT)"
CREATE, DROP = "CREATE TABLE IF NOT EXISTS {t} " + COLUMNS, "DROP TABLE IF EXISTS {t} CASCADE"
SHORT, LONG = (f"ALTER TABLE {{t}} SET (retention = '{days} days')" for days in (1, 90))
COLUMN = "ALTER TABLE {t} ADD COLUMN IF NOT EXISTS extra INT"
ROLLUP = "CREATE ROLLUP IF NOT EXISTS {t}_r AS SELECT date_trunc('hour', ts), sum(n) FROM {t} GROUP BY 1"
VIEW, OTHER_VIEW = ("CREATE OR REPLACE VIEW {t}_v AS SELECT count(*) + %d AS c FROM {t}" % it for it in (100, 200))
# What there is at first, the change that is given up, and the later ones, after which it may have no effect.
RACES = {
    "a longer retention": ([CREATE], SHORT, [LONG]),
    "the same retention again": ([CREATE, LONG], SHORT, [LONG]),
    "a reset of no retention": ([CREATE], SHORT, ["ALTER TABLE {t} RESET (retention)"]),
    "a retention, and the next table": ([CREATE], SHORT, [DROP, CREATE]),
    "a drop, and the next table": ([CREATE], DROP, [DROP, CREATE]),
    "a drop, and a CREATE that finds the table": ([CREATE], DROP, [CREATE]),
    "a drop, and a retention": ([CREATE], DROP, [LONG]),
    "a drop, and a column": ([CREATE], DROP, [COLUMN]),
    "a drop, and a rollup": ([CREATE], DROP, [ROLLUP]),
    "a drop, and a view": ([CREATE], DROP, [VIEW]),
    "a drop, and a rollup that is there": ([CREATE, ROLLUP], DROP, [ROLLUP]),
    "a view, and its next text": ([CREATE], VIEW, [OTHER_VIEW]),
    "a view's drop, and its text again": ([CREATE, VIEW], "DROP VIEW {t}_v", [VIEW]),
    "a view, and its drop": ([CREATE, VIEW], OTHER_VIEW, ["DROP VIEW IF EXISTS {t}_v"]),
}
# These add something, and so destroy nothing if they are obeyed late.
ADDITIONS = {
    "a CREATE, and a drop that finds nothing": ([], CREATE, [DROP]),
    "a column, and the next table": ([CREATE], COLUMN, [DROP, CREATE]),
}
# The later change deals with the same thing only in passing.
NEAR_MISSES = {
    "a drop, and a column that is there": ([CREATE, COLUMN], DROP, [COLUMN]),
    "a drop, and the drop of its rollup": ([CREATE, ROLLUP], DROP, ["DROP ROLLUP IF EXISTS {t}_r"]),
    "a drop, and the drop of its view": ([CREATE, VIEW], DROP, ["DROP VIEW IF EXISTS {t}_v"]),
    "a view, and its drop by CASCADE": ([CREATE, VIEW], "CREATE OR REPLACE VIEW {t}_v AS SELECT 7 AS c", [DROP]),
}
NAMES = (f"late{number}" for number in itertools.count())


class Held:
    """A request of which all, nothing, or all but the last byte is sent at first. Its connection stays open."""

    def __init__(self, n, peer, path, body, sent):
        self.n, self.peer, self.path, self.socket, self.event = n, peer, path, None, None
        form, body = ("text/csv", body) if isinstance(body, bytes) else ("application/json", json.dumps(body).encode())
        self.text, self.rest = body.decode(), (
            f"POST {path} HTTP/1.1\r\nHost: peer\r\nAuthorization: Bearer {n.cluster.token}\r\n"
            f"Content-Type: {form}\r\nContent-Length: {len(body)}\r\n\r\n").encode() + body
        self.send({"nothing": 0, "most": len(self.rest) - 1, "all": len(self.rest)}[sent])

    def send(self, count=None):
        part, self.rest = self.rest[:count], self.rest[count:] if count is not None else b""
        try:
            if part:
                self.socket = self.socket or connect(self.n.cluster.peers[self.peer]["http"], PATIENCE)
                self.socket.sendall(part)
        except OSError:
            self.rest = b""

    def reply(self):
        def read():
            if not self.socket:
                return {"failure": "unsent"}
            try:
                with self.socket, http.client.HTTPResponse(self.socket) as response:
                    response.begin()
                    return {"status": response.status, "body": json.loads(response.read())}
            except (OSError, http.client.HTTPException):
                return {"failure": "unanswered"}

        self.send()
        self.event = self.event or self.n.client.record("order", self.peer, read, path=self.path, held=self.text)
        return self.event


def sql(n, text):
    return n.settle("/v1/sql", {"sql": text})


def row(number, days=0):
    return tables.csv(["ts", "n"], [[tables.stamp(time.time() - days * DAY), number]])


def describe(n, table):
    return n.settle(f"/v1/tables/{table}", None)["body"]


def totals(n, table):
    return field(sql(n, f"SELECT count(*), sum(n) FROM {table}"), "body", "rows")


def hinder(n, way):
    """Returns the peers to send to, and how much of each request gets there at first."""
    peers = n.some(3, but=n.voters()[:1])
    if way == "paused":
        n.pause(peers)
    elif way == "cut off":
        n.isolate(peers)
    elif way == "slow":
        n.drag(peers, round_trip_ms=n.rng.choice((200, 400, 900)))
    return peers, {"on its way": "nothing", "half sent": "most", "paused in the body": "most"}.get(way, "all")


def after_sending(n, way, peers):
    if way == "paused in the body":
        n.rest(0.3, 0.5)
        n.pause(peers)
    if way.startswith("paused"):
        n.rest(3, 4)


def race_appends(n, way, with_id):
    """Each is retried elsewhere. Its table is then made again, and the same sequence brings another row with the new id, before or after it arrives."""
    names = [next(NAMES) for _ in range(6)]

    def path(table, with_id=True):
        return f"/v1/tables/{table}/rows?producer=sender&sequence=1" + (f"&table_id={describe(n, table)['id']}" if with_id else "")

    for table, kind in zip(names, itertools.cycle(("TABLE", "TABLE", "LOOKUP TABLE"))):
        sql(n, CREATE.format(t=table).replace("TABLE", kind))
    paths, old, new = {table: path(table, with_id) for table in names}, row(1), row(20)
    n.rest(1.2, 1.5)
    peers, sent = hinder(n, way)
    held = {table: Held(n, n.rng.choice(peers), paths[table], old, sent) for table in names}
    after_sending(n, way, peers)
    for table in names:
        n.expect(judge.RETRIES, f"the retry in {table}", (outcome(n.settle(paths[table], old)), totals(n, table)) == ("ok", [[1, 1]]), True)
        sql(n, DROP.format(t=table))
        sql(n, CREATE.format(t=table))
    for table in names[:2]:
        n.settle(path(table), new)
    n.mend()
    replies = {table: outcome(request.reply()) for table, request in held.items()}
    n.rest(1, 2)
    for table in names:
        codes = [outcome(n.settle(path(table), rows)) for rows in (new, row(300))]
        n.expect(judge.SCHEMA, f"{table}, made again while an append ({way}, table_id {with_id}) that got {replies[table]} was late",
                 [codes, totals(n, table)], [["ok", "stale_sequence"], [[1, 20]]])


def look_at(n, table):
    described = describe(n, table)
    return {"id": described.get("id"), "columns": len(described.get("columns", ())), "retention": described.get("retention_seconds"),
            "rows": totals(n, table), "view": field(sql(n, f"SELECT c FROM {table}_v"), "body", "rows")}


def view_after(at_first, _, later):
    """What the view says of one row if the late change has had no effect since the later ones."""
    *_, last = (text for text in [DROP, *at_first, *later] if "VIEW" in text or text == DROP)
    return {VIEW: [[101]], OTHER_VIEW: [[201]]}.get(last)


def take_back(n, table, before, what):
    """No late retention has replaced one that was set, and whatever else happened can be undone."""
    if before["rows"]:
        sql(n, f"UNDROP TABLE {table} ID {before['id']}")
        if before["retention"]:
            n.expect(UNDATED, f"the retention of {what}", describe(n, table).get("retention_seconds"), before["retention"])
        sql(n, f"ALTER TABLE {table} RESET (retention)")
        n.expect(UNDATED, what, [describe(n, table).get("id"), totals(n, table)], [before["id"], before["rows"]])


def race_changes(n, way, races, with_ticket, meanwhile=lambda: None):
    """What is seen once the later changes are answered, and a row of ten days ago is sent, must still be seen when the first has come.

    One that has no ticket, and was held up before it reached its peer, may be obeyed. Then the row must come back after the trash's period.
    """
    names = {next(NAMES): race for race in races}
    for table, race in names.items():
        for text in races[race][0]:
            sql(n, text.format(t=table))
    sql(n, "DROP TABLE IF EXISTS nothing")  # so that no ticket names the very snapshot of a CREATE
    n.rest(1.2, 1.5)
    after, (peers, sent), held = snapshot(sql(n, "SELECT 1")), hinder(n, way), {}
    runs_out = way in ("slow", "cut off")  # the sender is told `timeout`, and only then goes on
    for table, race in names.items():
        body = {"sql": races[race][1].format(t=table), "timeout_ms": n.rng.randint(300, 2000) if runs_out else 120_000}
        ticket = {"once": {"id": n.rng.getrandbits(53), "after": after}} if with_ticket else {}
        held[table] = Held(n, n.rng.choice(peers), "/v1/sql", body | ticket, sent)
    after_sending(n, way, peers)
    meanwhile()
    seen = {}
    for table, race in names.items():
        if runs_out:
            held[table].reply()
        if all([outcome(sql(n, text.format(t=table))) == "ok" for text in races[race][2]]):
            n.settle(f"/v1/tables/{table}/rows?producer=sender&sequence=1", row(5, days=10))
            seen[table] = look_at(n, table)
            n.expect(judge.SCHEMA, f"{table}: {race} ({way}, ticket {with_ticket}), once the later one was answered",
                     [seen[table]["rows"], seen[table]["view"]], [None if races[race][2] == [DROP] else [[1, 5]], view_after(*races[race])])
    n.mend()
    replies = {table: outcome(request.reply()) for table, request in held.items()}
    n.expect(judge.UNTESTED, f"later changes that were refused ({way})", [] if runs_out else [names[it] for it in names if it not in seen], [])
    undated_errors = [] if with_ticket else ["bad_request"]
    n.log("note", way=way, ticket=with_ticket, replies=sorted(replies.values()), judged=len(seen))
    n.expect(judge.ERRORS, "the late changes' replies", sorted(set(replies.values()) - {"ok", "unknown_table", *undated_errors, *judge.TRANSIENT}), [])
    n.rest(4, 5)
    for table, before in seen.items():
        if not with_ticket and way == "on its way":
            take_back(n, table, before, f"{table}: {names[table]} ({way}), where the late one got {replies[table]}")
            continue
        now = look_at(n, table)
        n.expect(judge.DURABLE if before["rows"] and now["rows"] != before["rows"] else judge.SCHEMA,
                 f"{table}: {names[table]} ({way}, ticket {with_ticket}), where the late one got {replies[table]}", now, before)
    for table in names:
        sql(n, DROP.format(t=table))


@scenario(22, "--grace-seconds", 3600)
def late_appends(n):
    """Appends wait on their way or at peers in trouble while their tables are made again. Those at paused peers come without `table_id` too."""
    ways = [(way, True) for way in ("on its way", "half sent", "paused", "cut off", "slow")]
    for way, with_id in n.rounds(*ways, ("paused", False), ("paused in the body", False), at_least=7):
        race_appends(n, way, with_id)


@scenario(22, "--grace-seconds", 3600)
def late_changes(n):
    """Changes of the schema arrive after later ones. They have tickets, or their senders were told `timeout`, or they waited at paused peers."""
    ways = [(way, True) for way in ("on its way", "paused", "slow")] + [(way, False) for way in ("paused", "paused in the body", "slow", "cut off")]
    for way, with_ticket in n.rounds(*ways, at_least=7):
        race_changes(n, way, RACES | ADDITIONS, with_ticket)


@scenario(22, "--grace-seconds", 3600)
def late_near_misses(n):
    """As `late-changes`, with tickets, where the later change finds nothing to do, or drops a part of what the first deals with."""
    n.rest(4, 6)
    for way in ("on its way", "paused"):
        race_changes(n, way, NEAR_MISSES, True)


@scenario(22, "--grace-seconds", 3600)
def late_and_unmarked(n):
    """Appends without `table_id` and changes without tickets are held up on their way, and arrive on new connections."""
    n.rest(4, 6)
    race_appends(n, "on its way", False)
    race_changes(n, "on its way", RACES, False)
    race_changes(n, "paused", ADDITIONS, False)


@scenario(28, "--grace-seconds", 3600, without=UNREPEATED)
def late_across_recover(n):
    """Tickets, `table_id` and `recovered_at` from before a `recover` arrive after it. Some name tables that it gave up."""
    def recover():
        _, behind = n.quorum_and_rest()
        n.save_disks(behind)
        for table in lost:
            sql(n, CREATE.format(t=table))
            ids[table] = describe(n, table)["id"]
        n.settle("/v1/tables/lasting/rows?producer=sender&sequence=2", row(2))
        n.append()
        lose_catalogs(n, behind, rolled_back=True)
        for table in lost:
            sql(n, CREATE.format(t=table))

    n.rest(4, 6)
    lost, ids = [next(NAMES) for _ in range(8)], {}
    sql(n, CREATE.format(t="lasting"))
    path = f"/v1/tables/lasting/rows?producer=sender&recovered_at={describe(n, 'lasting')['recovered_at']}&sequence="
    n.settle(path + "1", row(1))
    race_changes(n, "on its way", RACES | ADDITIONS, True, meanwhile=recover)
    for sequence in (3, 2, 1):
        n.expect(judge.RECOVER, f"sequence {sequence} with an old `recovered_at`", outcome(n.settle(f"{path}{sequence}", row(sequence))), "unknown_snapshot")
    n.expect(judge.RECOVER, "the rows that were kept", totals(n, "lasting"), [[1, 1]])
    for table in lost:
        code = outcome(n.settle(f"/v1/tables/{table}/rows?table_id={ids[table]}", row(1)))
        n.expect(judge.SCHEMA, f"an append for the {table} that was given up, whose id was {ids[table]}", [code, totals(n, table)], ["unknown_table", [[0, None]]])


@scenario(22, "--grace-seconds", 3600)
def late_orders(n):
    """Orders wait at paused peers. None may undo what came later: an append, a revocation, a new token or the end of a drain."""
    for way in n.rounds("paused", "paused in the body", at_least=4):
        table, (name, token), (reused, _) = next(NAMES), n.token("read"), n.token("read")
        sql(n, CREATE.format(t=table))
        path = f"/v1/tables/{table}/rows?producer=sender&sequence="
        forget = {"prefix": "sender", "as_of": n.settle(path + "1", row(1))["body"]["snapshot"]}
        n.rest(1.2, 1.5)
        peers, sent = hinder(n, way)
        held = [Held(n, peer, f"/v1/tables/{table}/producers/forget", forget, sent) for peer in peers]
        held += [Held(n, peer, "/v1/tokens", {"name": name, "role": "read"}, sent) for peer in peers]
        kept, = n.some(1, but=peers)
        held += [Held(n, peer, "/v1/tokens/revoke", {"name": reused}, sent) for peer in peers]
        if sent == "all":  # a drain has no body to wait for
            held.append(Held(n, peers[0], f"/v1/peers/{kept}/drain", {}, sent))
        reader = Client(n.run, name, token=token)
        read = partial(n.settle, "/v1/sql", {"sql": "SELECT 1"}, client=reader)
        n.expect(judge.REVOKED, "a token before its revocation", outcome(read(peer=n.some(1, but=peers)[0])), "ok")
        after_sending(n, way, peers)
        n.settle("/v1/tokens/revoke", {"name": name})
        n.settle("/v1/tokens/revoke", {"name": reused})
        later = field(n.settle("/v1/tokens", {"name": reused, "role": "read"}), "body", "token")
        n.settle(f"/v1/peers/{kept}/undrain", {})
        n.settle(f"/v1/tables/{table}/producers/forget", {"prefix": "sender"})
        first = n.settle(path + "2", second := row(2))["body"]
        n.mend()
        replies = [outcome(request.reply()) for request in held]
        n.rest(1, 2)
        told = f"after late orders ({way}) that got {replies}"
        n.expect(judge.RETRIES, f"a retry {told}", [n.settle(path + "2", second)["body"], totals(n, table)], [first, [[2, 3]]])
        for peer in [*peers, *n.some(2, but=peers)]:
            n.expect(judge.REVOKED, f"a revoked token at p{peer} {told}", outcome(read(peer=peer)), "unauthorized")
        if later:
            n.expect(judge.REVOKED, f"the next token of a name {told}", outcome(read(client=Client(n.run, reused, token=later))), "ok")
        n.expect(judge.DRAIN, f"the draining peers {told}", n.settle("/v1/status", None)["body"]["peers"]["draining"], [])
