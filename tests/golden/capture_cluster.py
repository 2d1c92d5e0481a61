"""Fills a cluster with a released binary, kills it while it works, and keeps its directories and its answers.

    PYTHONPATH=tests python tests/golden/capture_cluster.py BINARY tests/golden/RELEASE

Everything is done twice, before a `recover` and after it, so that it is both in the checkpoints and in the logs' tails.
No answer depends on the day on which it is asked.
"""
import contextlib
import itertools
import json
import random
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

from golden_cluster import CAPTURE_NETWORK, FLOWS_PORT, PeersOnDisk, running_total, tended

from cluster import Refused, eventually, program
from listeners.datagrams import DOMAIN, INTERVAL, data, template
from recovery.restoring import above_all, declare

PEERS, ZONES = 34, 12
FLAGS = ["--cell-size", 17, "--stripe-rows", 3000, "--expiry-seconds", 1, "--trash-seconds", 86400, "--loose-stripes", 4, "--threads", 1]
EVENTS = """CREATE TABLE events_{era} (ts TIMESTAMP, site VARCHAR NOT NULL, up BOOLEAN, port SMALLINT, user_id INT, bytes BIGINT, price DECIMAL(12, 2),
    ratio DOUBLE, born DATE, note VARCHAR, FAMILY (ts, born, note), FAMILY (site, up, port, bytes, price), FAMILY (user_id, ratio), INDEX (port))"""
# Each is a rollup, and a query that the rollup serves. A quotient is asked for as a double, since its exact digits are not what is kept.
ROLLUPS = {
    "sums": ("site, sum(bytes), sum(price), count(*) FILTER (WHERE up)", "site, count(*), sum(bytes), sum(price), count(*) FILTER (WHERE up)"),
    "spread": ("up, sum(ratio), var_samp(ratio)", "up, sum(ratio), stddev_pop(ratio)"),
    "quantiles": ("up, approx_quantile(port, 0.5)", "up, approx_quantile(port, 0.9)"),
    "top": ("up, approx_top_k(site, 2)", "up, approx_top_k(site, 2)"),
    "products": ("upper(site) || '!', sum(price * port), sum(price * 1.25 + 1)", "upper(site) || '!', sum(price * port), sum(price * 1.25 + 1)"),
    "integers": ("port / 100, sum(bytes / 7), sum(bytes % 5)", "port / 100, sum(bytes / 7), sum(bytes % 5)"),
    "quotients": ("site, sum(price / 3), sum(port / 8.0 * 2)", "site, sum(price / 3)::DOUBLE, sum(port / 8.0 * 2)::DOUBLE"),
    "buckets": ("width_bucket(price, 0, 1000, 4), count(note)", "width_bucket(price, 0, 1000, 4), count(note)"),
    "tests": ("CASE WHEN site LIKE 'o%' THEN 1 WHEN port IN (22, 80) THEN 2 ELSE 3 END, sum(coalesce(port, 0)::DOUBLE / 3)",) * 2,
}
QUERIES = [
    "SELECT count(*), count(ts), min(ts), max(ts), sum(bytes), min(bytes), sum(price), sum(ratio), min(born), max(born), sum(user_id) FROM events_{era}",
    "SELECT site, up, count(DISTINCT user_id), sum(length(note)), min(note), max(note) FROM events_{era} GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT date_trunc('hour', ts), count(*) FROM events_{era} WHERE port = 443 AND ts >= '2026-03-01 00:40' GROUP BY 1 ORDER BY 1",
    "SELECT city, count(*), sum(bytes) FROM named_{era} GROUP BY 1 ORDER BY 1",
    "SELECT * FROM sites_{era} ORDER BY 1, 2",
]


def events(seed: int, count: int) -> str:
    """Rows as CSV, with NULLs, labels, long strings, and numbers that are narrow, wide, and wide but few."""
    draw = random.Random(seed)
    sizes = [draw.getrandbits(60) - 2**58 for _ in range(9)]

    def row() -> str:
        ts = datetime(2026, 3, 1) + timedelta(microseconds=draw.randrange(2 * 3600 * 10**6))
        note = f"link {draw.randrange(50)} på went down at hop {draw.randrange(999)}" if draw.random() < 0.3 else f"10.0.0.{draw.randrange(9)}"
        values = [ts, draw.random() < 0.8, draw.choice([22, 80, 443, 443, 8080]), draw.randrange(-20, 300), draw.choice(sizes),
                  f"{draw.randrange(-500, 99999) / 100:.2f}", draw.randrange(64) / 10, f"19{draw.randrange(70, 99)}-05-17", note]
        site = draw.choices(["oslo", "lima", "pune", "Zürich"], [60, 25, 10, 5])[0]
        return ",".join([site, *("" if draw.random() < 0.02 and (place or seed % 3 == 0) else str(value) for place, value in enumerate(values))])

    return "\n".join(["site,ts,up,port,user_id,bytes,price,ratio,born,note", *(row() for _ in range(count))]) + "\n"


class Capture:
    def __init__(self, cluster: PeersOnDisk) -> None:
        self.cluster, self.seeds = cluster, itertools.count()
        self.facts: dict[str, Any] = {"answers": [], "rollups": [], "retries": [], "tokens": [], "drafts": {}, "former_producers": []}
        self.questions: list[tuple[str, int]] = []

    def run(self, *statements: str) -> None:
        for statement in statements:
            eventually(lambda statement=statement: self.cluster.ask(statement), statement)

    def dated(self, statement: str) -> str:
        return f"{statement} AS OF {self.cluster.answer('SELECT 1')['snapshot']}"

    def ask_later(self, *queries: str) -> None:
        """Notes the present snapshot. The answers are taken at the end, when some rows have been dropped or have expired."""
        self.questions += [(sql, self.cluster.answer(sql)["snapshot"]) for sql in queries]

    def token(self, name: str, role: str) -> str:
        return self.cluster.command("token", "create", name, "--role", role).split()[0]

    def fill(self, era: str) -> None:
        cluster, table = self.cluster, f"events_{era}"
        queries = [sql.format(era=era) for sql in QUERIES]
        self.run(EVENTS.format(era=era), f"CREATE LOOKUP TABLE sites_{era} (site VARCHAR, city VARCHAR)",
                 f"CREATE VIEW named_{era} AS SELECT site AS city FROM {table}",
                 f"CREATE OR REPLACE VIEW named_{era} AS SELECT city, bytes FROM {table} LEFT JOIN sites_{era} USING (site)")
        for name, (kept, asked) in ROLLUPS.items():
            self.run(f"CREATE ROLLUP {name}_{era} AS SELECT {kept} FROM {table} GROUP BY 1")
            self.facts["rollups"].append({"name": f"{name}_{era}", "sql": f"SELECT {asked} FROM {table} GROUP BY 1 ORDER BY 1"})
        cluster.deliver(f"sites_{era}", "site,city\noslo,Oslo\nlima,Lima\n")
        for count in [12_000] + [3000] * 5:
            cluster.deliver(table, events(next(self.seeds), count))
        self.ask_later(*queries)
        cluster.deliver(f"sites_{era}", "site,city\npune,Pune\n")
        for count in [1, 7, 65, 200] * 2:
            cluster.deliver(table, events(next(self.seeds), count))
            self.ask_later(queries[0])
        self.run(f"ALTER TABLE {table} ADD COLUMN hops INT")
        for hops in range(6):
            cluster.deliver(table, f"ts,site,hops\n2026-03-01 01:30:00,oslo,{hops}\n")
        self.ask_later(f"SELECT count(*), count(hops), sum(hops) FROM {table}")

    def grant_and_produce(self, era: str) -> None:
        """One producer keeps its token. The other's is replaced, so that only the digest of its rows tells its retry."""
        cluster, table = self.cluster, f"events_{era}"
        reader, writer, former = self.token(f"reader-{era}", "read"), self.token(f"writer-{era}", "append"), self.token(f"former-{era}", "append")
        for producer, token in (("steady", writer), ("rekeyed", former)):
            sent = {"table": table, "body": events(next(self.seeds), 40), "producer": producer, "sequence": 7, "token": token}
            reply = eventually(lambda sent=sent: cluster.append(**sent), "a reply")
            self.facts["retries"].append(sent | {"token": writer, "reply": reply})
        cluster.command("token", "revoke", f"former-{era}")
        self.facts["tokens"].append({"read": reader, "append": writer, "revoked": former})
        cluster.append(table, events(next(self.seeds), 3), producer="gone-1", sequence=1)
        cluster.command("forget-producers", "--prefix", "gone-", table)
        subprocess.run([cluster.binary, "invite", "--dir", cluster.directory, "--machine", f"{CAPTURE_NETWORK}.200"], check=True, capture_output=True)

    def drop(self, era: str) -> None:
        table = f"dropped_{era}"
        self.run(f"CREATE TABLE {table} (ts TIMESTAMP, region VARCHAR, amount INT, other INT)", f"CREATE VIEW over_{table} AS SELECT amount FROM {table}",
                 f"CREATE VIEW brief_{era} AS SELECT region FROM {table}", f"CREATE ROLLUP brief_{era} AS SELECT count(*) FROM {table}")
        self.cluster.deliver(table, "region,amount\nnorth,5\n")
        self.ask_later(f"SELECT sum(amount) FROM {table}")
        self.run(f"DROP VIEW brief_{era}", f"DROP ROLLUP brief_{era}", f"DROP TABLE {table} CASCADE",
                 "DROP TABLE IF EXISTS never", "DROP ROLLUP IF EXISTS never", f"CREATE TABLE {table} (ts TIMESTAMP, region VARCHAR, amount INT, other INT)",
                 f"CREATE ROLLUP failing_{era} AS SELECT sum(1 / amount) FROM {table}")
        self.cluster.deliver(table, "ts,region,amount\n" + "2026-03-01 00:00:00,south,0\n2026-03-01 00:00:01,east,2\n" * 1500)
        eventually(lambda: f"failing_{era}" in str(self.cluster.status()["rollups"]["abandoned"]), "a rollup to be abandoned")
        self.ask_later(f"SELECT region, sum(amount) FROM {table} GROUP BY 1 ORDER BY 1")

    def expire(self, era: str) -> None:
        """The rows of 1971 expire now, and those of the year 9000 never will."""
        table = f"aging_{era}"
        query = f"SELECT count(*), sum(amount), min(ts) FROM {table}"
        self.run(f"CREATE TABLE {table} (ts TIMESTAMP, amount INT, other INT)")
        for rows in ("1971-01-01 00:00:00,1\n" * 3000, "1971-01-02 00:00:00,2\n9000-01-01 00:00:00,3\n" * 20):
            self.cluster.deliver(table, "ts,amount\n" + rows)
        self.ask_later(query)
        before = self.questions[-1][1]
        self.run(f"ALTER TABLE {table} SET (retention = '90 days')")
        purged = lambda: self.cluster.ask(self.dated(f"PURGE EXPIRED FROM {table}")) and "error" in self.cluster.answer(query, snapshot=before)
        eventually(purged, "expired rows to be deleted", every=1)
        self.ask_later(query)

    def fill_the_trash(self, era: str) -> None:
        """Of two tables with sealed stripes and an open one, one is dropped, and the other's rows of 1971 expire."""
        cluster, dropped, expired = self.cluster, f"binned_{era}", f"lapsed_{era}"
        query = "SELECT amount, count(*) FROM {} GROUP BY 1 ORDER BY 1".format
        for table in (dropped, expired):
            self.run(f"CREATE TABLE {table} (ts TIMESTAMP, amount INT, other INT)")
            for rows in ["1971-01-01 00:00:00,1\n" * 3000] * 2 + ["1971-01-02 00:00:00,2\n9000-01-01 00:00:00,3\n" * 20]:
                cluster.deliver(table, "ts,amount\n" + rows)
            self.ask_later(query(table))
        self.run(f"DROP TABLE {dropped}", f"ALTER TABLE {expired} SET (retention = '90 days')")
        eventually(lambda: cluster.rows(query(expired)) == [[3, 20]], "rows to expire")
        self.ask_later(query(expired))

    def replace(self, era: str) -> None:
        """A look-up table gets three versions, and a draft of a fourth."""
        cluster, table = self.cluster, f"routes_{era}"
        self.run(f"CREATE LOOKUP TABLE {table} (edition INT, hop VARCHAR)", f"CREATE VIEW over_{table} AS SELECT edition, hop FROM {table}")
        cluster.deliver(table, "edition,hop\n1,oslo\n")
        for edition in (2, 3, 4):
            self.ask_later(f"SELECT * FROM {table}", f"SELECT * FROM over_{table}")
            draft = eventually(lambda: cluster.request(f"/v1/tables/{table}/draft", ""), "a draft")
            cluster.deliver(draft["table"], f"edition,hop\n{edition},lima\n")
            self.facts["drafts"][table] = {"draft": draft["id"], "rows": 1}
            if edition < 4:
                eventually(lambda: cluster.request(f"/v1/tables/{table}/replace", json.dumps(self.facts["drafts"][table])), "a replacement")

    def listen(self) -> None:
        """An exporter sends its templates, a rate of 10, and a flow's total of 1,000 bytes."""
        cluster, peer, now = self.cluster, self.voters()[0], int(time.time())
        cluster.command("sql", input=subprocess.check_output([cluster.binary, "schema", "flows"], text=True))
        listener = {"protocol": "netflow", "listen": f"{cluster.host(peer)}:{FLOWS_PORT}", "allow": ["127.0.0.0/8"]}
        file = cluster.peers[peer]["file"]
        file.write_text(json.dumps(json.loads(file.read_text()) | {"listeners": [listener]}))
        cluster.kill(peer)
        cluster.launch(peer)
        self.settle()
        rate, flow = {DOMAIN: 1, INTERVAL: 10}, running_total(now, 1000)
        cluster.export(peer, template(10, 256, rate, 1), data(256, rate), template(10, 300, flow), data(300, flow), sequence=0, sent=now)
        eventually(lambda: cluster.rows("SELECT count(*), max(sampling) FROM flows") == [[1, 10]], "the flow to be stored")
        self.facts["listener"] = {"peer": peer, "start": now}

    def leave_producers(self, era: str) -> None:
        """Two tables of instants lose a producer each. One is purged, and the other stays in the trash."""
        for table, how in ((f"purged_{era}", "PURGE"), (f"remade_{era}", "")):
            create = f"CREATE TABLE {table} (at TIMESTAMPTZ, n INT)"
            sent = {"table": table, "producer": "former", "sequence": 5}
            self.run(create)
            eventually(lambda sent=sent: self.cluster.append(body="at,n\n2026-03-01 02:00:00+02,1\n", **sent), "a reply")
            self.run(self.dated(f"DROP TABLE {table} {how}") if how else f"DROP TABLE {table}", create)
            self.cluster.deliver(table, "at,n\n2026-03-01 02:00:00+03,2\n")
            self.ask_later(f"SELECT min(at), sum(n) FROM {table}")
            self.facts["former_producers"].append(sent)

    def live_through(self, era: str) -> None:
        for step in (self.fill_the_trash, self.replace, self.fill, self.grant_and_produce, self.drop, self.expire, self.leave_producers):
            print(era, step.__name__, file=sys.stderr)
            step(era)
            if era == "logged" and step in (self.fill, self.drop):
                self.empty_a_voter()

    def voters(self) -> list[int]:
        return [int(voter[1:]) for voter in eventually(self.cluster.status, "status")["catalog"]["voters"]]

    def settle(self) -> None:
        self.cluster.await_serving()
        eventually(lambda: not (status := self.cluster.status())["stripes"]["degraded"] and not status["rollups"]["pending"], "repairs and rollups")

    def empty_a_voter(self) -> None:
        """It fetches a checkpoint, which lies later in the log than the others'."""
        voter = self.voters()[next(self.seeds) % 13]
        self.cluster.kill(voter)
        self.cluster.empty(voter)
        self.cluster.launch(voter)
        self.settle()

    def miss_a_member(self) -> None:
        """Appends take a detour round it, which is closed when it returns."""
        cluster = self.cluster
        member = max(cluster.healthy(), key=lambda peer: len(cluster.fragments(peer)))
        cluster.kill(member)
        for _ in range(20):
            cluster.deliver("events_logged", events(next(self.seeds), 5))
            time.sleep(0.5)
        cluster.launch(member)
        self.settle()
        once = {"id": 1, "after": cluster.status()["snapshot"]}
        cluster.answer("CREATE VIEW ticketed AS SELECT site FROM events_logged", once=once)

    def recover(self) -> None:
        """Five voters lose their catalogs, and keep their fragments."""
        cluster, voters = self.cluster, self.voters()
        cluster.kill(*voters[:5])
        argv = [cluster.binary, "recover", "--accept-loss", "--cluster", cluster.directory, "--peer", cluster.peers[voters[5]]["http"]]
        eventually(lambda: subprocess.run(argv, check=False).returncode == 0, "a recovery", every=1)
        cluster.empty(*voters[:5], part="catalog")
        cluster.launch(*voters[:5])
        self.settle()
        self.run(self.dated("RESUME EXPIRY"))
        cluster.command("zones", "p0=renamed")
        self.questions.append((QUERIES[0].format(era="checkpointed"), self.questions[-1][1] + 100_000))

    def black_out(self) -> None:
        """The snapshots' numbers leap."""
        running = self.cluster.healthy()
        self.cluster.kill(*running)
        self.cluster.launch(*running)
        self.settle()

    def restore(self) -> None:
        """The directories as they are pass for a backup, and so begin another incarnation."""
        running, self.facts["restored_after"] = self.cluster.healthy(), above_all(self.cluster)
        self.cluster.kill(*running)
        declare(self.cluster, running, self.facts["restored_after"])
        self.cluster.launch(*running)
        self.settle()

    def dismiss(self, command: str) -> int:
        """Revokes or removes a peer of the larger cell."""
        cell = max(self.cells(), key=len)
        [peer] = self.cluster.most_dispensable(1, cell)
        self.cluster.command(command, f"p{peer}")
        self.cluster.kill(peer)
        self.settle()
        return peer

    def cells(self) -> list[list[int]]:
        listed = [[int(peer["id"][1:]) for peer in cell["peers"]] for cell in self.cluster.request("/v1/map")["cells"]]
        return [[peer for peer in cell if peer in self.cluster.healthy()] for cell in listed]

    def note_answers(self) -> None:
        cluster = self.cluster
        self.settle()
        eventually(lambda: not cluster.status()["stripes"]["moving"], "the moves to end")
        for rollup in self.facts["rollups"]:
            eventually(lambda rollup=rollup: cluster.rollups_for(rollup["sql"]) == [rollup["name"]] * 2, f"both cells to read {rollup['name']}")
            self.ask_later(rollup["sql"])
        self.ask_later(*(sql.format(era=era) for sql in QUERIES for era in ("checkpointed", "logged")))
        for sql, snapshot in self.questions:
            reply = cluster.answer(sql, snapshot=snapshot)
            self.facts["answers"].append({"sql": sql, "snapshot": snapshot} | {key: reply[key] for key in ("rows", "error") if key in reply})
        self.facts |= {"voters": self.voters(), "running": cluster.healthy(), "cells": self.cells(), "trash": cluster.trash(), "zones": cluster.zones()}
        self.facts["folded"] = {peer: cluster.metric(peer, "folded_stripes") for peer in cluster.healthy()}

    def kill_at_work(self) -> None:
        """While one producer appends a row at a time, and a peer's fragments move."""
        cluster, self.facts["acknowledged"] = self.cluster, 0
        self.run("CREATE TABLE in_flight (ts TIMESTAMP, sequence INT)")

        def produce() -> None:
            with contextlib.suppress(OSError, Refused):
                for sequence in itertools.count(1):
                    cluster.append("in_flight", f"sequence\n{sequence}\n", producer="last", sequence=sequence)
                    self.facts["acknowledged"] = sequence

        producer = threading.Thread(target=produce)
        producer.start()
        eventually(lambda: self.facts["acknowledged"] > 20, "appends")
        self.facts["draining"] = max(set(cluster.healthy()) - set(self.facts["voters"]), key=lambda peer: len(cluster.fragments(peer)))
        with contextlib.ExitStack() as tracers:
            # No peer can give a new fragment its name, so no move ends.
            for peer in (cluster.peers[number] for number in cluster.healthy()):
                tracers.enter_context(program("strace", "-fqq", "-o", "/dev/null", "-P", peer["dir"] / "fragments/unfinished", "-e", "trace=/^rename",
                                              "-e", "inject=/^rename:delay_enter=60s", "-p", peer["pid"]))
            time.sleep(1)
            cluster.request(f"/v1/peers/p{self.facts['draining']}/drain", "")
            time.sleep(3)
            for number in cluster.healthy():
                cluster.signal(number, signal.SIGKILL)
        producer.join()
        self.facts["killed_at"] = int(time.time())
        cluster.stop()


def main(binary: Path, out: Path) -> None:
    home = Path(tempfile.mkdtemp())
    machines = ",".join(f"{CAPTURE_NETWORK}.{1 + peer}=zone{peer % ZONES}" for peer in range(PEERS))
    subprocess.run([binary, "init", "--out", home, "--data", home / "data", "--machines", machines, *map(str, FLAGS)], check=True)
    with tended(PeersOnDisk(binary, home, CAPTURE_NETWORK)) as cluster:
        cluster.launch(*range(PEERS))
        subprocess.run([binary, "found", "--config", cluster.peers[0]["file"]], check=True)
        cluster.await_serving()
        capture = Capture(cluster)
        capture.live_through("checkpointed")
        capture.facts["revoked"] = capture.dismiss("revoke")
        capture.recover()
        capture.live_through("logged")
        capture.black_out()
        capture.restore()
        capture.miss_a_member()
        capture.dismiss("remove")
        capture.listen()
        capture.note_answers()
        capture.kill_at_work()
        out.mkdir(exist_ok=True)
        with tarfile.open(out / "cluster.tar.xz", "w:xz", preset=9) as archive:
            for part in ("cluster.json", "config", "data"):
                archive.add(home / part, part)
        (out / "facts.json").write_text(json.dumps(capture.facts, ensure_ascii=False).replace('{"', '\n{"').lstrip() + "\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]))
