"""After a blackout, a whole append without a commit may have been acknowledged. It is kept apart, and nothing else is."""
import contextlib
import http.client
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Refused, eventually
from recovery.lost_end import ask, files, status, uncertain, voters_now
from recovery.test_doubt_without_a_time_limit import alarm, cut_appends_short, forget, start, with_pieces


def restored(cluster):
    (entry,) = eventually(lambda: uncertain(cluster), "the uncertain rows")
    ask(cluster, f"UNDROP TABLE t ID {entry['id']} AS found")
    return ask(cluster, "SELECT b, sum(v) FROM found GROUP BY 1 ORDER BY 1")["rows"]


def cut_short(cluster, row):
    """Leaves all peers off. One append is whole on 13 members, and waits for the last."""

    def write():
        with contextlib.suppress(Refused, OSError, http.client.HTTPException):
            cluster.append("t", f"b,v\n{row}\n", peer=0)

    logs = lambda peer: [file.read_bytes() for file in files(cluster, peer, "log/*")]
    before = [logs(peer) for peer in range(13)]
    cluster.freeze(13)
    with ThreadPoolExecutor() as pool:
        pool.submit(write)
        eventually(lambda: all(logs(peer) != before[peer] for peer in range(13)), "the pieces")
        time.sleep(0.5)
        cluster.kill(*range(14))


def test_a_forgotten_append_is_found_with_four_pieces_gone_and_then_outlasts_four_more_losses(start_cluster, tmp_path):
    cluster = start(start_cluster, peers=14)
    cluster.deliver("t", "b,v\n0,0\n")
    forget(cluster, tmp_path, lambda: cluster.deliver("t", "b,v\n1,1\n1,2\n"))
    for peer in range(4):
        shutil.rmtree(files(cluster, peer, "log")[0])
    cluster.restart(*cluster.dead)
    eventually(lambda: uncertain(cluster), "the uncertain rows")
    cluster.await_whole()
    cluster.kill(*range(4, 8))
    assert restored(cluster) == [[1, 3]]
    assert ask(cluster, "SELECT count(*) FROM t")["rows"] == [[1]]


def test_blackouts_add_to_one_entry_and_ask_nothing_of_the_operator(start_cluster):
    cluster = start(start_cluster, "--trash-seconds", 1, peers=14)
    for number in (1, 2):
        cut_short(cluster, f"{number},1")
        cluster.restart(*cluster.dead)
        eventually(lambda number=number: [it["rows"] for it in uncertain(cluster)] == [number], "the uncertain rows")
        cluster.await_whole()
    time.sleep(3)
    now = status(cluster)
    assert (now["salvage"], alarm(cluster), now["expiry_held"], now["stripes"]["unreadable"]) == (None, None, None, 0)
    assert ask(cluster, "SELECT count(*) FROM t")["rows"] == [[0]]
    assert restored(cluster) == [[1, 1], [2, 1]]


def test_purged_uncertain_rows_do_not_return_at_the_next_blackout(start_cluster):
    cluster = start(start_cluster, peers=14)
    cut_short(cluster, "1,1")
    cluster.restart(*cluster.dead)
    eventually(lambda: uncertain(cluster), "the uncertain rows")
    cluster.await_whole()
    ask(cluster, "PURGE TRASH")
    cluster.kill(*range(14))
    cluster.restart(*cluster.dead)
    eventually(lambda: not with_pieces(cluster), "the pieces to go")
    assert (status(cluster)["trash"], status(cluster)["stripes"]["total"]) == ([], 0)


def test_committed_and_purged_appends_leave_nothing(start_cluster):
    cluster = start(start_cluster, "--stripe-rows", 10, peers=14)
    ask(cluster, "CREATE TABLE secret (b INT, v INT)")
    for table, rows in [("t", 10), ("t", 1), ("secret", 10), ("secret", 1)]:
        cluster.deliver(table, "b,v\n" + "1,1\n" * rows)
    ask(cluster, "DROP TABLE secret PURGE")
    cluster.kill(*range(14))
    cluster.restart(*cluster.dead)
    eventually(lambda: all(files(cluster, peer, "recovery/sorted") for peer in range(14)), "all to have sorted their pieces")
    assert (status(cluster)["trash"], alarm(cluster)) == ([], None)
    assert ask(cluster, "SELECT count(*) FROM t")["rows"] == [[11]]


def test_pieces_wait_for_the_members_that_would_make_them_whole(start_cluster, tmp_path):
    cluster = start(start_cluster, peers=22)
    voters = voters_now(cluster)
    forget(cluster, tmp_path, lambda: cluster.deliver("t", "b,v\n1,1\n"))
    members = [peer for peer in range(22) if files(cluster, peer, "log/*")]
    late = [peer for peer in members if peer not in voters][:4]
    for peer in [peer for peer in members if peer not in late][:4]:
        shutil.rmtree(files(cluster, peer, "log")[0])
    assert late
    cluster.restart(*cluster.dead - set(late), wait=False)
    ask(cluster, "CREATE TABLE IF NOT EXISTS u (a INT, b INT)")
    time.sleep(10)
    assert not uncertain(cluster)
    cluster.restart(*late)
    assert restored(cluster) == [[1, 1]]


def test_a_loss_that_spans_a_blackout_is_found_after_yet_another(start_cluster, tmp_path):
    cluster = start(start_cluster, peers=14)

    def work():
        cluster.kill(*range(14))
        cluster.restart(*cluster.dead)
        eventually(lambda: cluster.append("t", "b,v\n1,1\n", producer="p", sequence=1), "the append")

    forget(cluster, tmp_path, work)
    for _ in range(2):
        cluster.kill(*cluster.healthy())
        cluster.restart(*cluster.dead)
    # The log has to pass the place at which the piece was born.
    eventually(lambda: ask(cluster, "CREATE OR REPLACE VIEW v AS SELECT 1 AS one") and uncertain(cluster), "the uncertain rows")
    assert restored(cluster) == [[1, 1]]


def test_a_drain_ends_beside_a_dead_voter_once_the_append_is_in_the_trash(start_cluster):
    cluster = start(start_cluster, peers=16)
    absent = voters_now(cluster)[-1]
    cut_appends_short(cluster, holders=11)
    cluster.restart(*cluster.dead - {absent}, wait=False)
    ask(cluster, "CREATE TABLE IF NOT EXISTS u (a INT, b INT)")
    leaver = with_pieces(cluster)[0]
    eventually(lambda: not any(cluster.request(f"/v1/peers/p{leaver}/drain", "").values()), "the drain")
    cluster.kill(leaver)
    assert restored(cluster) == [[1, 1]]


def test_voters_that_are_paused_through_the_blackout_raise_no_alarm(start_cluster):
    cluster = start(start_cluster, peers=14)
    cluster.deliver("t", "b,v\n0,0\n")
    paused = voters_now(cluster)[-4:]
    cluster.freeze(*paused)
    cluster.kill(*set(range(14)) - set(paused))
    cluster.restart(*cluster.dead, wait=False)
    ask(cluster, "CREATE TABLE IF NOT EXISTS u (a INT, b INT)")
    cluster.thaw(*paused)
    cluster.await_whole()
    eventually(lambda: all(files(cluster, peer, "recovery/sorted") for peer in range(14)), "all to have sorted their pieces")
    cluster.deliver("t", "b,v\n1,1\n")
    assert (status(cluster)["trash"], alarm(cluster), ask(cluster, "SELECT count(*) FROM t")["rows"]) == ([], None, [[2]])
