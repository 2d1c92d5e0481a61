"""One peer with the disk of a history that a restore has left behind changes no answer.

There are backups of Monday and of Tuesday. The cluster goes back to Monday's, and works on.
Each test takes about two minutes. With 1,500 stripes, about one run in 130 misses the fault.
The last needs the binary of commit 5a180357. SHARDCOUNT_VERSION_2 names it.
"""
import concurrent.futures
import os
import re

import pytest

from cluster import Cluster, eventually
from installation import within
from operator_tools import PATIENT, await_calm, copy_out, put_back, run
from recovery.lost_end import files, voters_now

STRIPES = 1500
FLAGS = [*PATIENT, "--stripe-rows", 10]


def load(cluster, value):
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        list(pool.map(lambda _: cluster.deliver("t", "a,b\n" + f"{value},{value}\n" * 10), range(STRIPES)))
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "sealed stripes")


def live_until_tuesday(cluster, folder):
    """Leaves all peers stopped."""
    peers = cluster.healthy()
    run(cluster, "CREATE TABLE t (a BIGINT, b BIGINT, FAMILY (a), FAMILY (b))")
    cluster.kill(*peers)
    copy_out(cluster, folder / "monday", peers)
    cluster.restart(*peers)
    await_calm(cluster)
    load(cluster, 1000)
    odd_one = max(set(peers) - set(voters_now(cluster)), key=lambda peer: len(files(cluster, peer, "fragments/*")))
    cluster.kill(*peers)
    return peers, odd_one


def check(cluster):
    stripes = lambda: cluster.status()["stripes"]
    assert within(300, lambda: not stripes()["degraded"] and not stripes()["moving"])
    answers = {"SELECT sum(a), sum(b) FROM t": [[10 * STRIPES] * 2], "SELECT max(a), max(b) FROM t": [[1, 1]],
               "SELECT a, sum(b) FROM t GROUP BY 1": [[1, 10 * STRIPES]]}
    print(stripes())
    assert {sql: run(cluster, sql)["rows"] for sql in answers} == answers


@pytest.mark.parametrize("copy", ["tuesday", "control-monday"])
def test_one_disk_is_later_put_back_to_a_backup(start_in_memory, tmp_path, copy):
    cluster = start_in_memory(flags=FLAGS)
    peers, _ = live_until_tuesday(cluster, tmp_path)
    copy_out(cluster, tmp_path / "tuesday", [3])
    put_back(cluster, tmp_path / "monday", peers)
    cluster.restart(*peers)
    await_calm(cluster)
    load(cluster, 1)

    cluster.kill(3)
    put_back(cluster, tmp_path / copy.removeprefix("control-"), [3])
    cluster.restart(3)

    check(cluster)


@pytest.mark.parametrize("emptied", [pytest.param(False, id="with-its-disk"), pytest.param(True, id="control-emptied")])
def test_one_peer_was_off_during_the_restore(start_in_memory, tmp_path, emptied):
    cluster = start_in_memory(peers=16, flags=FLAGS)
    peers, off = live_until_tuesday(cluster, tmp_path)
    peers.remove(off)
    put_back(cluster, tmp_path / "monday", peers)
    cluster.restart(*peers)
    load(cluster, 1)

    cluster.restart(off, empty=emptied)
    assert within(300, lambda: cluster.status()["groups"] == 1), "the detours are folded back"

    check(cluster)


@pytest.mark.parametrize("when", ["before_the_upgrade", "after_it"])
@pytest.mark.skipif("SHARDCOUNT_VERSION_2" not in os.environ, reason="it needs the binary of 5a180357")
def test_one_disk_is_put_back_to_a_history_that_was_abandoned_before_the_upgrade(binary, tmp_path, capfd, when):
    with Cluster(os.environ["SHARDCOUNT_VERSION_2"], tmp_path / "cluster", flags=FLAGS) as cluster:
        peers, _ = live_until_tuesday(cluster, tmp_path)
        copy_out(cluster, tmp_path / "tuesday", [3])
        put_back(cluster, tmp_path / "monday", peers)
        cluster.restart(*peers)
        await_calm(cluster)
        load(cluster, 1)

        cluster.kill(*peers)
        put_back(cluster, tmp_path / "tuesday", [3] if when != "after_it" else [])
        for peer in cluster.peers:
            peer["argv"][0] = str(binary)
        cluster.restart(*peers)
        if when == "after_it":
            eventually(lambda: re.search("wider names.* left=0", capfd.readouterr().err), "the names to be widened")
            cluster.kill(3)
            put_back(cluster, tmp_path / "tuesday", [3])
            cluster.restart(3)

        check(cluster)
