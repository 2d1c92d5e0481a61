"""After the alarm for lost commits, each acknowledged append is in its table or among the given-up rows, once. Purged rows are in neither."""
import contextlib
import http.client
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import Refused, eventually
from recovery.lost_end import PATIENT, ask, await_sealed, await_search, by_every_route, files, given_up, status, voters_now
from recovery.test_commits_that_five_voters_forgot import alarm, black_out, lose_commits
from test_late_voter_after_a_restore import with_lasting_voters


def await_finds(cluster):
    eventually(lambda: alarm(cluster), "the alarm")
    await_search(cluster)
    time.sleep(8)
    cluster.await_whole()


def restore_all(cluster):
    tables = [f"g{number}" for number, _ in enumerate(given_up(cluster))]
    for table in tables:
        ask(cluster, f"UNDROP TABLE t AS {table}")
    return tables


def forget_on_all(cluster, shelf, work):
    """Leaves all peers off, each with its `catalog/` from before `work`."""
    everyone, catalog = cluster.healthy(), lambda peer: Path(cluster.peers[peer]["dir"], "catalog")
    eventually(lambda: cluster.status()["catalog"]["robust"], "all voters")
    time.sleep(1)
    with cluster.while_frozen(*everyone):
        for peer in everyone:
            shutil.copytree(catalog(peer), shelf / str(peer))
    work()
    time.sleep(2.5)
    cluster.kill(*everyone)
    for peer in everyone:
        shutil.rmtree(catalog(peer))
        shutil.copytree(shelf / str(peer), catalog(peer))


@pytest.mark.parametrize("notes_get, appends", [(None, 150), (3, 60)], ids=["a_long_lost_end", "an_early_alarm"])
def test_the_restored_tables_have_each_forgotten_row_once(start_cluster, tmp_path, notes_get, appends):
    # So many appends can outlast the voters' grace, and the successors of the four that are off would remember them.
    cluster = with_lasting_voters(start_cluster(peers=22, flags=[*PATIENT, "--stripe-rows", 25]))
    lose_commits(cluster, tmp_path, 0, [10] * appends, notes_get=notes_get)
    await_finds(cluster)
    assert sum(rows for _, rows in given_up(cluster)) == 10 * appends
    answers = [by_every_route(cluster, f"SELECT count(*), sum(a) FROM {table}")[0] for table in restore_all(cluster)]
    assert [*map(sum, zip(*answers))] == [10 * appends, 20 * appends]


def test_an_append_that_the_alarm_cuts_short_is_in_one_table(start_cluster, tmp_path):
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE TABLE t (b INT, v INT)")
    cluster.deliver("t", "b,v\n0,0\n")
    forget_on_all(cluster, tmp_path, lambda: [cluster.deliver("t", "b,v\n1,1\n") for _ in range(30)])
    cluster.restart(*cluster.dead, wait=False)
    acknowledged, end = set(), time.monotonic() + 10

    def write(peer):
        b = 100_000 * (peer + 1)
        while time.monotonic() < end:
            b += 1
            try:
                cluster.append("t", f"b,v\n{b},1\n", producer=f"w{b}", sequence=1, peer=peer)
                acknowledged.add(b)
            except (Refused, ConnectionError):
                time.sleep(0.05)

    list(ThreadPoolExecutor().map(write, range(4)))
    await_finds(cluster)
    count = lambda table: ask(cluster, f"SELECT b, count(*) FROM {table} GROUP BY b")["rows"]
    kept, lost = dict(count("t")), [row for table in restore_all(cluster) for row in count(table)]
    assert all(kept.get(b) == 1 for b in acknowledged)
    assert sum(rows for b, rows in lost if b == 1) == 30
    assert not acknowledged & dict(lost).keys()


@pytest.mark.parametrize("stripe_rows, members_noted", [(10, True), (1000, True), (10, False)])
def test_purged_rows_stay_purged(start_cluster, tmp_path, stripe_rows, members_noted):
    """Without the members' notes, it is as if an earlier release had deleted the stripes."""
    cluster = start_cluster(peers=22, flags=[*PATIENT, "--stripe-rows", stripe_rows])
    ask(cluster, "CREATE TABLE secret (a INT, b VARCHAR)")
    ask(cluster, "CREATE TABLE old (ts TIMESTAMP, a INT, b INT)")
    ask(cluster, "CREATE TABLE other (a INT, b INT)")
    cluster.deliver("other", "a,b\n1,1\n")
    for _ in range(3):
        cluster.deliver("secret", "a,b\n" + "9,secret\n" * 10)
        cluster.deliver("old", "ts,a,b\n" + "2020-01-01 00:00:00,9,9\n" * 10)
    time.sleep(2)
    ask(cluster, "DROP TABLE secret PURGE")
    ask(cluster, "ALTER TABLE old SET (retention = '1 day')")
    eventually(lambda: status(cluster)["trash"], "expiry", every=1)
    ask(cluster, "PURGE EXPIRED FROM old")
    eventually(lambda: not status(cluster)["trash"], "the purge", every=1)
    time.sleep(3)
    for note in () if members_noted else cluster.directory.glob("*/spent/deleted-*"):
        note.unlink()
    lose_commits(cluster, tmp_path, notes_get=2)
    await_finds(cluster)
    assert given_up(cluster) == [("t", 1)]


def test_so_do_those_whose_files_the_blackout_saved_long_after_their_receipts_went(start_cluster, tmp_path):
    cluster = start_cluster(peers=22, flags=[*PATIENT, "--stripe-rows", 10])
    ask(cluster, "CREATE TABLE secret (a INT, b VARCHAR)")
    cluster.deliver("secret", "a,b\n" + "9,secret\n" * 10)
    await_sealed(cluster)
    fragments = {file: file.read_bytes() for file in cluster.directory.glob("*/fragments/[0-9]*")}
    assert len(fragments) == 14
    ask(cluster, "DROP TABLE secret PURGE")
    eventually(lambda: not any(file.exists() for file in fragments), "the files to go")
    # No peer lets go of a list or a receipt while its log has the piece.
    eventually(lambda: not any(cluster.directory.glob("*/log/*")), "the pieces to go")
    for note in [*cluster.directory.glob("*/spent/*"), *cluster.directory.glob("*/receipts/*")]:
        note.unlink()
    black_out(cluster)
    cluster.await_whole()
    for file, content in fragments.items():
        file.write_bytes(content)
    lose_commits(cluster, tmp_path, notes_get=2)
    await_finds(cluster)
    assert [(entry["table"], entry["rows"]) for entry in status(cluster)["trash"]] == [("t", 1)]


@pytest.mark.parametrize("is_restored", [False, True], ids=["purged_at_once", "restored_and_purged_later"])
def test_a_purged_tail_does_not_return_at_the_next_alarm(start_cluster, tmp_path, is_restored):
    cluster = start_cluster(flags=[*PATIENT, "--stripe-rows", 45])
    ask(cluster, "CREATE TABLE t (b INT, v INT)")
    send = lambda batches: [cluster.deliver("t", "b,v\n" + f"{b},1\n" * 10) for b in batches]
    census = lambda table: ask(cluster, f"SELECT b, count(*) FROM {table} GROUP BY 1 ORDER BY 1")["rows"]

    def lose(batches, shelf):
        forget_on_all(cluster, tmp_path / shelf, lambda: send(batches))
        cluster.restart(*cluster.dead)
        await_finds(cluster)

    send([1, 2])
    lose(range(10, 20), "first")
    restored = restore_all(cluster) if is_restored else []
    ask(cluster, "RESUME EXPIRY")
    ask(cluster, "PURGE TRASH")
    for table in restored:
        ask(cluster, f"DROP TABLE {table} PURGE")
    assert not status(cluster)["salvage"]
    time.sleep(3)
    lose([100], "second")
    assert [row for table in restore_all(cluster) for row in census(table)] == [[100, 10]]
    assert census("t") == [[1, 10], [2, 10]]


def test_a_second_loss_is_searched_though_the_alarm_is_ended_at_once(start_cluster, tmp_path):
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE TABLE t (b INT, v INT)")
    cluster.deliver("t", "b,v\n0,0\n")
    forget_on_all(cluster, tmp_path / "first", lambda: [cluster.deliver("t", "b,v\n1,1\n") for _ in range(10)])
    cluster.restart(*cluster.dead)
    await_finds(cluster)
    forget_on_all(cluster, tmp_path / "second", lambda: [cluster.deliver("t", "b,v\n2,1\n") for _ in range(20)])
    cluster.restart(*cluster.dead)
    eventually(lambda: alarm(cluster), "the alarm")
    ask(cluster, "RESUME EXPIRY")
    eventually(lambda: sum(rows for _, rows in given_up(cluster)) == 30, "the rows of both losses")


@pytest.mark.parametrize("is_ended", [True, False], ids=["after_the_alarm", "during_it"])
def test_a_later_blackout_adds_no_given_up_rows(start_cluster, tmp_path, is_ended):
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE TABLE t (b INT, v INT)")
    cluster.deliver("t", "b,v\n0,0\n")
    forget_on_all(cluster, tmp_path, lambda: [cluster.deliver("t", "b,v\n1,1\n") for _ in range(10)])
    cluster.restart(*cluster.dead)
    await_finds(cluster)
    assert given_up(cluster) == [("t", 10)]
    if is_ended:
        ask(cluster, "RESUME EXPIRY")
        eventually(lambda: not alarm(cluster), "the alarm to end")

    def write(peer):
        with contextlib.suppress(Refused, OSError, http.client.HTTPException):
            while True:
                cluster.append("t", "b,v\n2,1\n", peer=peer)

    for _ in range(2):
        with ThreadPoolExecutor(12) as pool:
            writers = pool.map(write, range(12))
            time.sleep(1.5)
            # The appends that wait for this member are whole on the others, and not committed.
            cluster.freeze(13)
            time.sleep(0.1)
            cluster.kill(*range(14))
            list(writers)
        cluster.restart(*cluster.dead)
        time.sleep(6)
    assert given_up(cluster) == [("t", 10)]


def test_a_forgotten_stripe_outlasts_appends_while_all_its_holders_are_off(start_cluster, tmp_path):
    cluster, holders = start_cluster(peers=42, flags=[*PATIENT, "--stripe-rows", 10]), set()
    ask(cluster, "CREATE TABLE t (b INT, v INT)")
    sent = []

    def append_until_few_voters_hold_the_last():
        while not holders or len(holders & set(voters_now(cluster))) > 4:
            sent.append(cluster.deliver("t", "b,v\n" + "1,1\n" * 10))
            await_sealed(cluster)
            held = [(file.stat().st_mtime, file.name, peer) for peer in range(42) for file in files(cluster, peer, "fragments/[0-9]*")]
            holders.clear()
            holders.update(peer for _, name, peer in held if name == max(held)[1])
            if len(sent) > 40:
                pytest.skip("each group has five voters")

    forget_on_all(cluster, tmp_path, append_until_few_voters_hold_the_last)
    cluster.restart(*cluster.dead - holders)
    for _ in range(3):
        cluster.deliver("t", "b,v\n" + "2,2\n" * 10)
    cluster.restart(*holders)
    await_finds(cluster)
    if by_every_route(cluster, "SELECT count(*), sum(b) FROM t") != [[30, 60]]:
        pytest.fail("the live table is wrong")
    assert sum(rows for _, rows in given_up(cluster)) == 10 * len(sent)


def test_an_append_whose_peer_is_paused_during_the_search_is_in_one_table(start_cluster, tmp_path):
    cluster, acknowledged, is_over = start_cluster(peers=28, flags=PATIENT), set(), threading.Event()

    def write(peer, b):
        while not is_over.is_set():
            b += 1
            with contextlib.suppress(Refused, OSError):
                cluster.append("t", f"a,b\n{b},later\n", producer=f"w{b}", sequence=1, peer=peer)
                acknowledged.add(b)

    def pause_a_busy_peer():
        peer = min(set(cluster.healthy()) - set(voters_now(cluster)))
        for number in range(1, 17):
            threading.Thread(target=write, args=(peer, 100_000 * number), daemon=True).start()
        try:
            eventually(lambda: len(acknowledged) > 100, "some appends")
            cluster.freeze(peer)
        finally:
            is_over.set()
        cluster.restart(*cluster.dead)
        eventually(lambda: given_up(cluster), "the search")
        cluster.thaw(peer)

    lose_commits(cluster, tmp_path, meanwhile=pause_a_busy_peer)
    await_finds(cluster)
    assert not acknowledged & {a for table in restore_all(cluster) for a, _ in ask(cluster, f"SELECT a, count(*) FROM {table} GROUP BY a")["rows"]}


def test_a_stripe_that_was_sealed_with_forgotten_appends_is_repaired(start_cluster, tmp_path):
    cluster = start_cluster(peers=18, flags=[*PATIENT, "--stripe-rows", 45])
    ask(cluster, "CREATE TABLE t (b INT, v INT)")
    append = lambda times: [cluster.deliver("t", "b,v\n" + f"{b},1\n" * 10) for b in range(times)]
    append(1)
    forget_on_all(cluster, tmp_path, lambda: append(62))
    cluster.restart(*cluster.dead)
    await_finds(cluster)
    restored = restore_all(cluster)
    for emptied in [0, 5, 10, 15], [1, 6, 11, 16]:
        cluster.kill(*emptied)
        cluster.restart(*emptied, empty=True)
        time.sleep(3)
        cluster.await_whole()
    total = lambda table: ask(cluster, f"SELECT sum(v) FROM {table}")["rows"][0][0]
    assert (total("t"), sum(map(total, restored))) == (10, 620)
