"""The given-up rows have only appends that were committed. What nobody can tell is kept apart, and no acknowledged row is lost."""
import shutil
import time
from pathlib import Path

import pytest

from cluster import CSV, eventually, refused
from recovery.lost_end import (
    PATIENT,
    LostEnd,
    ask,
    await_sealed,
    await_search,
    by_every_route,
    cells_now,
    files,
    given_up,
    recover_without_logs,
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


def deliver_with_own_receipt(cluster, writer):
    """On a crowded machine the answer may rest on a member's copy, which these tests take away."""
    noted = lambda: sum(file.stat().st_size for file in files(cluster, writer, "receipts/*"))
    before = noted()
    cluster.deliver("t", "a,b\n1,1\n", peer=writer)
    eventually(lambda: noted() > before, "the writer's receipt")


def lose_receipts(cluster, peers, directories=("receipts",)):
    for peer in peers:
        for directory in directories:
            shutil.rmtree(Path(cluster.peers[peer]["dir"], directory), ignore_errors=True)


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


def test_an_acknowledged_append_whose_receipts_the_power_took_is_kept_apart_until_it_is_purged(start_cluster):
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


@pytest.mark.parametrize("keeper", ["the_writer", "one_member"])
def test_one_receipt_is_enough(start_cluster, keeper):
    cluster, end = begin(start_cluster)
    writer, member = end.others[0], end.voters[-1]
    deliver_with_own_receipt(cluster, writer)
    time.sleep(2 * (keeper == "one_member"))
    end.stop(blackout=True)
    lose_receipts(cluster, set(range(14)) - {writer if keeper == "the_writer" else member})
    end.resume()
    assert (given_up(cluster), uncertain(cluster)) == ([("t", 1)], [])


@pytest.mark.parametrize("writer_is", ["late", "emptied", "gone"])
def test_an_append_waits_for_the_peer_that_may_have_its_only_receipt(start_cluster, writer_is):
    cluster, end = begin(start_cluster, peers=15)
    writer = end.others[0]
    deliver_with_own_receipt(cluster, writer)
    end.stop(blackout=True)
    lose_receipts(cluster, set(range(15)) - {writer})
    end.stopped.remove(writer)
    end.resume()
    ask(cluster, "PURGE TRASH")
    assert (status(cluster)["trash"], status(cluster)["salvage"]["unreadable_rows"]) == ([], 1)

    if writer_is == "gone":
        eventually(lambda: cluster.request(f"/v1/peers/p{writer}/drain", ""), "the order")
    else:
        cluster.restart(writer, empty=writer_is == "emptied")
    await_search(cluster)
    found = given_up(cluster), [entry["rows"] for entry in uncertain(cluster)]
    assert found == (([("t", 1)], []) if writer_is == "late" else ([], [1]))


def test_the_only_receipt_may_be_in_another_cell(start_cluster):
    """The writer changes its cell in the lost end, is put back by the recovery, and starts late."""
    cluster = start_cluster(peers=30, flags=[*PATIENT, "--cell-size", 15])
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    end = LostEnd(cluster)
    other, writer = (next(peer for peer in cell if peer in end.others) for cell in cells_now(cluster))
    for peer in writer, other:
        cluster.command("remove", f"p{peer}")
        cluster.kill(peer)
    for peer in writer, other:
        cluster.restart(peer, empty=True)
    assert writer in cells_now(cluster)[0]
    deliver_with_own_receipt(cluster, writer)
    end.stop(blackout=True)
    lose_receipts(cluster, set(range(30)) - {writer})
    for file, content in end.logs.items():
        file.write_bytes(content)
    recover_without_logs(cluster, end.stopped[4:], [peer for peer in end.stopped if peer != writer])
    eventually(lambda: (now := cluster.status())["trash"] or now["salvage"] and now["salvage"]["unreadable_rows"], "the search")
    assert status(cluster)["trash"] == []
    cluster.restart(writer)
    await_search(cluster)
    assert (given_up(cluster), uncertain(cluster)) == ([("t", 1)], [])


def test_a_member_writes_the_receipt_of_a_writer_that_cannot(start_cluster):
    cluster, end = begin(start_cluster)
    (writer,) = end.others
    cluster.kill(writer)
    lose_receipts(cluster, [writer])
    (obstacle := Path(cluster.peers[writer]["dir"], "receipts")).touch()
    cluster.restart(writer)
    cluster.deliver("t", "a,b\n1,1\n", peer=writer)
    end.stop(blackout=True)
    obstacle.unlink()
    end.resume()
    assert (given_up(cluster), uncertain(cluster)) == ([("t", 1)], [])


def test_pieces_from_before_there_were_receipts_are_given_up_rows(start_cluster):
    """The disks are as a release without receipts leaves them."""
    cluster, end = begin(start_cluster)
    cluster.deliver("t", "a,b\n1,1\n")
    end.stop(blackout=True)
    lose_receipts(cluster, range(14), ["receipts", "receipted"])
    end.resume()
    assert (given_up(cluster), uncertain(cluster)) == ([("t", 1)], [])


def test_one_of_those_that_looks_like_a_retry_is_kept_apart(start_cluster):
    cluster, end = begin(start_cluster)
    leave_unanswered(cluster, end, "/v1/tables/t/rows?producer=p&sequence=1", "a,b\n1,1\n", CSV)
    eventually(lambda: cluster.append("t", "a,b\n1,1\n", producer="p", sequence=1), "a reply")
    end.stop(blackout=True)
    lose_receipts(cluster, range(14), ["receipts", "receipted"])
    end.resume()
    assert given_up(cluster) == [("t", 1)]
    # A writer may make several attempts, and each could have been an append of its own.
    assert [a for a, _ in restore_uncertain(cluster)] == [1]


@pytest.mark.parametrize("is_tidied", [False, True], ids=["pieces_left", "only_fragments_left"])
def test_uncertain_rows_stay_apart_when_a_second_recovery_gives_up_the_first_search(start_cluster, is_tidied):
    cluster, end = begin(start_cluster)
    ask(cluster, "ALTER TABLE t ADD COLUMN IF NOT EXISTS c INT")
    eventually(lambda: cluster.ask("SELECT count(c) FROM t", peer=end.others[0]), "the writer to catch up")
    leave_unanswered(cluster, end, "/v1/tables/t/rows", "a,b\n1,1\n", CSV)
    cluster.deliver("t", "a,b\n2,2\n")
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
    lose_receipts(cluster, range(14), ["log", "spent"] * is_tidied)
    second.resume()
    assert given_up(cluster) == [("t", 1)]
    assert restore_uncertain(cluster) == [[1, 1]]
