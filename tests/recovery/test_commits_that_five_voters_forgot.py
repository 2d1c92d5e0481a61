"""Commits are lost past four bad disks. Their rows must not be deleted, and the alarm must last."""
import shutil
import time
from pathlib import Path

import pytest

from cluster import eventually
from installation import within
from operator_tools import outcome
from recovery.lost_end import PATIENT, ask, await_search, by_every_route, files, given_up, status, voters_now


def lose_commits(cluster, shelf, kept=0, lost=(1,), meanwhile=lambda: None, off_early=True, notes_get=None):
    """Five voters get back an older `catalog/`. Four are off during the append, and four after the blackout. Every piece is sound.

    The members' notes of the last entry get so many seconds before the blackout. By default they are lost, so that the alarm comes late.
    """
    catalog = lambda peer: Path(cluster.peers[peer]["dir"], "catalog")
    cluster.ask("CREATE TABLE t (a INT, b VARCHAR)")
    state = eventually(lambda: (it := cluster.status()["catalog"])["robust"] and it["leader"] and it, "all voters")
    voters = [int(voter[1:]) for voter in sorted(state["voters"], key=lambda voter: voter != state["leader"])]
    mindful, forgetful, behind = voters[:4], voters[4:9], voters[9:]
    cluster.kill(*behind if off_early else ())
    if kept:
        cluster.deliver("t", "a,b\n" + "1,kept\n" * kept, peer=mindful[0])
    cluster.kill(*() if off_early else behind)
    for peer in forgetful:
        with cluster.while_frozen(peer):
            shutil.copytree(catalog(peer), shelf / str(peer))
    for rows in lost:
        cluster.deliver("t", "a,b\n" + "2,lost\n" * rows, peer=mindful[0])
    time.sleep(notes_get or 0)
    cluster.kill(*cluster.healthy())
    for note in () if notes_get is not None else cluster.directory.glob("*/recovery/last-heard"):
        note.unlink()
    for peer in forgetful:
        shutil.rmtree(catalog(peer))
        shutil.copytree(shelf / str(peer), catalog(peer))
    cluster.restart(*(cluster.dead - set(mindful)), wait=False)
    within(40, lambda: cluster.ask("CREATE TABLE IF NOT EXISTS u (a INT, b INT)", timeout_ms=3000))
    meanwhile()
    cluster.restart(*(peer for peer in mindful if peer in cluster.dead))
    cluster.await_whole()


def alarm(cluster):
    return status(cluster)["catalog"]["lost_snapshot"]


def black_out(cluster):
    living = cluster.healthy()
    cluster.kill(*living)
    cluster.restart(*living)


@pytest.mark.parametrize("kept, lost, blacks_out, off_early",
                         [(0, [1], False, True), (0, [10, 10, 3], True, True), (4, [6] * 8, False, True), (4, [6] * 8, False, False)],
                         ids=["pieces", "stripes", "a_tail", "a_tail_with_four_members_off"])
def test_rows_whose_commit_five_voters_forgot_go_to_the_trash(start_cluster, tmp_path, kept, lost, blacks_out, off_early):
    cluster = start_cluster(peers=22, flags=[*PATIENT, "--stripe-rows", 10])

    def go_on():
        for rows in (10, 10, 1):
            cluster.deliver("t", "a,b\n" + "3,later\n" * rows)
        if blacks_out:
            black_out(cluster)
        time.sleep(3)

    lose_commits(cluster, tmp_path, kept, lost, go_on, off_early)
    assert within(20, lambda: given_up(cluster) == [("t", sum(lost))])
    cluster.await_whole()
    ask(cluster, "UNDROP TABLE t AS lost")
    assert by_every_route(cluster, "SELECT max(a), b, count(*) FROM lost GROUP BY b") == [[2, "lost", sum(lost)]]
    assert by_every_route(cluster, "SELECT b, count(*) FROM t GROUP BY b ORDER BY b") == [["kept", kept]] * bool(kept) + [["later", 21]]


def test_they_are_kept_after_the_late_voters_have_lost_their_seats(start_cluster, tmp_path):
    cluster = start_cluster(peers=28, flags=[*PATIENT, "--stripe-rows", 10])

    def stay_away():
        eventually(lambda: not cluster.dead & set(voters_now(cluster)), "new voters")
        time.sleep(30)

    lose_commits(cluster, tmp_path, 0, [10] * 8 + [3], stay_away)
    assert within(40, lambda: given_up(cluster) == [("t", 83)])


def test_a_forgotten_tail_outlasts_moves_before_the_alarm(start_cluster, tmp_path):
    cluster = start_cluster(peers=28, flags=[*PATIENT, "--stripe-rows", 10])

    def drain():
        for peer in [peer for peer in cluster.healthy() if files(cluster, peer, "fragments/[0-9]*")][:5]:
            within(10, lambda peer=peer: not cluster.request(f"/v1/peers/p{peer}/drain", "")["stripes"])
        time.sleep(25)

    lose_commits(cluster, tmp_path, 4, [6] * 8, drain)
    assert within(40, lambda: given_up(cluster) == [("t", 48)])
    ask(cluster, "UNDROP TABLE t AS lost")
    assert within(30, lambda: outcome(cluster, "SELECT sum(a) FROM lost") == [[96]])


def test_the_alarm_for_that_loss_lasts_until_it_is_confirmed(start_cluster, tmp_path):
    cluster = start_cluster(peers=22, flags=PATIENT)
    lose_commits(cluster, tmp_path)
    eventually(lambda: alarm(cluster), "the alarm")
    black_out(cluster)
    assert within(20, lambda: alarm(cluster) and given_up(cluster) == [("t", 1)])

    ask(cluster, "RESUME EXPIRY")
    assert within(20, lambda: alarm(cluster) is None)
    await_search(cluster)
    ask(cluster, "PURGE TRASH")
    assert within(20, lambda: status(cluster)["salvage"] is None and not any(files(cluster, peer, "fragments/[0-9]*") for peer in range(22)))


def test_no_drain_ends_before_the_alarm_while_its_peer_has_their_pieces(start_cluster, tmp_path):
    cluster = start_cluster(peers=28, flags=PATIENT)

    def drain_and_empty():
        members = sorted(cluster.healthy(), key=lambda peer: -sum(len(file.read_bytes().strip(b"\0")) for file in files(cluster, peer, "log/*")))[:6]
        is_drained = lambda peer: not any(eventually(lambda: cluster.request(f"/v1/peers/p{peer}/drain", ""), "a reply").values())
        within(40, lambda: all([*map(is_drained, members)]))
        drained = list(filter(is_drained, members))
        cluster.kill(*drained)
        cluster.restart(*drained, empty=True)

    lose_commits(cluster, tmp_path, meanwhile=drain_and_empty)
    assert within(40, lambda: given_up(cluster) == [("t", 1)])


@pytest.mark.parametrize("seconds", [3, 0])
def test_rows_whose_commit_no_voter_remembers_go_to_the_trash(start_cluster, tmp_path, seconds):
    cluster = start_cluster(peers=22, flags=PATIENT)
    forget = lambda: [shutil.rmtree(Path(cluster.peers[peer]["dir"], "catalog")) for peer in cluster.dead]
    lose_commits(cluster, tmp_path, meanwhile=forget, notes_get=seconds)
    assert within(20, lambda: given_up(cluster) == [("t", 1)])


def test_they_are_kept_while_the_late_voters_stay_away_for_longer_than_the_trash_lasts(start_cluster, tmp_path):
    cluster = start_cluster(peers=22, flags=[*PATIENT, "--stripe-rows", 10, "--trash-seconds", 5])
    lose_commits(cluster, tmp_path, 0, [10, 10, 3], lambda: time.sleep(30))
    assert within(40, lambda: given_up(cluster) == [("t", 23)])
