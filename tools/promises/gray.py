"""Scenarios of gray failures: peers and links that neither work nor are plainly dead."""
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path

from forced import QUERIES
from nemesis import Nemesis, both_ways
from restoring import scenario

Fault = Callable[[Nemesis, list[str]], AbstractContextManager[None]]


@contextlib.contextmanager
def repeating(step: Callable[[], None]) -> Iterator[None]:
    def repeat() -> None:
        while not is_over.is_set():
            step()

    is_over, thread = threading.Event(), threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def on_uplinks(kind: str) -> Fault:
    @contextlib.contextmanager
    def fault(n: Nemesis, victims: list[str]) -> Iterator[None]:
        n.cut(victims, both_ways(victims, n.everyone(victims)), kind)
        yield

    return fault


@contextlib.contextmanager
def forgetful_firewall(n: Nemesis, victims: list[str]) -> Iterator[None]:
    """Connections from before are lost without a word, and new ones pass."""
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    ports = sorted({int(local.partition(":")[2], 16) for _, local, _, state, *_ in sockets if state == "01"})
    n.impair("forgotten connections", victims)
    n.cluster.cut([(f"ct original proto-src {{ {', '.join(map(str, ports))} }} drop", both_ways(victims, n.everyone(victims)))])
    yield


@contextlib.contextmanager
def flapping(n: Nemesis, victims: list[str]) -> Iterator[None]:
    def flap() -> None:
        n.cluster.cut([("drop", both_ways(victims, n.everyone(victims)))])
        time.sleep(2)
        n.cluster.cut([])
        time.sleep(3)

    n.impair("flapping links", victims)
    with repeating(flap):
        yield


@contextlib.contextmanager
def loss_everywhere(n: Nemesis, _: list[str]) -> Iterator[None]:
    """It excuses nothing."""
    n.cut([], list(itertools.permutations(n.everyone(), 2)), "5% loss")
    yield


@contextlib.contextmanager
def half_cut(n: Nemesis, victims: list[str]) -> Iterator[None]:
    """Each loses its links to half of the others, and so to five members of most groups."""
    for peer in victims:
        n.cut([peer], both_ways([peer], n.rng.sample(n.everyone(victims), len(n.everyone()) // 2)))
    yield


@contextlib.contextmanager
def stuttering(n: Nemesis, victims: list[str]) -> Iterator[None]:
    def stutter() -> None:
        for number, seconds in (signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01):
            n.cluster.send(victims, number)
            time.sleep(seconds)

    n.impair("stutter", victims)
    with repeating(stutter):
        yield


@contextlib.contextmanager
def starved(n: Nemesis, victims: list[str]) -> Iterator[None]:
    """They share one core with nine busy loops."""
    def pin(cores: list[int]) -> None:
        for thread in (thread for peer in victims for thread in os.listdir(f"/proc/{n.cluster.processes[peer].pid}/task")):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)

    cores = sorted(os.sched_getaffinity(0))
    n.impair("starved", victims)
    pin([core := n.rng.choice(cores)])
    loops = [subprocess.Popen(["taskset", "-c", str(core), sys.executable, "-S", "-c", "while True: pass"]) for _ in range(9)]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()
        pin(cores)


@contextlib.contextmanager
def far_and_slow(n: Nemesis, victims: list[str]) -> Iterator[None]:
    """All have wide-area round trips and syncs of 50 ms, which excuse nothing. The victims also have 200 ms more, and 2 Mbit/s."""
    for peer in n.everyone(victims):
        n.cluster.drag(peer, round_trip_ms=n.rng.randint(3, 15), sync_ms=50)
    n.drag(victims, round_trip_ms=200, link_kib_s=250, sync_ms=200)
    yield
    for peer in n.everyone():
        n.cluster.drag(peer)


LINKS: list[Fault] = [on_uplinks("black hole"), on_uplinks("dead path"), forgetful_firewall, flapping, loss_everywhere, half_cut]
PEERS: list[Fault] = [stuttering, starved, far_and_slow]


def deal(n: Nemesis, faults: list[Fault]) -> None:
    """The victims are any four, or the leader and three others."""
    for count, fault in enumerate(n.rounds(*faults, at_least=len(faults))):
        leader = n.voters()[:count % 2]
        with fault(n, leader + n.some(4 - len(leader), but=leader)):
            n.rest(5, 8)
            n.must_serve()
        n.mend()


@scenario(28, queries=QUERIES)
def gray_links(n: Nemesis) -> None:
    """Four peers lose large packets, one path in four, their old connections or half their links, or flap. Or every link loses 5%."""
    deal(n, LINKS)


@scenario(28, queries=QUERIES)
def gray_peers(n: Nemesis) -> None:
    """Four peers are stopped for 90 ms in 100, starved of a core, or behind narrow links while all others are far apart."""
    deal(n, PEERS)


@scenario(40, "--cell-size", 20, queries=QUERIES)
def gray_in_cells(n: Nemesis) -> None:
    """The faults of `gray-links` and `gray-peers`, in two cells."""
    deal(n, LINKS + PEERS)


@scenario(60, "--grace-seconds", 3600, queries=QUERIES)
def gray_wide_cell(n: Nemesis) -> None:
    """The same faults in a cell that is large enough for a relay to call the heads of branches."""
    deal(n, LINKS + PEERS)
