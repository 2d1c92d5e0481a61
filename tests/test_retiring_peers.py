"""A drain is refused if its cell would be left with fewer than 14, and appends go on meanwhile. Peers that are removed are not missed."""
import contextlib
import http.client
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import PATIENCE, Refused, eventually
from installation import Tally, install  # noqa: F401


def test_of_six_drains_at_once_only_four_are_granted(start_cluster):
    cluster = start_cluster(peers=18)
    with contextlib.ExitStack() as stack:
        links = [http.client.HTTPConnection(peer["http"], timeout=PATIENCE) for peer in cluster.peers[12:]]
        for link in links:
            stack.enter_context(contextlib.closing(link)).connect()
        for peer, link in enumerate(links):
            link.request("POST", f"/v1/peers/p{peer}/drain", "", {"Authorization": f"Bearer {cluster.token}"})
        statuses = [link.getresponse().status for link in links]
    assert statuses.count(200) <= 4
    assert len(eventually(cluster.status, "the status")["peers"]["draining"]) <= 4


@pytest.mark.parametrize("drain_first", [False, True])
def test_appends_go_on_with_one_of_15_dead_and_another_draining(start_cluster, drain_first):
    cluster = start_cluster(peers=15)
    tally = Tally(cluster)
    tally.add(1000, 3)
    drain = lambda: eventually(lambda: cluster.request("/v1/peers/p3/drain", ""), "the drain")
    if drain_first:
        eventually(lambda: not any(drain().values()), "a drained peer")
    cluster.kill(7)
    drain()
    tally.add(100, 10)
    tally.check()

    cluster.restart(7)
    tally.add(100, 3)
    tally.check()


def test_a_replacement_joins_the_cell_of_the_dead_peer(install):
    cluster = install(28, flags=["--cell-size", 14])
    dead = next(peer for peer in range(28) if eventually(lambda: cluster.status(peer=peer), "the status")["cell"] == 1)
    cluster.kill(dead)
    logs = lambda: "".join(log.read_text() for log in cluster.directory.glob("logs/*.log"))
    eventually(lambda: f"peer=p{dead} up=false" in logs(), "its death to be noted")
    [newcomer] = cluster.add_machine()
    assert eventually(lambda: cluster.status(peer=newcomer), "the status")["cell"] == 1


def test_idle_peers_are_switched_off_as_soon_as_they_are_removed(start_cluster):
    cluster = start_cluster(peers=60)
    tally = Tally(cluster)
    tally.add(1000, 3)

    def is_removed(peer):
        with contextlib.suppress(Refused):
            return cluster.request(f"/v1/peers/p{peer}/remove", "", peer=0)

    with ThreadPoolExecutor(60) as pool:
        removed = [peer for peer, it in zip(range(1, 60), pool.map(is_removed, range(1, 60))) if it]
    cluster.freeze(*removed)
    cluster.kill(*removed)
    time.sleep(6)  # longer than any word of theirs counts
    tally.check(timeout_ms=3000)
