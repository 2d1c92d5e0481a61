"""Producers stay in the voters' memory. A full room of them must not take that of the queries."""
import http.client
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import CSV, eventually
from conftest import running
from known_issues import BugShown, open_bug, shows_the_bug

MEMORY_MIB, SENDERS, ROWS = 64, 64, 1_000_000
SCAN = "SELECT count(DISTINCT a) FROM logs"


def fill(cluster, prefix):
    """Makes producers until they are refused, and says how many."""

    def send(sender):
        link = http.client.HTTPConnection(cluster.peers[sender % 2]["http"], timeout=90)
        headers = {"Content-Type": CSV, "Authorization": f"Bearer {cluster.token}"}
        for number in range(20_000):
            name = f"{prefix}-{sender}-{number}-".ljust(200, "x")
            link.request("POST", f"/v1/tables/t{sender % 2}/rows?producer={name}&sequence=1", b"a\n", headers)
            if b"too_many_producers" in link.getresponse().read():
                return number
        raise AssertionError("the room did not fill")

    with ThreadPoolExecutor(SENDERS) as pool:
        return sum(pool.map(send, range(SENDERS)))


def give_all(cluster, memory_mib):
    cluster.kill(*range(14))
    for file in cluster.directory.glob("config/p*.json"):
        file.write_text(json.dumps(json.loads(file.read_text()) | {"memory_mib": memory_mib}))
    cluster.restart(*range(14))
    cluster.await_whole()


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    flags = ["--memory-mib", MEMORY_MIB, "--producers-kib", 36 << 10]
    with running(binary, tmp_path_factory.mktemp("producers"), flags=flags) as cluster:
        for table in "t0", "t1", "logs":
            cluster.ask(f"CREATE TABLE {table} (a INT, b INT, c INT)")
        for first in range(0, ROWS, 100_000):
            cluster.deliver("logs", "a\n" + "".join(f"{n}\n" for n in range(first, first + 100_000)))
        fill(cluster, "first")
        yield cluster


def test_scans_are_still_answered(cluster):
    for peer in range(0, 14, 3):
        assert eventually(lambda: cluster.rows(SCAN, peer=peer), "an answer") == [[ROWS]]


def test_the_voters_keep_to_their_memory(cluster):
    assert max(cluster.memory_mib(peer, "RssAnon") for peer in cluster.healthy()) <= MEMORY_MIB


@pytest.fixture(scope="module")
def outgrown(cluster):
    """The room grows with the least memory, and no producer is forgotten when that falls again."""
    give_all(cluster, 256)
    assert fill(cluster, "more") > 80_000
    give_all(cluster, MEMORY_MIB)


def test_scans_are_answered_by_voters_whose_memory_is_lowered_afterwards(cluster, outgrown):
    test_scans_are_still_answered(cluster)


@open_bug(409, raises=BugShown)
def test_those_keep_to_it_too(cluster, outgrown):
    with shows_the_bug():
        test_the_voters_keep_to_their_memory(cluster)


def test_status_names_them(cluster, outgrown):
    catalog = lambda: cluster.status()["catalog"]
    eventually(lambda: sorted((now := catalog())["outgrown"]) == sorted(now["voters"]), "a warning for each voter")
    assert "raise memory_mib" in cluster.command("status")


def test_one_small_voter_among_large_ones_limits_the_room(start_cluster):
    cluster = start_cluster()
    for table in "t0", "t1":
        cluster.ask(f"CREATE TABLE {table} (a INT, b INT)")
    catalog = cluster.status()["catalog"]
    small = int(next(it for it in catalog["voters"] if it not in ("p0", "p1", catalog["leader"]))[1:])
    cluster.reconfigure(small, memory_mib=MEMORY_MIB)
    cluster.await_whole()
    assert fill(cluster, "first") < 60_000
    assert cluster.memory_mib(small, "RssAnon") <= MEMORY_MIB
