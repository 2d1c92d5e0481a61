"""Fragments move off peers whose disk or link stays slow, and off no others."""
import json
import subprocess
import time
from pathlib import Path

from cluster import eventually
from test_repair import Table, await_settled

SLOW_SECONDS = 8
FLAGS = ["--drag", "--slow-seconds", SLOW_SECONDS, "--stripe-rows", 600]
DISK, LINK = {"sync_ms": 1500}, {"round_trip_ms": 300}


def slow(cluster):
    return cluster.status(peer=len(cluster.peers) - 1)["peers"]["slow"]


def seats(cluster, peer):
    """Cancelling a drain that never began changes nothing, and says what the peer has."""
    return cluster.request(f"/v1/peers/p{peer}/undrain", "", peer=len(cluster.peers) - 1)


def assert_stays(condition):
    end = time.monotonic() + 2.5 * SLOW_SECONDS
    while time.monotonic() < end:
        assert condition()
        time.sleep(0.5)


def test_two_peers_that_stay_slow_lose_their_fragments_and_a_third_waits_its_turn(start_cluster):
    cluster = start_cluster(peers=22, flags=FLAGS)
    table = Table(cluster).fill(30)
    first, second, third = [peer for peer in range(21) if seats(cluster, peer)["stripes"]][:3]
    cluster.drag(first, **LINK)
    cluster.drag(second, **DISK)
    eventually(lambda: table.fill(1) and slow(cluster) == [f"p{first}", f"p{second}"], "both to be found slow")
    nothing = {"groups": 0, "stripes": 0, "votes": False}
    eventually(lambda: seats(cluster, first) == seats(cluster, second) == nothing, "them to be relieved")
    table.check()

    cluster.drag(third, **DISK)
    assert_stays(lambda: len(slow(cluster)) == 2 and seats(cluster, third)["stripes"])
    cluster.drag(first)
    cluster.drag(second)
    eventually(lambda: slow(cluster) == [f"p{third}"] and seats(cluster, third) == nothing, "the third's turn")
    await_settled(cluster, "the moves to end")
    cluster.kill(*[peer for peer in range(22) if peer not in (first, second, third)][:4])
    table.check()


def test_nothing_moves_for_a_short_spell_or_when_the_whole_cell_is_slow(start_cluster):
    cluster = start_cluster(peers=20, flags=FLAGS)
    table = Table(cluster).fill(8)
    cluster.drag(3, **LINK)
    time.sleep(SLOW_SECONDS / 3)
    for peer in range(20):
        cluster.drag(peer, round_trip_ms=60, sync_ms=150)
    assert_stays(lambda: not slow(cluster))
    table.check()


def test_a_slow_peer_is_kept_while_the_cell_cannot_spare_it(start_cluster):
    cluster = start_cluster(peers=19, flags=FLAGS)
    table = Table(cluster).fill(8)
    cluster.drag(5, **DISK)
    eventually(lambda: slow(cluster) == ["p5"], "p5 to be found slow")
    cluster.kill(9)
    eventually(lambda: not slow(cluster), "p5 to be wanted again")
    assert_stays(lambda: not slow(cluster))
    table.fill(1).check()


def test_a_peer_with_a_real_address_refuses_to_be_slowed(cluster, binary, tmp_path):
    file = json.loads(Path(cluster.peers[0]["argv"][3]).read_text())
    file["peer"]["seeds"][1][1] = "192.0.2.1:7002"
    (tmp_path / "p0.json").write_text(json.dumps(file))
    argv = [binary, "peer", "--config", tmp_path / "p0.json", "--drag", tmp_path / "drag"]
    assert "loopback" in subprocess.run(argv, capture_output=True, text=True, timeout=90).stderr
    assert "drag" not in cluster.peers[0]
