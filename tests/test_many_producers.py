"""Producers stay in the voters' memory. A full room of them must not take that of the queries."""
import http.client
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import CSV, eventually
from conftest import running
from known_issues import open_bug

MEMORY_MIB, SENDERS, ROWS = 64, 64, 1_000_000
SCAN = "SELECT count(DISTINCT a) FROM logs"


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    flags = ["--memory-mib", MEMORY_MIB, "--producers-kib", 36 << 10]
    with running(binary, tmp_path_factory.mktemp("producers"), flags=flags) as cluster:
        for table in "t0", "t1", "logs":
            cluster.ask(f"CREATE TABLE {table} (a INT, b INT, c INT)")
        for first in range(0, ROWS, 100_000):
            cluster.deliver("logs", "a\n" + "".join(f"{n}\n" for n in range(first, first + 100_000)))

        def fill(sender):
            link = http.client.HTTPConnection(cluster.peers[sender % 2]["http"], timeout=90)
            headers = {"Content-Type": CSV, "Authorization": f"Bearer {cluster.token}"}
            for number in range(20_000):
                name = f"{sender}-{number}-".ljust(200, "x")
                link.request("POST", f"/v1/tables/t{sender % 2}/rows?producer={name}&sequence=1", b"a\n", headers)
                if b"too_many_producers" in link.getresponse().read():
                    return
            raise AssertionError("the room did not fill")

        with ThreadPoolExecutor(SENDERS) as pool:
            list(pool.map(fill, range(SENDERS)))
        yield cluster


def test_scans_are_still_answered(cluster):
    for peer in range(0, 14, 3):
        assert eventually(lambda: cluster.rows(SCAN, peer=peer), "an answer") == [[ROWS]]


def test_status_names_the_voters_that_they_have_outgrown(cluster):
    catalog = lambda: cluster.status()["catalog"]
    eventually(lambda: sorted((now := catalog())["outgrown"]) == sorted(now["voters"]), "a warning for each voter")
    assert "raise memory_mib" in cluster.command("status")


@open_bug(409, every_time=False)
def test_the_voters_keep_to_their_memory(cluster):
    assert max(cluster.memory_mib(peer, "RssAnon") for peer in cluster.healthy()) <= MEMORY_MIB
