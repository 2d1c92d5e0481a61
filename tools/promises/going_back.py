"""Scenarios in which disks go back in time: all of them to a backup, or five voters' to older logs."""
import shutil
from typing import Any

import judge
from nemesis import Nemesis
from restoring import Ledger, answer, compare, digest, read_digests, scenario, undrop
from scenarios import DAY, UNREPEATED

from audit.history import field, outcome

ALARM, BACKUP = "54 the alarm for lost commits", "109 backups"
MARGIN = 10**12  # years of the clock's ticks, which no blackout of a run can leap over


def unpack(n: Nemesis, kept: int, is_emptied: bool, after: int) -> None:
    """The judge takes it for a `recover` that kept the backup's snapshot. Copies over later files go back with no command."""
    def perform() -> dict[str, Any]:
        for peer in n.everyone():
            if is_emptied:
                n.cluster.replace_disk(peer, old=True)
                n.cluster.command("restore", "--config", n.cluster.file(peer), "--after", after)
            else:
                shutil.copytree(n.cluster.home / f"{peer}.old", n.cluster.directory(peer), dirs_exist_ok=True)
        return {"status": 200, "body": {"kept": kept}}

    with n.run.quiet():
        n.kill(n.everyone())
        n.run.history.operation("order", perform, recovers=True, restores=True, leaves_later_files=not is_emptied)
    n.mend(repaired=True)


def go_back(n: Nemesis, is_emptied: bool) -> None:
    ledger = Ledger(n)
    for _ in range(6):
        ledger.append()
        n.rest(0.5, 1.5)
    with n.run.quiet():
        n.rest(2, 2)  # for the appends whose clients hung up
        kept = answer(n, BACKUP, "SELECT count(*) FROM ledger")["snapshot"]
        n.kill(n.everyone())
        for peer in n.everyone():
            n.cluster.save_disk(peer)
    n.mend(repaired=True)

    n.kill(n.voters()[:2])
    abandoned = n.settle("/v1/tables/ledger/rows?producer=later&sequence=1", b"batch,port,bytes,who\n0,1,1,1\n")["body"]["snapshot"]
    answer(n, BACKUP, "DROP TABLE IF EXISTS ledger PURGE")
    n.rest(10, 14)
    unpack(n, kept, is_emptied, after := abandoned + MARGIN)

    ledger.check_rows("after the restore")
    ledger.check_retries()
    for _ in range(6):
        ledger.append()
        n.must_serve()
    ledger.check_rows("after appends to the restored table")
    if is_emptied:
        n.expect(BACKUP, "whether snapshots are above the number of the restore", answer(n, BACKUP, "SELECT 1")["snapshot"] > after, True)
    later = n.settle("/v1/sql", {"sql": "SELECT count(*) FROM ledger", "snapshot": abandoned})
    n.expect(BACKUP, "a snapshot from after the backup", outcome(later), "unknown_snapshot")


@scenario(20, without=UNREPEATED)
def backup(n: Nemesis) -> None:
    """After a backup the leader is replaced, fragments move and a table is purged. Then all directories are emptied, get their copies, and `restore`."""
    go_back(n, is_emptied=True)


@scenario(20, without=UNREPEATED)
def backup_over_later_files(n: Nemesis) -> None:
    """As `backup`, but the copies are unpacked over the directories as they are."""
    go_back(n, is_emptied=False)


@scenario(24, "--trash-seconds", DAY, "--grace-seconds", 3600)
def forgotten_commits(n: Nemesis) -> None:
    """Five of the nine voters that took some appends get older logs, and the other four come late. The alarm must sound, and the rows come back."""
    def status(*path: str) -> Any:
        """Sent as an order, since the judge takes an alarm in any other status for a loss."""
        return field(n.client.send("order", "/v1/status", timeout=15), "body", *path)

    def is_silent(peer: str) -> bool:
        catalog = field(n.client.send("order", "/v1/status", peer=peer), "body", "catalog")
        return bool(catalog) and catalog["lost_snapshot"] is None

    ledger = Ledger(n)
    ledger.append()
    n.rest(6, 9)
    with n.run.quiet():
        n.rest(2, 2)
        quorum, behind = n.quorum_and_rest()
        mindful, forgetful = quorum[:4], quorum[4:]
        n.kill(behind)
        n.save_disks(forgetful)
        for _ in range(5):
            ledger.append()
        n.kill(n.everyone(behind))
        for peer in forgetful:
            n.cluster.replace_disk(peer, old=True, part="catalog")
        n.mend(n.everyone(mindful))
        answer(n, judge.UNTESTED, "CREATE TABLE IF NOT EXISTS went_on (a INT, b INT)")
        n.mend()
        n.run.require(ALARM, "the alarm", lambda: status("catalog", "lost_snapshot"))
        forgotten = {batch: ledger.stored.pop(batch) for batch in range(2, ledger.sequence + 1)}
        n.run.require(ALARM, "the rows to be in the trash", lambda: sum(map(len, forgotten.values())) == sum(
            entry["rows"] for entry in status("trash") or () if entry["table"] == "ledger"))
        undrop(n, ALARM, "UNDROP TABLE ledger AS forgotten", "forgotten")
        compare(n, ALARM, "among the forgotten", read_digests(n, ALARM, "forgotten"), {batch: digest(rows) for batch, rows in forgotten.items()})
        ledger.check_rows("without the forgotten appends")
        answer(n, ALARM, "RESUME EXPIRY")
        n.each(n.everyone(), ALARM, "to end the alarm", is_silent)
    n.must_serve()
