"""The given-up rows have only appends that were committed. What nobody can tell is kept apart, and no acknowledged row is lost."""
import time

import pytest

from cluster import CSV, eventually, refused
from recovery.lost_end import (
    PATIENT,
    LostEnd,
    ask,
    await_sealed,
    by_every_route,
    files,
    given_up,
    keepers_of_receipts,
    lose_receipts,
    status,
    uncertain,
)
from recovery.test_retry_across_a_new_column import leave_unanswered


def begin(start_cluster, *flags, peers=14):
    cluster = start_cluster(peers=peers, flags=[*PATIENT, *flags])
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n0,0\n")
    return cluster, LostEnd(cluster)


def census(cluster, table):
    return by_every_route(cluster, f"SELECT a, count(*) FROM {table} GROUP BY a ORDER BY a")


def restore_uncertain(cluster):
    (entry,) = uncertain(cluster)
    ask(cluster, f"UNDROP TABLE t ID {entry['id']} AS apart")
    return census(cluster, "apart")


@pytest.mark.parametrize("blackout", [False, True], ids=["voters_restart", "all_restart"])
def test_an_append_that_was_never_committed_is_kept_apart(start_cluster, blackout):
    cluster, end = begin(start_cluster)
    leave_unanswered(cluster, end, "/v1/tables/t/rows", "a,b\n1,1\n", CSV)
    cluster.deliver("t", "a,b\n2,2\n2,2\n")
    end.recover(blackout)
    assert given_up(cluster) == [("t", 2)]
    assert "uncertain" in cluster.command("status")
    ask(cluster, "UNDROP TABLE t AS lost")
    assert census(cluster, "lost") == [[2, 2]]

    (entry,) = uncertain(cluster)
    for sql in "UNDROP TABLE t AS apart", "PURGE TABLE t":
        assert f"TABLE t ID {entry['id']}" in refused(ask, cluster, sql).error["message"]
    assert restore_uncertain(cluster) == [[1, 1]]
    assert census(cluster, "t") == [[0, 1]]


def test_an_acknowledged_append_whose_receipts_are_all_lost_is_kept_apart_until_it_is_purged(start_cluster):
    cluster, end = begin(start_cluster, "--trash-seconds", 2)
    cluster.deliver("t", "a,b\n1,1\n")
    end.stop(blackout=True)
    lose_receipts(cluster, range(14))
    end.resume()
    ask(cluster, "RESUME EXPIRY")
    eventually(lambda: status(cluster)["salvage"] is None, "the search to end")
    time.sleep(6)
    assert (given_up(cluster), [entry["rows"] for entry in uncertain(cluster)]) == ([], [1])
    ask(cluster, "PURGE TRASH")
    assert status(cluster)["trash"] == []


@pytest.mark.parametrize("keeper_heard_from", ["the_writer", "the_feed"])
def test_one_receipt_is_enough(start_cluster, keeper_heard_from):
    cluster, end = begin(start_cluster)
    cluster.deliver("t", "a,b\n1,1\n")
    time.sleep(2 * (keeper_heard_from == "the_feed"))
    end.stop(blackout=True)
    asked = keepers_of_receipts(cluster)
    keeper = asked[0] if keeper_heard_from == "the_writer" else min(range(14), key=lambda peer: peer in asked)
    lose_receipts(cluster, set(range(14)) - {keeper})
    for note in files(cluster, keeper, "receipts/*") * (keeper_heard_from == "the_writer"):
        note.unlink()
    end.resume()
    assert (given_up(cluster), uncertain(cluster)) == ([("t", 1)], [])


def test_an_acknowledged_append_needs_neither_its_writer_nor_the_feed(start_cluster):
    cluster, end = begin(start_cluster, peers=15)
    writer = end.others[0]
    cluster.deliver("t", "a,b\n1,1\n", peer=writer)
    end.stop(blackout=True)
    for note in cluster.directory.glob("*/receipts/*"):
        note.unlink()
    end.stopped.remove(writer)
    end.resume()
    assert (given_up(cluster), uncertain(cluster), status(cluster)["salvage"]["unreadable_rows"]) == ([("t", 1)], [], 0)


def test_pieces_without_a_receipt_wait_for_no_silent_peer(start_cluster):
    cluster, end = begin(start_cluster, peers=15)
    writer = end.others[0]
    cluster.deliver("t", "a,b\n1,1\n", peer=writer)
    end.stop(blackout=True)
    lose_receipts(cluster, range(15))
    end.stopped.remove(writer)
    end.resume()
    assert (given_up(cluster), [entry["rows"] for entry in uncertain(cluster)]) == ([], [1])


def test_pieces_from_before_there_were_receipts_are_given_up_rows(start_cluster):
    """The disks are as a release without receipts leaves them."""
    cluster, end = begin(start_cluster)
    cluster.deliver("t", "a,b\n1,1\n")
    end.stop(blackout=True)
    lose_receipts(cluster, range(14), ["receipted"])
    end.resume()
    assert (given_up(cluster), uncertain(cluster)) == ([("t", 1)], [])


def test_one_of_those_that_looks_like_a_retry_is_kept_apart(start_cluster):
    cluster, end = begin(start_cluster)
    leave_unanswered(cluster, end, "/v1/tables/t/rows?producer=p&sequence=1", "a,b\n1,1\n", CSV)
    eventually(lambda: cluster.append("t", "a,b\n1,1\n", producer="p", sequence=1), "a reply")
    end.stop(blackout=True)
    lose_receipts(cluster, range(14), ["receipted"])
    end.resume()
    assert given_up(cluster) == [("t", 1)]
    # A writer may make several attempts, and each could have been an append of its own.
    assert [a for a, _ in restore_uncertain(cluster)] == [1]


@pytest.mark.parametrize("is_tidied", [False, True], ids=["pieces_left", "only_fragments_left"])
def test_uncertain_rows_stay_apart_when_a_second_recovery_gives_up_the_first_search(start_cluster, is_tidied):
    cluster, end = begin(start_cluster)
    ask(cluster, "ALTER TABLE t ADD COLUMN IF NOT EXISTS c INT")
    eventually(lambda: cluster.ask("SELECT count(c) FROM t", peer=end.others[0]), "the writer to catch up")
    # The new column has sealed all earlier pieces. This one keeps the logs, which members would rightly delete with the unanswered piece.
    cluster.deliver("t", "a,b\n2,2\n")
    leave_unanswered(cluster, end, "/v1/tables/t/rows", "a,b\n1,1\n", CSV)
    end.stop(blackout=True)
    # Without the definitions the first search takes nothing, until the second lost end has begun.
    notes = {note: note.read_bytes() for peer in range(14) for note in files(cluster, peer, "definitions/*")}
    for note in notes:
        note.unlink()
    end.resume()
    cluster.await_whole()
    eventually(lambda: cluster.status()["catalog"]["robust"], "all the voters")
    second = LostEnd(cluster)
    assert status(cluster)["trash"] == []
    for note, content in notes.items():
        note.write_bytes(content)
    eventually(lambda: uncertain(cluster), "the first search")
    await_sealed(cluster)
    second.stop(blackout=True)
    for file in [*cluster.directory.glob("*/log/*"), *cluster.directory.glob("*/spent/*")] * is_tidied:
        file.unlink()
    second.resume()
    assert given_up(cluster) == [("t", 1)]
    assert restore_uncertain(cluster) == [[1, 1]]
