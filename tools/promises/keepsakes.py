"""What an earlier release stores beside the workload, and must show again after the upgrade."""
from typing import Any

from nemesis import Nemesis
from restoring import Ledger, answer, undrop
from workload import Client

from audit.history import outcome

STORED = "192 what a release stored"
# Version 1 listed these, and version 2 could not read them.
FUNCTIONS = ["numeric_add(avg(bytes), 2)", "numeric_sub(avg(bytes), 2)", "numeric_mul(avg(bytes), 2)", "numeric_div(sum(bytes), count(*))",
             "numeric_mod(avg(bytes), 2)", "numeric_width_bucket(avg(bytes), 0, 100, 10)"]


class Keepsakes:
    """A table with a rollup and a producer, a view over a look-up table, and two tokens, of which one is revoked."""

    def __init__(self, n: Nemesis, version: int) -> None:
        self.n, self.ledger, self.has_trash = n, Ledger(n), version >= 2
        for _ in range(6):
            self.ledger.append()
        answer(n, STORED, "CREATE LOOKUP TABLE IF NOT EXISTS pair (app VARCHAR, bytes BIGINT)")
        n.settle("/v1/tables/pair/rows?producer=clerk&sequence=1", b"app,bytes\nweb,10\nweb,21\n")
        columns = ", ".join(f"{call} AS c{number}" for number, call in enumerate(["avg(bytes)", *(FUNCTIONS if version == 1 else [])]))
        answer(n, STORED, f"CREATE OR REPLACE VIEW keepsake AS SELECT {columns} FROM pair GROUP BY app")
        self.view = answer(n, STORED, "SELECT * FROM keepsake")
        (_, kept), (name, revoked) = n.token("read"), n.token("read")
        n.settle("/v1/tokens/revoke", {"name": name})
        self.readers = [Client(n.run, "keeper", token=token) for token in (kept, revoked)]
        if self.has_trash:
            answer(n, STORED, "DROP TABLE IF EXISTS ledger")

    def check(self) -> None:
        n = self.n
        if self.has_trash:
            undrop(n, STORED, "UNDROP TABLE ledger", "ledger")
            self.ledger.check_retries()
        self.ledger.check_rows("after the upgrade")
        pins: list[dict[str, Any]] = [{}, {"snapshot": self.view["snapshot"]}]
        for keys in pins:
            n.expect(STORED, f"the view, with {keys}", answer(n, STORED, "SELECT * FROM keepsake", **keys)["rows"], self.view["rows"])
        replies = [outcome(n.settle("/v1/sql", {"sql": "SELECT 1"}, client=reader)) for reader in self.readers]
        n.expect(STORED, "a token, and one that was revoked", replies, ["ok", "unauthorized"])
