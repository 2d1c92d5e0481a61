#!/usr/bin/env python3
"""Runs the black-box audit where its defaults do not reach.

    harder_audit.py AUDIT_DIR [--cells] --binary PATH --scenario NAME ...

The audit's half minute fills no stripe and outlasts no grace period, in one cell with default rollups. Here stripes are
small and the grace is short, so that sealing, rolling up and repair go on all the time. Rollups and tables are dropped and
made again under the queries, routes are forced at random, and there are queries of several rounds and three more
scenarios. The audit's own checker judges the history, with its own limits.
"""
import json
import random
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, sys.argv.pop(1))

import audit
import clients
import cluster
import nemesis
import oracle
import record
from history import field, outcome
from oracle import COUNT, TRAFFIC, A, Expr, Shape, column
from table import OCTETS

FLAGS = ["--stripe-rows", "2000", "--stripe-seconds", "3", "--grace-seconds", "3", "--scrub-seconds", "10"]
if "--cells" in sys.argv:
    sys.argv.remove("--cells")
    sys.argv += ["--peers", "57"]
    FLAGS += ["--cell-size", "19"]

ROLLUPS = [
    "date_trunc('hour', ts), region, count(*), sum(octets), sum(drops), avg(latency), approx_quantile(octets, 0.5), "
    "approx_quantile(latency, 0.5) FROM {} GROUP BY 1, 2",
    "date_trunc('hour', ts), batch_id, count(*), sum(octets) FROM {} GROUP BY 1, 2",
    "date_trunc('hour', ts), switch_id, count(*), sum(octets) FROM {} GROUP BY 1, 2",
]
oracle.SHAPES |= {
    "top_of_many": Shape([A("sum", "switch_id"), COUNT], column("octets"), top=20),
    "top_of_ties": Shape([COUNT, TRAFFIC], Expr("octets % 20011", lambda row: row[OCTETS] % 20011), top=10),
    "all_distinct": Shape([A("distinct", "odometer"), A("quantile_disc", "odometer", 0.25)]),
}
complaints = []


def wrap(owner, name):
    """Replaces a function by one that is given the original first."""
    original = getattr(owner, name)
    return lambda new: setattr(owner, name, lambda *arguments, **options: new(original, *arguments, **options))


@wrap(cluster.LocalCluster, "start")
def start(original, self):
    self.argv = self.argv[:6] + FLAGS
    original(self)


@wrap(clients.Client, "send")
def send(original, self, kind, path, note, peer=None, **options):
    if kind == "query":
        steering = self.rng.choice([{}] * 7 + [{"route": "two_phase"}, {"route": "rebuilt"}, {"rollups": False}])
        note["sent"] |= steering
        options["body"] = json.dumps(note["sent"]).encode()
    return original(self, kind, path, note, peer, **options)


class Bystander(clients.Client):
    """Its requests stay out of the history."""

    def request(self, path, body, content_type="application/json"):
        peer = self.run.cluster.peers[self.hop()]
        return cluster.request(peer["http"], self.run.cluster.token, path, body.encode(), content_type)

    def sql(self, text):
        return self.request("/v1/sql", json.dumps({"sql": text, "timeout_ms": 4000}))


class RollupChanger(Bystander):
    def work(self):
        while True:
            for number, rollup in enumerate(ROLLUPS):
                self.sql(f"CREATE ROLLUP IF NOT EXISTS r{number} AS SELECT {rollup.format(self.run.table)}")
            if self.run.stopping.wait(self.rng.uniform(3, 8)):
                return
            self.sql(f"DROP ROLLUP IF EXISTS r{self.rng.randrange(len(ROLLUPS))}")


class TableDropper(Bystander):
    """A query that meets a DROP gets its whole answer or none, and one after the DROP finds no table."""

    ROWS = 3000
    TRUTH = [[ROWS, ROWS * (ROWS - 1) // 2, ROWS]]
    EXCUSES = ("unknown_table", "unsent", "unanswered", "overloaded", "no_quorum", "timeout", "range_unavailable")

    def work(self):
        rows = "a,b,c\n" + "".join(f"{n},{n % 9},c{n}\n" for n in range(self.ROWS))
        while not self.run.stopping.wait(0.5):
            name = f"t{self.rng.getrandbits(40)}"
            self.sql(f"CREATE TABLE {name} (a INT, b INT, c VARCHAR)")
            if outcome(self.request(f"/v1/tables/{name}/rows", rows, "text/csv")) == "ok":
                self.race(name)

    def race(self, name):
        def ask(may_answer=True):
            reply = self.sql(f"SELECT count(*), sum(a), count(DISTINCT c) FROM {name} WHERE b < 9")
            if outcome(reply) not in self.EXCUSES and not (may_answer and field(reply, "body", "rows") == self.TRUTH):
                complaints.append(f"{name}, around its DROP: {reply}")

        askers = [threading.Timer(random.uniform(0, 0.03), ask) for _ in range(6)]
        for asker in askers:
            asker.start()
        time.sleep(0.01)
        if outcome(self.sql(f"DROP TABLE {name}")) == "ok":
            ask(may_answer=False)
        for asker in askers:
            asker.join()


@wrap(record, "workload")
def workload(original, run):
    producers, analysts = original(run)
    return producers, analysts + [RollupChanger(run, "rollups"), TableDropper(run, "tables")]


def attrition(foe):
    """Peers stay dead until repair has done without them. Then four others go, on the word of the status."""
    def repaired():
        time.sleep(0.2)
        return field(foe.client.status(), "body", "stripes", "degraded") == 0

    for _ in foe.rounds(at_least=2):
        victims = foe.choose(3)
        foe.kill(victims)
        foe.replace_disks(victims)
        frozen = foe.choose(1)
        time.sleep(foe.rng.uniform(2, 5))
        foe.pause(frozen)
        time.sleep(2)
        foe.recover(frozen)
        foe.run.require("repair", lambda: repaired() and repaired(), 60)
        others = foe.choose(4)
        foe.kill(others)
        foe.read_everything()
        foe.recover(others)
        foe.revive(victims)
        nemesis.await_repair(foe.client)
        foe.mended(victims)


def relays(foe):
    """Each peer is some root's relay, so four frozen in one cell stall the rounds of many roots."""
    cells = {}
    for peer in foe.cluster.peers:
        cells.setdefault(field(foe.client.status(peer), "body", "cell"), []).append(peer)
    for _ in foe.rounds():
        victims = foe.rng.sample(foe.rng.choice([cell for cell in cells.values() if len(cell) > 4]), 4)
        foe.pause(victims)
        time.sleep(foe.rng.uniform(0.2, 5))
        foe.recover(victims)
        time.sleep(3)


def leaders(foe):
    """The catalog's leader is frozen or killed, and then its heir, before either comes back."""
    def strike():
        leader = field(foe.client.status(), "body", "catalog", "leader")
        if leader and leader not in victims:
            foe.rng.choice((foe.kill, foe.pause))([leader])
            victims.append(leader)
            return True

    for _ in foe.rounds():
        victims = []
        for _ in range(2):
            foe.run.require("notice", strike)
            time.sleep(foe.rng.uniform(1, 4))
        foe.recover(victims)
        time.sleep(2)


nemesis.SCENARIOS |= {"attrition": attrition, "relays": relays, "leaders": leaders}

if __name__ == "__main__":
    status = audit.main()
    if complaints:
        print(*complaints[:3], f"FAIL: {len(complaints)} wrong replies around a DROP TABLE", sep="\n")
    sys.exit(status or bool(complaints))
