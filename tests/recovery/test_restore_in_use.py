"""A restore while producers go on sending, onto other machines, and beside peers that were revoked or emptied."""
import contextlib
import itertools
import shutil
import threading

from cluster import Refused, eventually, own_address
from installation import within
from operator_tools import copy_out, outcome, put_back
from recovery.lost_end import PATIENT, ask, voters_now
from recovery.restoring import above_all, declare, incarnation_file, trial_of

ALL, COUNT, ROW = range(14), "SELECT count(*) FROM t", "a,b\n1,1\n"


def backed_up(start_cluster, backup, peers=14, flags=()):
    """It had one row at its backup, and has two."""
    cluster = start_cluster(peers=peers, flags=[*PATIENT, *flags])
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", ROW)
    cluster.voters = voters_now(cluster)
    cluster.kill(*range(peers))
    copy_out(cluster, backup, range(peers))
    cluster.restart(*range(peers))
    cluster.deliver("t", ROW)
    return cluster


def counts(cluster):
    return {eventually(lambda peer=peer: cluster.rows(COUNT, peer=peer, timeout_ms=5000), "an answer")[0][0] for peer in cluster.healthy()}


def test_two_cells_keep_each_append_from_after_it_once_and_none_from_before(start_cluster, tmp_path):
    everyone, done, acknowledged = range(28), threading.Event(), {}
    cluster = backed_up(start_cluster, tmp_path / "backup", 28, ["--cell-size", 14, "--threads", 1])

    def produce(producer):
        for sequence in itertools.takewhile(lambda _: not done.is_set(), itertools.count(1)):
            while (producer, sequence) not in acknowledged and not done.wait(0.1):
                with contextlib.suppress(Refused, OSError):
                    reply = cluster.append("t", f"a,b\n{producer},{sequence}\n", producer=f"n{producer}", sequence=sequence, peer=producer)
                    acknowledged[producer, sequence] = reply["snapshot"]

    # The first two send to a peer that is paused throughout, and to one that keeps its directory.
    paused, kept, restored = 2, 3, set(everyone) - {2}
    producers = [threading.Thread(target=produce, args=[peer]) for peer in (paused, kept, 4, 27)]
    try:
        for thread in producers:
            thread.start()
        eventually(lambda: len(acknowledged) > 20, "appends")
        after = above_all(cluster)
        cluster.freeze(paused)
        cluster.kill(*restored)
        put_back(cluster, tmp_path / "backup", restored - {kept})
        declare(cluster, restored, after)
        cluster.restart(*restored)
        cluster.thaw(paused)
        eventually(lambda: len({key[0] for key, snapshot in list(acknowledged.items()) if snapshot > after}) == len(producers), "all to go on")
    finally:
        done.set()
        for thread in producers:
            thread.join()
    for snapshot in set(acknowledged.values()):
        rows = [key for key, it in acknowledged.items() if after < it <= snapshot]
        answer = outcome(cluster, "SELECT count(*), sum(a), sum(b) FROM t WHERE a > 1", snapshot=snapshot)
        assert answer == ([[len(rows), *map(sum, zip(*rows, strict=True))]] if rows else "unknown_snapshot")


def test_ten_copies_serve_at_new_addresses_while_four_old_peers_run_on(start_cluster, tmp_path):
    cluster = backed_up(start_cluster, tmp_path / "backup")
    after, left_out = above_all(cluster), cluster.voters[:4]
    moved = sorted(set(ALL) - set(left_out))
    cluster.kill(*moved)
    new = trial_of(cluster, tmp_path / "backup", tmp_path / "new", own_address())
    try:
        for peer in left_out:
            shutil.rmtree(new.peers[peer]["dir"])
        declare(new, ALL, after)
        new.restart(*ALL, wait=False)
        assert counts(new) == {1} and new.deliver("t", ROW)["snapshot"] > after
        new.await_whole()
        assert not within(6, lambda: any(incarnation_file(cluster, peer).exists() for peer in left_out))
        assert counts(new) == {2}
    finally:
        new.stop()


def test_a_trial_does_not_capture_an_emptied_peer_of_a_cluster_that_is_down(start_cluster, tmp_path):
    cluster = backed_up(start_cluster, tmp_path / "backup")
    trial = trial_of(cluster, tmp_path / "backup", tmp_path / "trial", own_address())
    try:
        declare(trial, ALL, above_all(cluster))
        cluster.kill(*ALL)
        trial.restart(*ALL)
        trial.kill(*ALL)
        cluster.restart(5, empty=True, wait=False)
        trial.restart(*ALL)
        assert not within(8, incarnation_file(cluster, 5).exists)
        cluster.restart(*cluster.dead)
        assert (counts(cluster), counts(trial)) == ({2}, {1})
    finally:
        trial.stop()


def test_a_peer_that_was_revoked_since_the_backup_is_a_member_again(start_cluster, tmp_path):
    cluster = backed_up(start_cluster, tmp_path / "backup", 16)
    cluster.command("revoke", "p5")
    cluster.kill(5)
    after = above_all(cluster)
    cluster.kill(*cluster.healthy())
    # One that knows of the revocation is forgotten.
    put_back(cluster, tmp_path / "backup", set(range(16)) - {6})
    declare(cluster, set(range(16)) - {6}, after)
    cluster.restart(*range(16), wait=False)
    assert counts(cluster) == {1}
    cluster.await_whole()
    eventually(lambda: {cluster.status(peer=peer)["peers"]["up"] for peer in (5, 6)} == {16}, "all to be up")
