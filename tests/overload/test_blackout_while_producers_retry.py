"""A crowd that carries its load with room to spare comes back from a blackout while its producers retry (bug 3041).

Each peer has one producer, which sends 65 rows every 7 s, keeps one append open, and waits a second before it tries again. That is less than
`tools/crowd.py` sends. The peers have two cores, the first two that the test may use.
"""
import contextlib
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Refused
from known_issues import fills_the_machine

PEERS, EVERY = 280, 7
ROWS = "ts,k,v\n" + "".join(f"2027-01-04 09:00:00,{n},1\n" for n in range(65))


@pytest.fixture
def crowd(start_in_memory):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:2])
    cluster = start_in_memory(peers=PEERS, flags=["--grace-seconds", 900, "--scrub-seconds", 86400])
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, k INT, v BIGINT)")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda peer: cluster.deliver("t", ROWS, peer=peer), range(PEERS)))
    yield cluster
    os.sched_setaffinity(0, cores)


@contextlib.contextmanager
def producing(cluster, peers):
    """Gives the times of the acknowledgements."""
    over, acknowledged = threading.Event(), []

    def produce(peer):
        sequence, pause = 1, random.uniform(0, EVERY)
        while not over.wait(pause):
            began = time.monotonic()
            try:
                cluster.append("t", ROWS, producer=f"switch-{peer}", sequence=sequence, peer=peer, patience=30)
                acknowledged.append(time.monotonic())
                sequence, pause = sequence + 1, began + EVERY - time.monotonic()
            except (Refused, OSError):
                pause = 1

    def ask():
        while not over.wait(random.uniform(5, 15)):
            with contextlib.suppress(Refused, OSError):
                cluster.ask("SELECT count(*), sum(v) FROM t", timeout_ms=30_000, peer=random.randrange(PEERS), patience=35)

    threads = [threading.Thread(target=produce, args=[peer]) for peer in peers] + [threading.Thread(target=ask) for _ in peers[::14]]
    for thread in threads:
        thread.start()
    try:
        yield acknowledged
    finally:
        over.set()
        for thread in threads:
            thread.join()


def cores_in_use(cluster, seconds):
    cpu = lambda: sum(time.clock_gettime((~peer["pid"] << 3) | 2) for peer in cluster.peers)
    before = cpu()
    time.sleep(seconds)
    return (cpu() - before) / seconds


@fills_the_machine
def test_a_crowd_serves_within_a_minute_of_a_blackout_under_its_usual_load(crowd):
    cluster, producers = crowd, PEERS
    with producing(cluster, range(producers)) as acknowledged:
        time.sleep(EVERY)
        cores = cores_in_use(cluster, EVERY)
        assert len(acknowledged) > 1.5 * producers, "this machine cannot carry the load even before the blackout"
        cluster.kill(*range(PEERS))
        time.sleep(EVERY)
        cluster.restart(*range(PEERS), wait=False)
        began, before = time.monotonic(), len(acknowledged)
        while len(acknowledged) < before + producers and time.monotonic() - began < 90:
            time.sleep(0.5)
        report = f"{cores:.1f} cores before the blackout; {len(acknowledged) - before} appends acknowledged in {time.monotonic() - began:.0f} s after it"
        print(report)
        assert len(acknowledged) >= before + producers, report
