"""The mirrors on a stand-in's disk are never believed unchecked, and never count as fragments."""
from pathlib import Path

import pytest

from cluster import eventually, refused
from test_repair import TOTALS, Table, await_settled

# None is linear, so each needs holders. They differ in when the roll is called: one column, a filter, keys, several rounds.
QUERIES = [
    "SELECT max(n) FROM t",
    TOTALS,
    "SELECT max(at), max(n), max(note) FROM t",
    "SELECT n % 5, max(n), min(note) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT quantile_disc(n, 0.3) FROM t",
    "SELECT max(n) FROM t WHERE at >= '2027-01-04 09:10:30' AND at < '2027-01-04 09:40:30'",
]


def mirrored(cluster):
    return [file for peer in cluster.healthy() for file in Path(cluster.peers[peer]["dir"]).glob("mirrors/*")]


def answers(cluster):
    return [eventually(lambda: cluster.rows(sql), "an answer") for sql in QUERIES]


@pytest.fixture
def warm(start_cluster):
    """14 peers, of which each has been out once, and the right answers."""
    cluster = start_cluster(flags=["--stripe-rows", 150, "--grace-seconds", 3600])
    table = Table(cluster).fill(12)
    await_settled(cluster, "sealing", lambda status: not status["stripes"]["unsealed"])
    table.check()
    expected = answers(cluster)
    for first in range(0, 14, 2):
        with cluster.while_frozen(first, first + 1):
            assert answers(cluster) == expected
        cluster.await_whole()
    eventually(lambda: mirrored(cluster) and not cluster.status()["mirrors"]["pending"], "mirrors")
    return cluster, expected


def test_five_losses_name_their_range_whatever_the_stand_ins_have_kept(warm):
    cluster, expected = warm
    victims = cluster.most_dispensable(5)
    cluster.kill(*victims[:4])
    assert answers(cluster) == expected
    cluster.kill(victims[4])
    for sql in QUERIES:
        for peer in cluster.healthy()[:3]:
            error = refused(cluster.ask, sql, peer=peer)
            assert error.code == "range_unavailable" and {lost["reachable"] for lost in error.error["ranges"]} == {9}


def test_a_mirror_that_is_spoiled_under_its_peer_changes_no_answer(warm):
    cluster, expected = warm
    files = mirrored(cluster)
    contents = [file.read_bytes() for file in files]
    for number, (file, content) in enumerate(zip(files, contents)):
        flipped = bytes(byte ^ (at % 23 == 0) for at, byte in enumerate(content))
        file.write_bytes([flipped, content[:len(content) // 2], contents[number - 1]][number % 3])
    for first in range(0, 12, 3):
        with cluster.while_frozen(first, first + 1, first + 2):
            assert answers(cluster) == expected
        cluster.await_whole()
    eventually(lambda: not all(file.exists() for file in files), "a spoiled file to be read, and given up")
