"""Scenarios that force what a small cluster would never do by itself: it folds every stripe, posts every small append, and screens every top-k."""
import re
from collections import Counter
from collections.abc import Callable

import judge
import outages  # noqa: F401  This and three more modules have scenarios that are repeated here.
import rivals  # noqa: F401
import strangers  # noqa: F401
import upgrades  # noqa: F401
from nemesis import Nemesis, both_ways
from restoring import scenario
from scenarios import SCENARIOS

from audit.cluster import request

SETTINGS = {"loose_stripes": 0, "post_from_appends_s": 0}
FOLDED, POSTED, CARRIED = "folded_stripes", 'peer_calls_total{request="peer.post"}', 'peer_calls_total{request="peer.put_letters"}'
QUERIES = [
    "SELECT who, sum(bytes) FROM {t} WHERE {w} AND port < 200 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
    "SELECT port, sum(drops), count(*) FROM {t} WHERE {w} GROUP BY 1 ORDER BY 2 DESC NULLS FIRST, 1 LIMIT 5",
    "SELECT who, count(*), sum(bytes) FROM {t} WHERE {w} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 4",
    "SELECT who, sum({x}) FROM {t} WHERE {w} GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 5",
    "SELECT count(*), sum(bytes), max(ts) FROM {t} WHERE {w} AND who = 17",
]
NEW = 5  # the version under test
REPEATED = """cuts splits cells time-server drags storm storm-in-cells drain recover recover-a-column recover-in-cells nine five-wiped caps rot
    swapped-disks old-voters silent-voters read-errors write-errors storm-of-disks dead-disks reset-retention removed-peers twins
    recover-past-the-living slips given-up-rows given-up-rows-in-cells power recover-after-rollbacks recover-with-a-twin drains-and-deaths
    drained-and-needed frayed troubled-recoveries same-answers freed-room unread-rot losses-during-moves late-appends privacy
    upgrade upgrade-in-cells upgrade-and-recover""".split()


def metric(n: Nemesis, name: str) -> Counter[str]:
    """Its value at each healthy peer."""
    def at(peer: str) -> int:
        page = request(n.cluster.peers[peer]["http"], n.cluster.token, "/metrics").get("body")
        found = re.search(rf"^shardcount_{re.escape(name)} (\S+)", str(page), re.MULTILINE)
        return int(float(found[1])) if found else 0

    return Counter({peer: at(peer) for peer in n.healthy()})


def check_forcing(n: Nemesis) -> None:
    """A control. The counts start again with each process."""
    folded = n.run.require(judge.UNTESTED, "a stripe to be folded", lambda: max(metric(n, FOLDED).values()))
    n.log("note", folded=folded, posted=n.run.require(judge.UNTESTED, "an append to be posted", lambda: metric(n, POSTED).total()))


def with_control(play: Callable[[Nemesis], Callable[[], None]], is_upgraded: bool) -> Callable[[Nemesis], None]:
    """An upgrade returns its last faults and checks, which are repeated once stripes have been folded."""
    def forced(n: Nemesis) -> None:
        if not is_upgraded:
            check_forcing(n)
        after_folding = play(n)
        if is_upgraded:
            n.mend()
            check_forcing(n)
            n.kill(n.everyone())
            n.mend(repaired=True)
            after_folding()
            n.wipe(n.some(4))
            n.must_serve()

    forced.__doc__ = "The same, with every stripe folded, small appends posted, and each top-k screened."
    return forced


for name in REPEATED:
    plain = SCENARIOS[name]
    is_upgraded = bool(plain["options"].get("earlier"))  # The earlier release would refuse the key.
    options = {"settings": SETTINGS, "keys": {} if is_upgraded else {"screen": True}, "queries": plain["options"].get("queries", []) + QUERIES}
    SCENARIOS[f"forced:{name}"] = plain | {"play": with_control(plain["play"], is_upgraded), "options": plain["options"] | options}


@scenario(22, settings=SETTINGS)
def postmen(n: Nemesis) -> None:
    """The peers that pass on small appends are killed, paused, emptied, slowed, or cut off from some members. No append may be lost for it."""
    def busy_postmen() -> list[str]:
        before = metric(n, CARRIED)
        n.rest(1, 1)
        return [peer for peer, _ in (metric(n, CARRIED) - before).most_common(3)]

    def cut_in_part(peers: list[str]) -> None:
        n.cut(peers, both_ways(peers, n.some(5, but=peers)))

    for fault in n.rounds(n.kill, n.pause, n.wipe, n.drag, cut_in_part, n.cut_somehow, at_least=6):
        postmen = n.run.require(judge.UNTESTED, "a postman at work", busy_postmen)
        fault(postmen)
        if fault == n.wipe:
            n.start(postmen)  # with new keys, which no writer has yet
        n.rest(0, 4)
        n.must_serve()
        n.mend(repaired=True)
        n.kill(n.some(4, but=postmen))
        n.read_everything()
        n.mend()
