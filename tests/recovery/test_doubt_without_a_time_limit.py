"""What may have been acknowledged stays until the voters vouch, however long that takes. What never was does not stay for ever."""
import contextlib
import http.client
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Refused, eventually
from installation import within
from known_issues import BugShown, open_bug, shows_the_bug
from recovery.lost_end import ask, await_sealed, files, forget, lose_receipts, start_patient, status, voters_now

BRIEF_TRASH = ["--trash-seconds", 3]


def rows_in_trash(cluster):
    return sum(entry["rows"] for entry in status(cluster)["trash"])


def alarm(cluster):
    return status(cluster)["catalog"]["lost_snapshot"]


def test_pieces_outlast_the_absence_of_the_only_voters_that_remember_them(start_cluster, tmp_path):
    cluster = start_patient(start_cluster, *BRIEF_TRASH, peers=22)
    mindful = voters_now(cluster)[:4]

    def append():
        cluster.deliver("t", "b,v\n" + "1,1\n" * 3)
        ask(cluster, "CREATE VIEW so_that_the_voters_note_the_commit AS SELECT 1 AS one")
        time.sleep(1)

    forget(cluster, tmp_path, append, mindful)
    lose_receipts(cluster, cluster.dead)
    cluster.restart(*cluster.dead - set(mindful), wait=False)
    within(40, lambda: cluster.ask("CREATE TABLE IF NOT EXISTS u (a INT, b INT)", timeout_ms=3000))
    time.sleep(20)
    assert not alarm(cluster)
    drain = f"/v1/peers/p{with_pieces(cluster)[0]}/drain"
    eventually(lambda: cluster.request(drain, ""), "the order")
    assert not within(5, lambda: not any(cluster.request(drain, "").values()))
    cluster.restart(*mindful)
    assert within(40, lambda: rows_in_trash(cluster) == 3)


def test_a_sealed_stripe_raises_the_alarm_though_nothing_else_remembers_it(start_cluster, tmp_path):
    cluster = start_patient(start_cluster, "--stripe-rows", 10)
    forget(cluster, tmp_path, lambda: (cluster.deliver("t", "b,v\n" + "1,1\n" * 10), await_sealed(cluster)))
    lose_receipts(cluster, cluster.dead)
    cluster.restart(*cluster.dead)
    assert within(40, lambda: alarm(cluster) and rows_in_trash(cluster) == 10)


def test_an_append_of_which_nothing_but_its_pieces_is_left_goes_to_the_trash(start_cluster, tmp_path):
    cluster = start_patient(start_cluster)
    forget(cluster, tmp_path, lambda: cluster.deliver("t", "b,v\n1,1\n"))
    cluster.restart(*cluster.dead)
    assert within(15, lambda: rows_in_trash(cluster) == 1)


def cut_appends_short(cluster, holders=8):
    """Leaves all peers off. All that run have pieces of appends that waited for the frozen, and were never committed."""

    def write(peer):
        with contextlib.suppress(Refused, OSError, http.client.HTTPException):
            cluster.append("t", "ts,b,v\n2020-01-01 00:00:00,1,1\n", peer=peer)

    everyone = cluster.healthy()
    frozen = sorted(set(everyone) - set(voters_now(cluster)))
    assert len(everyone) - len(frozen) == 13
    cluster.freeze(*frozen)
    with ThreadPoolExecutor() as pool:
        pool.submit(write, voters_now(cluster)[0])
        # A log's file is there before its first piece.
        written = lambda: [file for file in cluster.directory.glob("*/log/*") if file.stat().st_size > 100]
        eventually(lambda: len(written()) >= holders, "the pieces")
        cluster.kill(*everyone)


def with_pieces(cluster):
    return [peer for peer in cluster.healthy() if files(cluster, peer, "log/*")]


@pytest.mark.parametrize("end", ["the_voter_returns", "it_is_removed", "the_table_is_purged", "the_rows_expire"])
def test_pieces_that_never_committed_go_in_the_end(start_cluster, end):
    cluster = start_patient(start_cluster, *BRIEF_TRASH, "--expiry-seconds", 1, peers=16)
    absent = voters_now(cluster)[-1]
    cut_appends_short(cluster)
    cluster.restart(*cluster.dead - {absent}, wait=False)
    within(40, lambda: cluster.ask("CREATE TABLE IF NOT EXISTS u (a INT, b INT)", timeout_ms=3000))
    time.sleep(10)
    assert len(with_pieces(cluster)) >= 7
    if end == "the_voter_returns":
        cluster.restart(absent)
    elif end == "it_is_removed":
        eventually(lambda: not any(cluster.request(f"/v1/peers/p{absent}/drain", "").values()), "its drain")
        eventually(lambda: cluster.request(f"/v1/peers/p{absent}/remove", "") or True, "its removal")
    elif end == "the_table_is_purged":
        ask(cluster, "DROP TABLE t PURGE")
    else:
        cluster.deliver("t", "ts,b,v\n2020-01-02 00:00:00,2,2\n")
        ask(cluster, "ALTER TABLE t SET (retention = '1 day')")
        eventually(lambda: status(cluster)["trash"], "expiry", every=0.2)
        ask(cluster, "PURGE EXPIRED FROM t")
    assert within(40, lambda: not with_pieces(cluster))
    assert not alarm(cluster)


@open_bug(1765, raises=BugShown)
def test_a_drain_ends_beside_a_dead_voter(start_cluster):
    cluster = start_patient(start_cluster, peers=16)
    absent = voters_now(cluster)[-1]
    cut_appends_short(cluster, holders=11)
    cluster.restart(*cluster.dead - {absent}, wait=False)
    ask(cluster, "CREATE TABLE IF NOT EXISTS u (a INT, b INT)")
    leaver = with_pieces(cluster)[0]
    with shows_the_bug():
        assert within(30, lambda: not any(cluster.request(f"/v1/peers/p{leaver}/drain", "").values()))
