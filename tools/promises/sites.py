"""Scenarios that an operator plans for, and that clients must hardly notice: a zone that is out, and a rollout."""
import contextlib
import itertools
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import judge
import tables
from nemesis import Nemesis
from peers import Cluster, address, number
from restoring import Event, scenario
from upgrades import replace_binary
from workload import Client, Producer

from audit.history import field, outcome

ZONE, ROLLOUT = "93 a zone can be lost", "94 rollouts"
ZONES, PEERS_A_ZONE, LONGEST_PAUSE, MOST_BATCHES = 12, 5, 5, 20


def zone_of(peer: str) -> str:
    return f"zone-{number(peer) // PEERS_A_ZONE}"


def name_zones(cluster: Cluster) -> None:
    for peer in cluster.peers:
        cluster.configure(peer, peer=cluster.settings(peer) | {"zone": zone_of(peer)})


@contextlib.contextmanager
def unnoticed(n: Nemesis, promise: str, away: list[str]) -> Iterator[None]:
    """Meanwhile, each query at another peer must be answered at its first try, and nothing may pause for long."""
    is_over, others, name = threading.Event(), n.everyone(away), f"probe{n.rng.getrandbits(32)}"
    analyst, producer = Client(n.run, f"{name}-analyst"), Producer(n.run, name, "logs", (1, 20), 0)

    def ask() -> list[Event]:
        events: list[Event] = []
        while not events or not is_over.wait(0.2):
            events.append(analyst.ask(analyst.rng.choice([tables.BY_REGION, tables.QUANTILES]), "logs", analyst.rng.choice(others), timeout=30))
        return events

    def append() -> list[float]:
        times = [n.run.history.now()]
        while len(times) == 1 or not is_over.wait(0.2):
            n.run.require(judge.AVAILABLE, "an acknowledgement", lambda: producer.appends(producer.rng.choice(others)))
            times.append(n.run.history.now())
        return times

    with ThreadPoolExecutor() as pool:
        asking, appending = pool.submit(ask), pool.submit(append)
        try:
            yield
        finally:
            is_over.set()
    pauses = {"query": max(event["returned"] - event["invoked"] for event in asking.result()),
              "append": max(later - earlier for earlier, later in itertools.pairwise(appending.result()))}
    n.log("note", away=len(away), queries=len(asking.result()), longest={kind: round(pause, 2) for kind, pause in pauses.items()})
    n.expect(promise, "the queries that failed", [[event["line"], outcome(event)] for event in asking.result() if outcome(event) != "ok"], [])
    n.expect(promise, f"the pauses of over {LONGEST_PAUSE} s", [kind for kind, pause in pauses.items() if pause > LONGEST_PAUSE], [])


@scenario(ZONES * PEERS_A_ZONE, "--cell-size", 30, "--grace-seconds", 900, prepare=name_zones)
def zone_outages(n: Nemesis) -> None:
    """One of 12 zones at a time is killed, frozen or cut off: that of the first five machines, the leader's, and any."""
    for count, fault in enumerate(n.rounds(n.kill, n.pause, n.isolate, at_least=3)):
        n.status(lambda status: [zone["can_be_lost"] for zone in status["zones"]] == [True] * ZONES, ZONE, "every zone to be spare", 180)
        n.await_repair()
        member = ["p0", n.voters()[0], *n.some(1)][count % 3]
        zone = [peer for peer in n.everyone() if zone_of(peer) == zone_of(member)]
        with unnoticed(n, ZONE, zone):
            fault(zone)
            n.rest(12, 16)
            n.mend()


@scenario(ZONES * PEERS_A_ZONE, "--grace-seconds", 900, earlier=True)
def zones_after_an_upgrade(n: Nemesis) -> None:
    """As `zone-outages`, in a cluster that the earlier release formed and loaded, and that is given its zones under load."""
    n.rest(12, 15)
    replace_binary(n, but=[])
    n.settle("/v1/zones", {"machines": {address(peer): zone_of(peer) for peer in n.everyone()}})
    zone_outages(n)


def batches(n: Nemesis, only: list[str]) -> list[list[str]]:
    def plan() -> object:
        body = field(n.client.send("order", "/v1/batches", {"peers": only}, timeout=30), "body")
        return field(body, "held_back") == [] and body["batches"]

    return [[peer["id"] for peer in batch] for batch in n.run.require(ROLLOUT, "batches with nobody held back", plan)]


def stop(n: Nemesis, batch: list[str]) -> None:
    n.impair("stop", batch)
    n.killed |= set(batch)
    n.cluster.send(batch, signal.SIGTERM)
    n.each(batch, ROLLOUT, "to end", lambda peer: not n.cluster.alive(peer))
    n.expect(ROLLOUT, "their statuses", [n.cluster.processes[peer].returncode for peer in batch], [0] * len(batch))
    # Well within the 10 s after which a silent voter is replaced anyway.
    n.status(lambda status: not set(status["catalog"]["voters"]) & set(batch), ROLLOUT, "their votes to have been handed over", 3)


def restart_in_batches(n: Nemesis) -> None:
    left = n.everyone()
    for count in range(MOST_BATCHES):
        if not left:
            break
        batch = batches(n, left)[0]
        unlucky = n.some(2 if count % 4 == 0 else 0, but=batch)
        with unnoticed(n, ROLLOUT, batch + unlucky):
            stop(n, batch)
            n.kill(unlucky)
            n.rest(1, 3)
            n.mend()
        left = [peer for peer in left if peer not in batch]
    n.expect(ROLLOUT, f"the peers that are left after {MOST_BATCHES} batches", left, [])


@scenario(42, "--cell-size", 21, "--grace-seconds", 900)
def rollout(n: Nemesis) -> None:
    """All peers are stopped and started in the batches that the cluster names. Beside every fourth batch, two more peers are killed."""
    n.rest(8, 10)
    restart_in_batches(n)


@scenario(40, "--grace-seconds", 900)
def rollout_among_moves(n: Nemesis) -> None:
    """As `rollout`, in one cell to which two newcomers have given a third group, and from a moment at which stripes are moving to it."""
    n.rest(45, 46)  # Appends alone would even out a smaller lead.
    n.add_peer()
    n.add_peer()
    n.status(lambda status: status["stripes"]["moving"], judge.UNTESTED, "stripes to move", 120)
    restart_in_batches(n)
