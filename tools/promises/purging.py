"""A scenario of many tables with one name in the trash: each comes back as it was, unless just it was purged."""
from typing import Any

import judge
from nemesis import Nemesis
from restoring import Ledger, answer, scenario, undrop
from scenarios import DAY

from audit.history import outcome

COMES_BACK, PURGED = "182 rows come back as they were", "183 a purge takes what it names"
TOTALS = "SELECT count(*), sum(bytes) FROM ledger"


def definition(n: Nemesis) -> list[Any]:
    """Its id, and the statements that would make it with its retention and rollups."""
    return [n.settle("/v1/tables/ledger", None)["body"]["id"], answer(n, COMES_BACK, "SHOW CREATE TABLE ledger")["rows"]]


class Dropped:
    """A table `ledger` that was filled and dropped, and what was known of it."""

    def __init__(self, n: Nemesis) -> None:
        self.n, self.ledger = n, Ledger(n)
        answer(n, judge.AVAILABLE, f"ALTER TABLE ledger SET (retention = '{n.rng.randint(100, 900)} days')")
        self.answers = []
        for _ in range(3):
            self.ledger.append()
            self.answers.append(answer(n, judge.AVAILABLE, TOTALS))
        self.definition = definition(n)
        self.id = self.definition[0]
        self.dropped_at = answer(n, judge.AVAILABLE, "DROP TABLE IF EXISTS ledger")["snapshot"]

    def bring_back(self, by_id: bool) -> None:
        """It is dropped again afterwards."""
        n = self.n
        undrop(n, COMES_BACK, "UNDROP TABLE ledger" + f" ID {self.id}" * by_id, "ledger")
        n.expect(COMES_BACK, "the id and the definition", definition(n), self.definition)
        self.ledger.check_rows(f"in table {self.id}")
        self.ledger.check_retries()
        for old in self.answers:
            again = n.settle("/v1/sql", {"sql": TOTALS, "snapshot": old["snapshot"]})
            if outcome(again) != "unknown_table":  # A drop ends the table's earlier snapshots.
                n.expect(COMES_BACK, f"the answer at {old['snapshot']}", again["body"].get("rows"), old["rows"])
        n.expect(COMES_BACK, "the answer at its drop", outcome(n.settle("/v1/sql", {"sql": TOTALS, "snapshot": self.dropped_at})), "unknown_table")
        answer(n, judge.AVAILABLE, "DROP TABLE IF EXISTS ledger")


@scenario(20, "--trash-seconds", DAY)
def namesakes(n: Nemesis) -> None:
    """Tables of one name are dropped, purged and brought back while peers fail."""
    def reply_to(sql: str) -> Any:
        return outcome(n.settle("/v1/sql", {"sql": sql}))

    trash = [Dropped(n), Dropped(n)]
    for fault in n.rounds(n.kill, n.pause, n.isolate, n.wipe, at_least=2):
        trash.append(Dropped(n))
        fault(n.voters()[:3])
        n.expect(PURGED, "whether a purge that names several is taken", reply_to("PURGE TABLE ledger") == "ok", False)
        purged = trash.pop(n.rng.randrange(len(trash)))
        reply_to(f"PURGE TABLE ledger ID {purged.id}")
        n.expect(PURGED, "the return of a purged table", reply_to(f"UNDROP TABLE ledger ID {purged.id}"), "unknown_table")
        trash[-1].bring_back(by_id=False)
        trash.append(trash.pop(0))
        trash[-1].bring_back(by_id=True)
        n.mend(repaired=True)
