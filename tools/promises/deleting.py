"""A scenario in which rows expire or are purged while their stripes are being repaired or moved."""
import itertools
import time

import judge
import tables
from forced import SETTINGS
from nemesis import Nemesis
from restoring import Ledger, Rows, answer, compare, digest, read_digests, scenario
from scenarios import DAY, groups

from audit.history import field, outcome

DELETED = "245 a deletion during a repair"
TOTALS = "SELECT count(*), sum(bytes) FROM ledger"


class Aging(Ledger):
    """Some of its stripes are a month old, some are of the last day, and some have rows of both."""

    def __init__(self, n: Nemesis) -> None:
        super().__init__(n)
        for ages in n.rng.sample([[30], [30], [0], [30, 0]] * 8, 32):
            self.sequence += 1
            drawn = [tables.random_rows(n.rng, "logs", self.sequence, 600 // len(ages), time.time() - days * DAY, []) for days in ages]
            self.columns, self.stored[self.sequence] = drawn[0][0], [row for _, rows in drawn for row in rows]
            n.expect(judge.UNTESTED, "an append", outcome(self.send(self.stored[self.sequence])), "ok")
        self.first = answer(n, judge.AVAILABLE, TOTALS)

    def recent(self) -> dict[int, Rows]:
        horizon = tables.stamp(time.time() - 7 * DAY)
        return {batch: kept for batch, rows in self.stored.items() if (kept := [row for row in rows if row[0] is None or row[0] >= horizon])}

    def check(self, truth: dict[int, Rows], when: str) -> None:
        compare(self.n, DELETED, when, read_digests(self.n, DELETED, "ledger"), {batch: digest(rows) for batch, rows in truth.items()})
        sizes = [row[4] for rows in truth.values() for row in rows]
        self.n.expect(DELETED, f"a sum that a rollup has, {when}", answer(self.n, DELETED, TOTALS)["rows"], [[len(sizes), sum(sizes)]])
        old = self.n.settle("/v1/sql", {"sql": TOTALS, "snapshot": self.first["snapshot"]})
        is_purged = truth != self.stored and any(it.get("expired") for it in field(old, "body", "error", "ranges") or ())
        if not is_purged and outcome(old) != "unknown_table":  # A drop ends the table's earlier snapshots.
            self.n.expect(DELETED, f"an earlier snapshot, {when}", old["body"].get("rows", old["body"]), self.first["rows"])


def begin_repair(n: Nemesis, how: str) -> list[str]:
    """Four members are refilled, or replaced, or drained. Slow syncs draw that out, and excuse nothing."""
    members = n.rng.sample(groups(n, tables.TOTALS, rollups=False)[0], 4)
    n.save_disks(members)
    for peer in n.everyone():
        n.cluster.drag(peer, sync_ms=60)
    if how == "drain":
        for peer in members:
            n.order(f"/v1/peers/{peer}/drain", judge.DRAIN)
    else:
        n.wipe(members)
        n.start(members if how == "refill" else [])
    n.status(lambda status: status["stripes"]["degraded" if how == "refill" else "moving"], judge.UNTESTED, "a repair to begin")
    return members


def end_repair(n: Nemesis, how: str, members: list[str]) -> None:
    """Then those four get their disks from before the deletion, and at last four others are lost."""
    stripes = n.status(bool, judge.STATUS, "the status")["stripes"]
    n.log("note", repair=how, degraded=stripes["degraded"], moving=stripes["moving"])
    for peer in n.everyone():
        n.cluster.drag(peer)
    for peer in members if how == "drain" else ():
        n.order(f"/v1/peers/{peer}/drain", judge.DRAIN, lambda seats: not any(seats.values()), seconds=120)
        n.order(f"/v1/peers/{peer}/undrain", judge.DRAIN)
    n.mend(repaired=True)
    n.wipe(members, old=True)
    n.mend(repaired=True)
    n.wipe(n.some(4, but=members))


@scenario(24, "--trash-seconds", DAY)
def deletions_during_repair(n: Nemesis) -> None:
    """Rows expire and are purged, or a namesake in the trash is, during a refill, a replacement or a drain. Just those rows go, and none returns."""
    repairs = itertools.cycle(n.rng.sample(["refill", "replace", "drain"], 3))
    for deletion, how in zip(n.rounds("expiry", "purge of expired rows", "purge of a namesake", at_least=3), repairs):
        if deletion == "purge of a namesake":
            doomed = Aging(n).table_id
            answer(n, DELETED, "DROP TABLE IF EXISTS ledger")
        ledger = Aging(n)
        members, truth = begin_repair(n, how), ledger.stored
        if deletion == "purge of a namesake":
            n.settle("/v1/sql", {"sql": f"PURGE TABLE ledger ID {doomed}"})
        else:
            answer(n, DELETED, f"ALTER TABLE ledger SET (retention = '7 days') AS OF {ledger.first['snapshot']}")
            n.run.require(judge.HORIZON, "rows to expire", lambda: answer(n, DELETED, TOTALS).get("retained_from"))
            if deletion == "purge of expired rows":
                answer(n, DELETED, "PURGE EXPIRED FROM ledger")
                truth = ledger.recent()
            ledger.check(ledger.recent(), f"during a {how}")
        end_repair(n, how, members)
        answer(n, DELETED, "ALTER TABLE ledger RESET (retention)")
        ledger.check(truth, f"after the {deletion} during a {how}")
        if deletion == "purge of a namesake":
            undrop = n.settle("/v1/sql", {"sql": f"UNDROP TABLE ledger ID {doomed} AS purged"})
            n.expect(DELETED, "the return of a purged table", outcome(undrop), "unknown_table")
        answer(n, DELETED, "DROP TABLE IF EXISTS ledger PURGE")
        n.mend(repaired=True)


@scenario(36, "--trash-seconds", DAY, settings=SETTINGS)
def deletions_among_volumes(n: Nemesis) -> None:
    """As `deletions-during-repair`, with every stripe folded."""
    deletions_during_repair(n)
