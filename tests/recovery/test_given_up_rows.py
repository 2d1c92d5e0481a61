"""The rows that `recover` gives up go into the trash, and come back exactly, into a new table."""
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from lost_end import PATIENT, LostEnd, ask, await_sealed, await_search, by_every_route, cells_now, files, given_up, status

from cluster import NO_DETOURS, TRANSIENT, Refused, eventually, refused

# An append of this size waits for its labels, so its strings are stored as numbers. Three fill a stripe.
ROWS = 1000
FLAGS = ["--stripe-rows", 3 * ROWS, *PATIENT]


def create(cluster, table):
    ask(cluster, f"CREATE TABLE IF NOT EXISTS {table} (ts TIMESTAMP, batch INT, n BIGINT, tag VARCHAR, text VARCHAR)")


def body(batch, extra=""):
    rows = (f"2026-01-01 0{n % 3}:00:00,{batch},{n},tag {batch},line {n} of {batch}{extra and ',' + extra}\n" for n in range(ROWS))
    return f"ts,batch,n,tag,text{extra and ',extra'}\n" + "".join(rows)


def send(cluster, table, *batches, extra=""):
    for batch in batches:
        cluster.deliver(table, body(batch, extra))


def check(cluster, table, batches):
    total = sum(range(ROWS))
    assert by_every_route(cluster, f"SELECT count(*), sum(n) FROM {table}") == [[ROWS * len(batches), total * len(batches)]]
    census = by_every_route(cluster, f"SELECT batch, count(*), sum(n), min(tag), max(tag), max(text) FROM {table} GROUP BY 1 ORDER BY 1")
    assert census == [[it, ROWS, total, f"tag {it}", f"tag {it}", f"line {ROWS - 1} of {it}"] for it in batches]
    assert by_every_route(cluster, f"SELECT count(*) FROM {table} WHERE tag = 'tag {batches[-1]}'") == [[ROWS]]


def forget_disowned(cluster):
    """As if each writer of a retry had died before it could tell the members."""
    for note in [note for peer in range(len(cluster.peers)) for note in files(cluster, peer, "spent/disowned-*")]:
        note.unlink()


def kill_and_await_a_search(cluster, peers):
    """One follows when peers go off. Status shows nothing of it, unless it finds rows, so its last calls are counted."""
    metrics = lambda: "".join(cluster.request("/metrics", peer=peer) for peer in cluster.healthy() if peer not in peers)
    calls = lambda: sum(map(int, re.findall(r'calls_total\{request="peer.tell_definitions"\} (\d+)', metrics())))
    before = calls()
    cluster.kill(*peers)
    eventually(lambda: cluster.status()["peers"]["up"] == len(cluster.healthy()), "the dead to be missed")
    eventually(lambda: calls() >= before + len(cluster.healthy()) - 1, "another search")
    time.sleep(5)  # for whatever it reports


def await_definition(cluster, label):
    notes = lambda: [note for peer in cluster.healthy() for note in files(cluster, peer, "definitions/[0-9]*")]
    eventually(lambda: any(label.encode() in note.read_bytes() for note in notes()), "a member to note the label")


@pytest.mark.parametrize("blackout", [False, True], ids=["voters_restart", "all_restart"])
def test_tails_stripes_pieces_tables_columns_and_labels_come_back(start_cluster, blackout):
    cluster = start_cluster(flags=FLAGS)
    create(cluster, "t")
    send(cluster, "t", 0, 1, 2, 3)
    end = LostEnd(cluster)
    # The tail of a kept stripe, a whole stripe, and an open one with a new column.
    send(cluster, "t", 4, 5, 6, 7, 8)
    ask(cluster, "ALTER TABLE t ADD COLUMN IF NOT EXISTS extra VARCHAR")
    send(cluster, "t", 9, extra="lost")
    create(cluster, "u")
    send(cluster, "u", 20)
    ask(cluster, "CREATE LOOKUP TABLE IF NOT EXISTS sites (id INT, name VARCHAR)")
    cluster.deliver("sites", "id,name\n1,north\n")
    await_sealed(cluster, but=3)
    await_definition(cluster, "sites")
    printed = end.recover(blackout)
    assert "UNDROP TABLE" in printed and "RESUME EXPIRY" in printed
    assert given_up(cluster) == [("sites", 1), ("t", 6 * ROWS), ("u", ROWS)]

    # The numbers of the lost column and labels go to others.
    ask(cluster, "ALTER TABLE t ADD COLUMN IF NOT EXISTS extra INT")
    send(cluster, "t", 10, 11, extra="7")
    before = status(cluster)["snapshot"]

    # While in the trash, they are repaired.
    cluster.await_whole()
    eventually(lambda: cluster.status()["catalog"]["robust"], "all the voters")
    cluster.kill(0, 4, 8, 12)
    cluster.restart(0, 4, 8, 12, empty=True)
    cluster.await_whole()
    eventually(lambda: cluster.status()["catalog"]["robust"], "all the voters")
    assert "AS another_name" in refused(ask, cluster, "UNDROP TABLE u").error["message"]
    for table in "t", "u", "sites":
        ask(cluster, f"UNDROP TABLE {table} AS lost_{table}")
    cluster.kill(1, 5, 9)
    check(cluster, "lost_t", [4, 5, 6, 7, 8, 9])
    check(cluster, "lost_u", [20])
    check(cluster, "t", [0, 1, 2, 3, 10, 11])
    assert by_every_route(cluster, "SELECT batch, min(extra), count(extra) FROM lost_t WHERE extra = 'lost' GROUP BY 1") == [[9, "lost", ROWS]]
    assert ask(cluster, "SELECT * FROM lost_sites")["rows"] == [[1, "north"]]
    assert ask(cluster, "SELECT count(*) FROM t", snapshot=before)["rows"] == [[6 * ROWS]]


def test_a_restored_table_takes_rollups_and_appends(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    create(cluster, "t")
    send(cluster, "t", 0)
    end = LostEnd(cluster)
    send(cluster, "t", 1, 2, 3)
    await_sealed(cluster, but=1)
    end.recover()
    ask(cluster, "UNDROP TABLE t AS lost")
    cluster.await_whole()
    ask(cluster, "DROP TABLE IF EXISTS t PURGE")
    by_tag = "SELECT tag, count(*) FROM lost GROUP BY 1"
    ask(cluster, "CREATE ROLLUP IF NOT EXISTS by_tag AS SELECT date_trunc('hour', ts), tag, count(*) FROM lost GROUP BY 1, 2")
    eventually(lambda: not cluster.status()["rollups"]["pending"] and "by rollup" in str(cluster.rows(f"EXPLAIN ANALYZE {by_tag}")), "the rollup")
    assert sorted(ask(cluster, by_tag)["rows"]) == [[f"tag {batch}", ROWS] for batch in (1, 2, 3)]
    send(cluster, "lost", 4)
    check(cluster, "lost", [1, 2, 3, 4])


def test_rows_on_peers_that_were_off_join_the_trash_when_those_start(start_cluster):
    cluster = start_cluster(peers=24, flags=[*FLAGS, *NO_DETOURS])
    create(cluster, "t")
    end = LostEnd(cluster)
    send(cluster, "t", 0, 1, 2, 3)
    await_sealed(cluster, but=1)
    members = [peer for peer in cluster.healthy() if files(cluster, peer, "fragments/[0-9]*")]
    end.stop(blackout=True)
    away = [peer for peer in members if peer not in end.stopped[:4]][:5]
    end.stopped = [peer for peer in end.stopped if peer not in away]
    for peer in away:
        shutil.rmtree(files(cluster, peer, "catalog")[0])
    end.resume()
    assert sum(rows for _, rows in given_up(cluster)) < 4 * ROWS
    assert "5 peers have not been searched" in cluster.command("status")

    cluster.restart(*away)
    await_search(cluster)
    assert given_up(cluster) == [("t", 4 * ROWS)] and status(cluster)["salvage"]["unreadable_rows"] == 0
    ask(cluster, "UNDROP TABLE t AS lost")
    check(cluster, "lost", [0, 1, 2, 3])


def test_a_tail_is_not_taken_again_when_the_few_members_that_had_sealed_it_go_off(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    create(cluster, "t")
    send(cluster, "t", 0)
    end, sealers = LostEnd(cluster), cluster.most_dispensable(2)
    obstacles = [Path(cluster.peers[peer]["dir"], "fragments/unfinished") for peer in cluster.healthy() if peer not in sealers]
    for obstacle in obstacles:
        obstacle.mkdir(parents=True)
    send(cluster, "t", 1, 2)
    eventually(lambda: all(files(cluster, peer, "fragments/[0-9]*") for peer in sealers), "two members to seal the stripe")
    end.stop(blackout=True)
    for obstacle in obstacles:
        obstacle.rmdir()
    end.resume()
    cluster.await_whole()
    eventually(lambda: cluster.status()["catalog"]["robust"], "all the voters")
    kill_and_await_a_search(cluster, sealers)
    ask(cluster, "UNDROP TABLE t AS lost")
    check(cluster, "lost", [1, 2])


def test_they_have_the_name_that_their_table_came_back_under(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    create(cluster, "t")
    cluster.deliver("t", "n\n1\n")
    ask(cluster, "DROP TABLE IF EXISTS t")
    ask(cluster, "UNDROP TABLE t AS u")
    end = LostEnd(cluster)
    cluster.deliver("u", "n\n2\n")
    end.recover()
    assert given_up(cluster) == [("u", 1)]


def test_rows_whose_labels_no_peer_has_are_refused(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    create(cluster, "t")
    end = LostEnd(cluster)
    send(cluster, "t", 0, 1, 2, 3)
    await_definition(cluster, "tag 3")
    end.stop(blackout=True)
    notes = {note: note.read_bytes() for peer in end.stopped for note in files(cluster, peer, "definitions/*")}
    for note in notes:
        note.unlink()
    end.resume()
    # The table has as many labels again, under the same numbers.
    send(cluster, "t", 4, 5, 6, 7, 8)
    kill_and_await_a_search(cluster, end.others)
    assert given_up(cluster) == []
    assert f"{4 * ROWS} cannot be decoded" in refused(ask, cluster, "UNDROP TABLE t AS lost").error["message"]

    for note, content in notes.items():
        note.write_bytes(content)
    cluster.restart(*end.others)
    eventually(lambda: given_up(cluster) == [("t", 4 * ROWS)], "the definition to be found")
    ask(cluster, "UNDROP TABLE t AS lost")
    check(cluster, "lost", [0, 1, 2, 3])


def test_an_append_is_acknowledged_only_once_its_labels_are_noted(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    create(cluster, "t")
    end, obstacles = LostEnd(cluster), [Path(peer["dir"], "definitions/unfinished") for peer in cluster.peers]
    for obstacle in obstacles:
        obstacle.mkdir(parents=True)
    assert refused(cluster.append, "t", body(0)).code == "too_few_peers"
    for obstacle in obstacles:
        obstacle.rmdir()
    send(cluster, "t", 1)
    end.recover(blackout=True)
    ask(cluster, "UNDROP TABLE t AS lost")
    check(cluster, "lost", [1])


def test_retries_and_refusals_reach_no_table_twice_and_never_the_original(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    create(cluster, "t")
    eventually(lambda: cluster.append("t", body(0), producer="switch", sequence=5), "an acknowledgement")
    end, stop = LostEnd(cluster), threading.Event()
    assert refused(cluster.append, "t", body(1), producer="switch", sequence=4).code == "stale_sequence"
    for batch, sequence in (0, 5), (2, 6), (2, 6):
        eventually(lambda batch=batch, sequence=sequence: cluster.append("t", body(batch), producer="switch", sequence=sequence), "a reply")

    # Producers go on through the loss, so some appends are cut short at every stage.
    def produce(first):
        acknowledged = []
        while not stop.is_set():
            batch = first + len(acknowledged)
            try:
                cluster.append("t", f"batch,n\n{batch},1\n", producer=f"p{first}", sequence=batch, peer=end.others[0])
                acknowledged.append(batch)
            except (Refused, OSError) as error:
                assert getattr(error, "code", "timeout") in TRANSIENT, error
        return acknowledged

    with ThreadPoolExecutor() as pool:
        producers = [pool.submit(produce, first) for first in (100_000, 200_000, 300_000)]
        try:
            eventually(lambda: cluster.rows("SELECT count(*) FROM t")[0][0] > 2 * ROWS + 50, "some appends")
            end.stop(blackout=True)
        finally:
            stop.set()
    end.resume()
    ask(cluster, "UNDROP TABLE t AS lost")
    restored = dict(by_every_route(cluster, "SELECT batch, count(*) FROM lost GROUP BY 1"))
    assert restored.pop(2) == ROWS
    assert set(restored.values()) == {1} and restored.keys() >= {batch for it in producers for batch in it.result()}
    check(cluster, "t", [0])


def test_an_attempt_from_the_outage_that_is_sent_again_afterwards_is_in_neither_table_twice(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    create(cluster, "t")
    send(cluster, "t", 0)
    end, census = LostEnd(cluster), "SELECT batch, count(*) FROM {} GROUP BY 1 ORDER BY 1"
    send(cluster, "t", 1)
    attempt = lambda: cluster.append("t", "batch,n\n7,1\n", producer="switch", sequence=1, peer=end.others[0])
    end.stop(blackout=False)
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(eventually, attempt, "an acknowledgement")
        end.resume()
    assert sending.result()["rows"] == 1
    assert by_every_route(cluster, census.format("t")) == [[0, ROWS], [7, 1]]
    ask(cluster, "UNDROP TABLE t AS lost")
    assert by_every_route(cluster, census.format("lost")) in ([[1, ROWS]], [[1, ROWS], [7, 1]])


@pytest.mark.parametrize("slow", [0, 5])
def test_an_append_that_was_sent_to_two_cells_comes_back_once(start_cluster, slow):
    """The `slow` peers of one cell start only after the search has begun."""
    cluster = start_cluster(peers=28, flags=["--cell-size", 14, *FLAGS])
    create(cluster, "t")
    one_of_each_cell = list({eventually(lambda peer=peer: cluster.status(peer=peer), "the status")["cell"]: peer for peer in range(28)}.values())
    assert len(one_of_each_cell) == 2

    def send_twice(batch):
        for peer in one_of_each_cell[::(-1) ** batch]:
            eventually(lambda peer=peer: cluster.append("t", body(batch), producer="switch", sequence=batch, peer=peer), "a reply")

    send_twice(1)
    end = LostEnd(cluster)
    for batch in range(2, 9):
        send_twice(batch)
    late = max(([peer for peer in cell if peer in end.others] for cell in cells_now(cluster)), key=len)[:slow]
    if late:
        await_sealed(cluster, but=2)
    end.stop(blackout=True)
    forget_disowned(cluster)
    end.stopped = [peer for peer in end.stopped if peer not in late]
    with ThreadPoolExecutor() as pool:
        resuming = pool.submit(end.resume)
        if late:
            eventually(lambda: cluster.healthy() and cluster.status()["salvage"], "the search to begin")
            time.sleep(5)
            cluster.restart(*late)
    resuming.result()
    await_search(cluster)
    assert given_up(cluster) == [("t", 7 * ROWS)]
    cluster.await_whole()
    ask(cluster, "UNDROP TABLE t AS lost")
    check(cluster, "lost", range(2, 9))


def test_it_comes_back_once_if_the_first_cell_finds_its_copy_just_after_the_second_took_its_own(start_cluster):
    cluster = start_cluster(peers=28, flags=["--cell-size", 14, *FLAGS])
    create(cluster, "t")
    (first, second), end = cells_now(cluster), LostEnd(cluster)
    for peer in (second[0], first[0]):
        eventually(lambda peer=peer: cluster.append("t", body(1), producer="switch", sequence=1, peer=peer), "a reply")
    late = next(peer for peer in first if peer in end.others)
    end.stop(blackout=False)
    cluster.kill(late)
    forget_disowned(cluster)
    for peer in [peer for peer in first if peer in end.voters][:4]:
        shutil.rmtree(files(cluster, peer, "log")[0])
    end.resume()
    # Frozen peers hold up the second cell's next search.
    with cluster.while_frozen(*[peer for peer in second if peer in end.others][:2]):
        cluster.restart(late, wait=False)
        await_search(cluster)
    assert given_up(cluster) == [("t", ROWS)]


def test_a_retry_that_is_found_before_the_stripe_of_its_first_attempt_comes_back_once(start_cluster):
    cluster = start_cluster(peers=28, flags=[*FLAGS, *NO_DETOURS])
    create(cluster, "t")
    end = LostEnd(cluster)
    append = lambda batch: eventually(lambda: cluster.append("t", body(batch), producer="switch", sequence=batch, peer=end.voters[0]), "a reply")
    for batch in (1, 2, 3):
        append(batch)
    await_sealed(cluster)
    holders = [peer for peer in end.others + end.voters[5:] if files(cluster, peer, "fragments/[0-9]*")]
    cluster.kill(*(late := holders[:5]))
    append(3)
    end.voters = [peer for peer in end.voters if peer not in late]
    end.stop(blackout=False)
    forget_disowned(cluster)
    end.resume()
    cluster.restart(*late)
    await_search(cluster)
    assert given_up(cluster) == [("t", 3 * ROWS)]


@pytest.mark.parametrize("how", ["PURGE TRASH", "RESUME EXPIRY"])
def test_they_leave_the_disks_only_when_purged(start_cluster, how):
    cluster = start_cluster(flags=[*FLAGS, *(["--trash-seconds", 2] if how == "RESUME EXPIRY" else [])])
    create(cluster, "t")
    end = LostEnd(cluster)
    send(cluster, "t", 0, 1, 2, 3)
    end.recover()
    if how == "RESUME EXPIRY":
        eventually(lambda: cluster.status()["trash"][0]["age_seconds"] > 4, "them to outlast their time")
    assert given_up(cluster) == [("t", 4 * ROWS)]
    ask(cluster, how)
    if how == "RESUME EXPIRY":
        eventually(lambda: not cluster.status()["salvage"], "the search to end by itself")
        age = status(cluster)["trash"][0]["age_seconds"]
        eventually(lambda: cluster.status()["trash"][0]["age_seconds"] > age + 4, "them to outlast their time again")
        assert given_up(cluster) == [("t", 4 * ROWS)]
        ask(cluster, "PURGE TABLE t")
    left = lambda: [file for peer in cluster.healthy() for kind in ("fragments", "log") for file in files(cluster, peer, f"{kind}/*")]
    eventually(lambda: not left(), "the disks to be free")
    assert (status(cluster)["trash"], status(cluster)["salvage"]) == ([], None)
