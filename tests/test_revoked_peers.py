"""A revoked peer stays out, and `revoke` does what it says."""
import contextlib
import functools
import struct
import time
from pathlib import Path

import pytest

from cluster import eventually, refused
from installation import within
from known_issues import BugShown, open_bug, shows_the_bug
from test_lesser_and_revoked import greets, hello_from
from test_lost_log import copy_logs, go_back_to, voters_of

REQUEST, REPLY, REFUSALS = 0, 2, range(5, 9)  # kinds of frame, as in crates/net/src/frame.rs
WITNESS_VALID = 30  # seconds, as in crates/net/src/witnesses.rs


def serves(cluster, peer, stolen, scratch, call=b"catalog.survey", argument=b""):
    """Whether a peer answers one who has the stolen peer's files. The usual call asks what it knows of the catalog."""
    return reply_to(cluster, peer, stolen, scratch, call, argument) is not None


def reply_to(cluster, peer, stolen, scratch, call, argument):
    method = functools.reduce(lambda hash, byte: (hash ^ byte) * 0x01000193 % 2**32, call, 0x811C9DC5)
    with contextlib.suppress(OSError, struct.error), hello_from(cluster, peer, stolen, scratch) as link, link.makefile("rb") as heard:
        link.sendall(struct.pack("<BHII12x", REQUEST, 16 + len(argument), 1, method) + argument)
        heard.read(struct.unpack("5xB", heard.read(6))[0])
        while True:
            kind, length, _ = struct.unpack("<BHI", heard.read(7))
            if kind == REPLY or kind in REFUSALS:
                return heard.read(length) if kind == REPLY else None
            heard.read(length)
    return None


def without_a_vote(cluster):
    voters = voters_of(cluster)
    return [peer for peer in cluster.healthy() if peer not in voters]


def test_an_id_that_nobody_has_is_revoked_only_on_purpose(start_cluster):
    cluster = start_cluster()
    assert "there is no peer p99" in cluster.command("revoke", "p99", ok=False)
    cluster.command("revoke", "p99", "--unlisted")
    cluster.command("revoke", "p99")

    cluster.kill(13)
    cluster.command("revoke", "p13")
    assert "revoked" in refused(cluster.request, "/v1/peers/p13/undrain", "").message


def test_revoke_passes_over_frozen_peers(start_cluster):
    cluster = start_cluster(peers=17)
    frozen = without_a_vote(cluster)
    with cluster.while_frozen(*frozen):
        for _ in range(12):  # Each begins at a random peer.
            cluster.command("revoke", f"p{frozen[0]}")


def test_a_revocation_outlasts_a_recovery_that_gives_it_up(start_cluster, tmp_path):
    cluster = start_cluster(peers=16)
    voters = voters_of(cluster)
    stolen, absent, witness, *_ = [peer for peer in range(16) if peer not in voters]
    logs = copy_logs(cluster, voters[:4])
    cluster.kill(stolen, absent)
    cluster.command("revoke", f"p{stolen}")
    eventually(lambda: not greets(cluster, witness, stolen, tmp_path), "the revocation")
    go_back_to(cluster, voters, logs)
    cluster.restart(absent)
    eventually(lambda: not greets(cluster, absent, stolen, tmp_path), "a peer that had missed the revocation to hear of it")


@pytest.mark.parametrize("missed, empty", [(1, False), (1, True), (4, False), pytest.param(5, False, marks=open_bug(53, raises=BugShown))])
def test_peers_that_were_down_during_a_revocation_refuse_before_they_have_caught_up(start_cluster, tmp_path, missed, empty):
    cluster = start_cluster(peers=14 + missed)
    stolen, *absent = without_a_vote(cluster)
    eventually(lambda: serves(cluster, absent[0], stolen, tmp_path), "a call before the revocation")
    cluster.kill(stolen, *absent)
    cluster.command("revoke", f"p{stolen}")
    with cluster.while_frozen(*cluster.healthy()):
        cluster.restart(*absent, empty=empty, wait=False)
        for peer in absent:
            eventually(lambda: refused(cluster.request, "/v1/ready", peer=peer), "the peer to start")
        end = time.monotonic() + 8
        while time.monotonic() < end:
            with shows_the_bug():
                assert not any(serves(cluster, peer, stolen, tmp_path) for peer in absent)
            time.sleep(0.2)
    eventually(lambda: cluster.ask("SELECT 1", peer=absent[0]), "the peer to catch up")
    assert not serves(cluster, absent[0], stolen, tmp_path)


def test_a_peer_that_is_cut_off_from_before_a_revocation_refuses_within_half_a_minute(start_cluster, tmp_path):
    cluster = start_cluster(peers=15)
    stolen, absent = without_a_vote(cluster)
    eventually(lambda: serves(cluster, absent, stolen, tmp_path), "a call before the revocation")
    cluster.kill(stolen)
    cluster.freeze(absent)
    lapse = time.monotonic() + WITNESS_VALID
    time.sleep(5)  # Until then its last question for news is open, and the answer would tell of the revocation.
    eventually(lambda: [cluster.request(f"/v1/peers/p{stolen}/revoke", "")], "the revocation")
    cluster.kill(*cluster.healthy())
    time.sleep(max(0, lapse - time.monotonic()))
    cluster.thaw(absent)
    assert not serves(cluster, absent, stolen, tmp_path)


def test_a_peer_that_wakes_just_after_a_revocation_refuses_at_once(start_cluster, tmp_path):
    cluster = start_cluster(peers=15)
    stolen, absent = without_a_vote(cluster)
    cluster.kill(stolen)
    cluster.freeze(absent)
    time.sleep(5)  # as above
    eventually(lambda: [cluster.request(f"/v1/peers/p{stolen}/revoke", "")], "the revocation")
    cluster.kill(*cluster.healthy())
    cluster.thaw(absent)
    assert not serves(cluster, absent, stolen, tmp_path)


@open_bug(53, raises=BugShown)
def test_a_peer_that_was_down_during_a_revocation_tells_the_thief_nothing(start_cluster, tmp_path):
    cluster = start_cluster(peers=15)
    stolen, absent = without_a_vote(cluster)
    cluster.kill(stolen, absent)
    cluster.command("revoke", f"p{stolen}")
    with cluster.while_frozen(*cluster.healthy()):
        cluster.restart(absent, wait=False)
        eventually(lambda: refused(cluster.request, "/v1/ready", peer=absent), "the peer to start")
        with shows_the_bug():
            assert not serves(cluster, absent, stolen, tmp_path, b"net.who_is_revoked", b"\1")


def test_peers_that_were_down_during_a_revocation_give_the_thief_no_address(start_cluster, tmp_path):
    cluster = start_cluster(peers=15)
    [stolen], absent = cluster.most_dispensable(1), voters_of(cluster)[1:4]
    refers = lambda peer: b"127." in (reply_to(cluster, peer, stolen, tmp_path, b"net.who_is_revoked", b"\1") or b"")
    eventually(lambda: refers(absent[0]), "addresses before the revocation")
    cluster.kill(stolen, *absent)
    cluster.command("revoke", f"p{stolen}")
    with cluster.while_frozen(*cluster.healthy()):
        cluster.restart(*absent, wait=False)
        eventually(lambda: all(map(cluster.listens, absent)), "the peers to start")
        assert not within(8, lambda: any(map(refers, absent)))


def test_a_peer_that_restarts_alone_still_names_the_revoked_to_commands(start_cluster):
    cluster = start_cluster(peers=15)
    cluster.kill(14)
    cluster.command("revoke", "p14")
    eventually(Path(cluster.peers[0]["dir"], "revoked-v1").exists, "the revocation to be noted")
    cluster.kill(*cluster.healthy())
    cluster.restart(0, wait=False)
    assert eventually(lambda: cluster.request("/v1/ping?revoked", peer=0), "a reply") == {"revoked": ["p14"]}


def test_status_knows_who_is_up_though_they_are_too_few_to_vouch_for_each_other(start_cluster):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n1,2\n")
    eventually(lambda: cluster.rows("SELECT count(*) FROM t", peer=0) == [[1]], "the row")
    cluster.kill(*range(5, 14))
    time.sleep(WITNESS_VALID)
    eventually(lambda: cluster.status(peer=0)["peers"]["down"] == [f"p{peer}" for peer in range(5, 14)], "the dead alone to be down")
