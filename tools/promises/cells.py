"""`NAME-in-cells` repeats a scenario with two cells in the place of its one, so that queries go by relays and a producer's retries meet in no one cell."""
import analysts  # noqa: F401  This and five more modules have scenarios that are repeated here.
import bounds  # noqa: F401
import going_back  # noqa: F401
import judge
import outages  # noqa: F401
import spread  # noqa: F401
import tables
import upkeep  # noqa: F401
from nemesis import Nemesis
from restoring import scenario
from scenarios import SCENARIOS

from audit.history import outcome

REPEATED = """fenced-senders stored-answers replaced-lookups writes-across-recover routing-table tokens-at-once slips full-trash power old-voters rot
    frayed drags late-appends listener-and-load long-queries large-stripes same-answers postmen bounds backup""".split()

for name in REPEATED:
    plain = SCENARIOS[name]
    SCENARIOS[f"{name}-in-cells"] = plain | {"peers": 40, "flags": plain["flags"] | {"--cell-size": 20}}
# Each of the 18 machines then runs four peers.
SCENARIOS["machines-in-cells"] = SCENARIOS["machines"] | {"peers": 72, "flags": SCENARIOS["machines"]["flags"] | {"--cell-size": 36}}


@scenario(90, "--cell-size", 18)
def five_cells(n: Nemesis) -> None:
    """Four peers of 90 fail at a time: all in one cell, or the leader and peers of three other cells. Then a whole cell is away."""
    cells = n.cells()
    n.expect(judge.UNTESTED, "the cells", len(cells), 5)
    for count, fault in enumerate(n.rounds(n.kill, n.pause, n.wipe, n.drag, n.cut_somehow, at_least=5)):
        leader = n.voters()[0]
        apart = [leader, *(n.rng.choice(cell) for cell in cells if leader not in cell)]
        fault(apart[:4] if count % 2 else n.rng.sample(cells[count % 5], 4))
        n.rest(1, 4)
        n.must_serve()
        n.mend(repaired=True)
    voters = set(n.voters())
    n.pause(min(cells, key=lambda cell: len(voters & set(cell))))
    n.each(n.some(3), judge.PARTIAL, "to name what it cannot read",
           lambda peer: outcome(n.client.ask(tables.CENSUS, "logs", peer, timeout=30)) == "range_unavailable")
    n.append()
