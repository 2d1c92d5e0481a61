"""A member copies a stripe's given-up tail from its own fragment. So it must keep that, though the kept rows move away."""
import shutil
import time
from pathlib import Path

from cluster import NO_DETOURS, eventually
from recovery.lost_end import PATIENT, LostEnd, ask, await_search, by_every_route, files, given_up
from test_lost_log import restart_without_linger

ROWS = 10


def send(cluster, batch):
    cluster.deliver("t", "batch,n\n" + "".join(f"{batch},{n}\n" for n in range(ROWS)))


def start_with_a_kept_append(start_cluster, flags):
    cluster = start_cluster(peers=20, flags=["--stripe-rows", 2 * ROWS, *NO_DETOURS, *flags])
    restart_without_linger(cluster, cluster.healthy())
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (batch INT, n BIGINT)")
    send(cluster, 0)
    return cluster


def holders(cluster):
    return [peer for peer in cluster.healthy() if files(cluster, peer, "fragments/[0-9]*")]


def with_pieces(cluster):
    return [peer for peer in cluster.healthy() if files(cluster, peer, "log/*")]


def obstruct(cluster, peer):
    """The peer can write no fragment while this is there."""
    (obstacle := Path(cluster.peers[peer]["dir"], "fragments/unfinished")).mkdir(parents=True)
    return obstacle


def check(cluster):
    eventually(lambda: given_up(cluster) == [("t", ROWS)], "the tail to be found")
    eventually(lambda: not cluster.status()["stripes"]["unreadable"], "ten members to copy it")
    ask(cluster, "UNDROP TABLE t AS lost")
    assert by_every_route(cluster, "SELECT batch, count(*), sum(n) FROM lost GROUP BY 1") == [[1, ROWS, sum(range(ROWS))]]


def test_members_that_cannot_copy_a_tail_yet_keep_it_through_a_drain(start_cluster):
    cluster = start_with_a_kept_append(start_cluster, PATIENT)
    end = LostEnd(cluster)
    members = with_pieces(cluster)
    obstacles = [obstruct(cluster, peer) for peer in members[:5]]
    send(cluster, 1)
    eventually(lambda: len(holders(cluster)) >= 9, "the others to seal the stripe")
    end.recover(blackout=True)
    for peer in members[:5]:
        eventually(lambda peer=peer: cluster.request(f"/v1/peers/p{peer}/drain", ""), "the order")
    eventually(lambda: len(set(holders(cluster)) - set(members)) >= 5, "the kept rows to move")
    time.sleep(10)  # for whatever they delete
    for obstacle in obstacles:
        obstacle.rmdir()
    check(cluster)


def test_a_member_that_has_the_tail_in_pieces_keeps_its_fragment_until_a_late_one_is_searched(start_cluster):
    cluster = start_with_a_kept_append(start_cluster, ["--grace-seconds", 10])
    end = LostEnd(cluster)
    members = with_pieces(cluster)
    late, leaver, *others = [peer for peer in members if peer not in end.voters[1:5]]
    old = {file: file.read_bytes() for peer in others[:4] for file in files(cluster, peer, "log/*")}
    obstacle = obstruct(cluster, leaver)
    send(cluster, 1)
    eventually(lambda: len(holders(cluster)) >= 13, "the others to seal the stripe")
    end.stop(blackout=True)
    obstacle.rmdir()
    # Four disks go back to before the tail, so nine of those who answer have it.
    for file in [file for peer in others[:4] for name in ("log/*", "fragments/*") for file in files(cluster, peer, name)]:
        file.unlink()
    for file, content in old.items():
        file.write_bytes(content)
    end.stopped.remove(late)
    shutil.rmtree(files(cluster, late, "catalog")[0])
    end.resume()
    eventually(lambda: cluster.request(f"/v1/peers/p{leaver}/drain", ""), "the order")
    eventually(lambda: len(set(holders(cluster)) - set(members)) >= 2, "the kept rows to move")
    time.sleep(10)  # for whatever it deletes
    assert given_up(cluster) == []
    cluster.restart(late)
    await_search(cluster)
    check(cluster)
