"""Scenarios in which the earlier release forms the cluster and takes the first load, and the binary under test takes over."""
from collections.abc import Callable

import judge
import scenarios
import tables
from keepsakes import Keepsakes
from nemesis import Nemesis
from scenarios import UNREPEATED, lose_catalogs, recover
from workload import Producer

from audit.history import outcome

UPGRADE = "89 upgrades"
# Each returns its last faults and checks, so that they can be repeated.
Play = Callable[[Nemesis], Callable[[], None]]
scenario: Callable[..., Callable[[Play], Play]] = scenarios.scenario


def replace_binary(n: Nemesis, but: list[str]) -> None:
    """Kills the peers under load and starts the new binary. Some are killed again while they convert their files, and at last all are."""
    peers = n.everyone(but)
    n.kill(peers)
    n.cluster.binary, n.cluster.forced = n.run.options["binary"], n.run.options.get("settings", {})
    for longest in (0.05, 0.1, 0.2, 0.4, 0.8, 1.5, 3):
        n.start(n.rng.sample(peers, len(peers)))
        n.rest(0, longest)
        n.kill(n.rng.sample(peers, len(peers) // 2) if longest < 3 else peers)
    n.mend(peers)


@scenario(22, earlier=True)
def upgrade(n: Nemesis) -> Callable[[], None]:
    """An upgrade under load and in the middle of a repair, with peers killed during it. Two run on in the old version, and two miss it."""
    keepsakes = Keepsakes(n, version=1)
    n.rest(12, 15)
    n.quorum_and_rest()
    n.save_disks(copied := n.voters()[1:3])
    n.rest(5, 7)
    idle = Producer(n.run, "idle", "logs", (5, 50), 0)
    n.run.require(judge.AVAILABLE, "an acknowledgement", idle.appends)
    n.kill(away := n.some(2, but=copied))
    n.rest(6, 9)
    n.pause(stragglers := [voter for voter in n.voters() if voter not in away][:2])
    pins = n.rng.sample(n.run.snapshots, 12)
    replace_binary(n, but=away + stragglers)
    n.start(stragglers)  # Clients seek them out, and the judge objects to any answer that is not fresh.
    n.must_serve()
    n.run.require(UPGRADE, "the reply to a retry from before the upgrade", lambda: outcome(idle.attempt(idle.committed[-1])) == "ok")

    def check_with_old_disks() -> None:
        n.each(pins, UPGRADE, "to be answered as a snapshot",
               lambda pin: n.client.answers(n.rng.choice([tables.CENSUS, tables.BY_REGION]), "logs", timeout=20, snapshot=pin))
        n.kill(stragglers)
        n.mend(repaired=True)
        n.wipe(copied, old=True)
        n.kill(n.some(2))
        n.mend(copied)
        n.must_serve()
        n.mend(repaired=True)
        keepsakes.check()

    check_with_old_disks()
    return check_with_old_disks


@scenario(36, "--cell-size", 18, earlier=True)
def upgrade_in_cells(n: Nemesis) -> Callable[[], None]:
    """As `upgrade`, in two cells."""
    return upgrade(n)


@scenario(24, earlier=True, without=UNREPEATED)
def upgrade_and_recover(n: Nemesis) -> Callable[[], None]:
    """Four voters miss an upgrade, and all the others then lose their catalogs. So `recover` has only logs of the earlier version."""
    n.rest(12, 15)
    _, behind = n.quorum_and_rest()
    n.kill(behind)
    replace_binary(n, but=behind)
    n.append()
    n.rest(3, 6)
    lose_catalogs(n, behind)
    n.rest(8, 10)
    return lambda: recover(n)
