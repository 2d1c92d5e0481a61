"""Five machines are gone for good. The operator recovers, purges the table that is lost, and removes them, as docs/recovery.md says (48, 175, 183, 190)."""
import subprocess

import pytest

from cluster import NO_DETOURS, eventually
from installation import within
from recovery import test_what_recover_leaves as leaves
from recovery.lost_end import LostEnd, ask, await_sealed, await_search, files, status, voters_now


def remove(cluster, peer):
    try:
        done = subprocess.run([cluster.binary, "remove", f"p{peer}", "--cluster", cluster.directory], capture_output=True, text=True, timeout=40)
        return done.returncode and done.stdout + done.stderr
    except subprocess.TimeoutExpired as error:
        return f"still waits: {error.stdout} {error.stderr}"


def finish(cluster, gone):
    ask(cluster, "RESUME EXPIRY")
    ask(cluster, "PURGE TRASH")
    within(20, lambda: not status(cluster)["stripes"]["unreadable"])
    refusal, now = remove(cluster, gone), status(cluster)
    assert (now["stripes"]["unreadable"], refusal) == (0, 0), (refusal, now["stripes"], now["trash"], now["salvage"])


@pytest.mark.parametrize("batches", [3, 1], ids=["control_sealed", "open"])
def test_dead_peers_can_be_removed_once_the_lost_table_is_purged(start_cluster, batches):
    cluster = start_cluster(peers=22, flags=["--stripe-rows", 3000, *NO_DETOURS])
    leaves.create(cluster)
    leaves.send(cluster, *range(batches))
    await_sealed(cluster, but=batches % 3)
    pattern = "log/*" if batches == 1 else "fragments/[0-9]*"
    gone = [peer for peer in voters_now(cluster) if files(cluster, peer, pattern)][:5]
    cluster.kill(*gone)
    cluster.command("recover", "--accept-loss", "--peer", cluster.peers[cluster.healthy()[0]]["http"])
    await_search(cluster)
    eventually(lambda: cluster.status()["stripes"]["unreadable"], "the loss to show")
    ask(cluster, "DROP TABLE t PURGE")
    finish(cluster, gone[0])


@pytest.mark.parametrize("purged", [False, True], ids=["control", "purged"])
def test_a_table_purged_in_the_lost_end_leaves_nothing_unreadable_beside_one_dead_peer(start_cluster, purged):
    cluster = start_cluster(peers=18, flags=["--stripe-rows", 3000, *NO_DETOURS])
    leaves.create(cluster)
    leaves.send(cluster, 0)
    end = LostEnd(cluster)
    leaves.send(cluster, 1, 2)
    leaves.await_only_fragments(cluster)
    if purged:
        ask(cluster, "DROP TABLE t PURGE")
        eventually(lambda: not any(files(cluster, peer, "fragments/[0-9]*") for peer in cluster.healthy()), "the fragments to go")
    end.stop(blackout=False)
    gone = end.stopped.pop()
    end.resume()
    finish(cluster, gone)


def test_so_can_those_that_had_given_up_rows_of_it(start_cluster):
    cluster = start_cluster(peers=24, flags=["--stripe-rows", 3000, *NO_DETOURS])
    leaves.create(cluster)
    leaves.send(cluster, 0)
    end = LostEnd(cluster)
    leaves.send(cluster, 1, 2)
    leaves.await_only_fragments(cluster)
    gone = leaves.recover_with_five_members_off(cluster, end)
    ask(cluster, "DROP TABLE t PURGE")
    for peer in gone:
        eventually(lambda peer=peer: cluster.request(f"/v1/peers/p{peer}/drain", ""), "the order")
    await_search(cluster)
    finish(cluster, gone[0])
