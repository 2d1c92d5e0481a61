"""Appends get their receipts through an upgrade, frozen members, full disks and a blackout, and each is stored once."""
import contextlib
import functools
import http.client
import itertools
import os
import random
import threading
import time

import pytest

from cluster import Refused, eventually
from recovery.lost_end import ask, keepers_of_receipts, logged_receipts, status
from versions.upgrading import from_each_old_binary

BULK = 40_000


@contextlib.contextmanager
def producers(cluster):
    """Three small ones and a large one. Gives a wait for two more appends of each. At the end, each reply is checked against its snapshot."""
    done, replies = threading.Event(), [[] for _ in range(4)]

    def attempt(p, n, body):
        with contextlib.suppress(TimeoutError, http.client.IncompleteRead):
            return cluster.append("t", body, producer=f"p{p}", sequence=n, peer=random.choice(cluster.healthy() or [0]), patience=5)

    def produce(p):
        rows = BULK if p == 0 else 3
        for n in itertools.takewhile(lambda _: not done.is_set(), itertools.count(1)):
            body = "p,n,v\n" + "".join(f"{p},{n},{v * 2654435761 % 2**31}\n" for v in range(rows))
            reply = eventually(functools.partial(attempt, p, n, body), "a reply")
            replies[p].append((reply["snapshot"], n * rows))
            time.sleep(0.5 if p == 0 else 0.05)

    def go_on():
        before = [len(it) for it in replies]
        eventually(lambda: all(len(now) > then + 1 for now, then in zip(replies, before, strict=True)), "more appends")

    ask(cluster, "CREATE TABLE t (p INT, n INT, v BIGINT)")
    threads = [threading.Thread(target=produce, args=[p]) for p in range(4)]
    for thread in threads:
        thread.start()
    try:
        yield go_on
    finally:
        done.set()
        for thread in threads:
            thread.join()
    assert ask(cluster, "SELECT count(*) FROM t GROUP BY p ORDER BY p")["rows"] == [[it[-1][1]] for it in replies]
    for p, own in enumerate(replies):
        for snapshot, rows in own[::len(own) // 10 + 1]:
            assert cluster.rows(f"SELECT count(*) FROM t WHERE p = {p}", snapshot=snapshot) == [[rows]]
    assert (status(cluster)["catalog"]["lost_snapshot"], status(cluster)["trash"]) == (None, [])


def test_four_frozen_keepers_and_a_blackout(start_cluster):
    cluster = start_cluster(peers=18)
    with producers(cluster) as go_on:
        go_on()
        with cluster.while_frozen(*keepers_of_receipts(cluster)[:4]):
            go_on()
        everyone = cluster.healthy()
        cluster.kill(*everyone)
        cluster.restart(*everyone, wait=False)
        go_on()


@from_each_old_binary
def test_an_upgrade_logs_none_until_it_is_final(start_cluster, binary, old_binary):
    cluster = start_cluster(peers=15, binary=old_binary)
    cluster.binary = str(binary)
    with producers(cluster) as go_on:
        for peer in range(15):
            cluster.kill(peer)
            cluster.peers[peer]["argv"][0] = str(binary)
            cluster.restart(peer)
            if peer % 5 == 0:
                go_on()
        cluster.command("upgrade", "activate")
        go_on()
        assert not keepers_of_receipts(cluster), "an earlier version could not read such a log"
        cluster.command("upgrade", "finalize")
        go_on()
        assert len(keepers_of_receipts(cluster)) >= 5


def test_full_disks_take_the_receipts_of_a_retry(start_cluster):
    cluster = start_cluster(flags=["--disk-mib", 72])
    ask(cluster, "CREATE TABLE t (v VARCHAR, w VARCHAR)")
    body = lambda: "v,w\n" + "".join(f"{os.urandom(250).hex()},{os.urandom(250).hex()}\n" for _ in range(4000))
    with pytest.raises(Refused, match="too_few_peers"):  # noqa: PT012
        for n in range(1, 200):
            last = n, (rows := body()), cluster.append("t", rows, producer="p", sequence=n)
    logged = lambda: {(peer, *record) for peer in range(14) for record in logged_receipts(cluster, peer)}
    (n, rows, reply), before = last, logged()
    assert cluster.append("t", rows, producer="p", sequence=n) == reply
    assert len({record[0] for record in logged() - before}) >= 5
    assert cluster.rows("SELECT count(*) FROM t") == [[4000 * n]]
