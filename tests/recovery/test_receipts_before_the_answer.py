"""Whatever a client has heard is committed reaches the trash, though every voter forgets it and the power takes all that was not synced."""
import shutil
import time

import pytest

from cluster import eventually
from installation import within
from recovery.lost_end import (
    LostEnd,
    ask,
    by_every_route,
    files,
    forget,
    given_up,
    keepers_of_receipts,
    lose_receipts,
    start_patient,
    status,
    uncertain,
    voters_now,
)


def assert_comes_back(cluster, table, rows):
    assert within(40, lambda: given_up(cluster) == [(table, len(rows))])
    assert status(cluster)["catalog"]["lost_snapshot"] and not uncertain(cluster)
    ask(cluster, f"UNDROP TABLE {table} AS lost")
    assert by_every_route(cluster, "SELECT b, sum(v) FROM lost GROUP BY b ORDER BY b") == rows


@pytest.mark.parametrize(("sql", "table"), [
    ("INSERT INTO t (b, v) SELECT 1, 7", "t"),
    ("CREATE TABLE made AS SELECT 1 AS b, 7 AS v", "made"),
])
def test_the_rows_of_a_statement(start_cluster, tmp_path, sql, table):
    cluster = start_patient(start_cluster)
    forget(cluster, tmp_path, lambda: cluster.ask(sql))
    cluster.restart(*cluster.dead)
    assert_comes_back(cluster, table, [[1, 7]])


def test_the_first_append_of_a_table_that_is_forgotten_with_it(start_cluster, tmp_path):
    cluster = start_patient(start_cluster)
    forget(cluster, tmp_path, lambda: (ask(cluster, "CREATE TABLE young (b INT, v INT)"), cluster.deliver("young", "b,v\n1,7\n")))
    cluster.restart(*cluster.dead)
    assert_comes_back(cluster, "young", [[1, 7]])


def test_an_append_that_only_its_retry_has_receipts_of(start_cluster, tmp_path):
    cluster = start_patient(start_cluster)

    def append_twice():
        first = eventually(lambda: cluster.append("t", "b,v\n1,7\n", producer="p", sequence=1), "the first reply")
        with cluster.while_frozen(*(everyone := cluster.healthy())):
            lose_receipts(cluster, everyone)
            assert not keepers_of_receipts(cluster)
        assert eventually(lambda: cluster.append("t", "b,v\n1,7\n", producer="p", sequence=1), "the second reply") == first

    forget(cluster, tmp_path, append_twice)
    assert len(keepers_of_receipts(cluster)) >= 5
    cluster.restart(*cluster.dead)
    assert_comes_back(cluster, "t", [[1, 7]])


def test_four_of_the_five_receipts_may_be_lost(start_cluster, tmp_path):
    cluster = start_patient(start_cluster)
    forget(cluster, tmp_path, lambda: cluster.deliver("t", "b,v\n1,7\n"))
    keepers = keepers_of_receipts(cluster)
    assert len(keepers) >= 5
    lose_receipts(cluster, keepers[1:])
    cluster.restart(*cluster.dead)
    assert_comes_back(cluster, "t", [[1, 7]])


def test_nine_members_keep_their_pieces_while_the_five_with_receipts_are_off(start_cluster, tmp_path):
    """None of the five is a voter, so the voters vouch."""
    cluster = start_patient(start_cluster, peers=40)
    voters = voters_now(cluster)
    forget(cluster, tmp_path, lambda: cluster.deliver("t", "b,v\n1,7\n"))
    members = [peer for peer in range(40) if files(cluster, peer, "log/*")]
    keepers = keepers_of_receipts(cluster)
    lose_receipts(cluster, set(keepers) & set(voters))
    late = sorted(set(members) - set(voters), key=lambda peer: peer not in keepers)[:max(5, len(keepers))]
    assert len(late) >= 5 and set(late) & set(keepers)
    cluster.restart(*cluster.dead - set(late), wait=False)
    within(40, lambda: cluster.ask("CREATE TABLE IF NOT EXISTS u (a INT, b INT)", timeout_ms=3000))
    time.sleep(25)
    cluster.restart(*late)
    assert_comes_back(cluster, "t", [[1, 7]])


def test_pieces_wait_for_the_last_receipt_when_four_of_the_five_disks_are_emptied(start_cluster, tmp_path):
    """The fifth is off, and no voter, so the voters vouch."""
    cluster = start_patient(start_cluster, peers=28)
    voters = voters_now(cluster)
    forget(cluster, tmp_path, lambda: cluster.deliver("t", "b,v\n1,7\n"))
    keepers = sorted(keepers_of_receipts(cluster), key=lambda peer: peer in voters)
    late, emptied = keepers[0], keepers[1:5]
    assert late not in voters and len(emptied) == 4
    lose_receipts(cluster, keepers[5:])
    cluster.restart(*emptied, empty=True, wait=False)
    cluster.restart(*cluster.dead - {late}, wait=False)
    within(40, lambda: cluster.ask("CREATE TABLE IF NOT EXISTS u (a INT, b INT)", timeout_ms=3000))
    time.sleep(25)
    cluster.restart(late)
    assert_comes_back(cluster, "t", [[1, 7]])


def test_pieces_wait_for_a_receipt_that_cannot_be_read(start_cluster, tmp_path):
    cluster, books = start_patient(start_cluster, peers=14), {}

    def append_and_copy_a_book():
        cluster.deliver("t", "b,v\n1,7\n")
        books.update(eventually(lambda: {it: content for it in files(cluster, 13, "receipts/0*") if (content := it.read_bytes())}, "a receipt"))

    forget(cluster, tmp_path, append_and_copy_a_book)
    lose_receipts(cluster, range(14))
    for book in books:
        book.parent.mkdir(exist_ok=True)
        book.symlink_to(book.name)  # which cannot be opened
    segments = files(cluster, 0, "log/*")
    cluster.restart(*cluster.dead)
    ask(cluster, "CREATE TABLE IF NOT EXISTS u (a INT, b INT)")
    assert not within(20, lambda: not any(segment.exists() for segment in segments)), "the pieces have been deleted"
    for book, content in books.items():
        book.with_name("draft").write_bytes(content)
        book.with_name("draft").replace(book)
    assert_comes_back(cluster, "t", [[1, 7]])


def test_an_append_is_not_uncertain_though_its_writers_disk_is_emptied(start_cluster):
    cluster = start_patient(start_cluster, peers=15)
    end = LostEnd(cluster)
    writer = end.others[0]
    eventually(lambda: cluster.append("t", "b,v\n1,7\n", producer="p", sequence=1, peer=writer), "the append")
    end.stop(blackout=True)
    shutil.rmtree(home := cluster.directory / f"p{writer}")
    (home / "catalog").mkdir(parents=True)
    end.resume()
    assert given_up(cluster) == [("t", 1)]
