"""Spooled records stay readable, dated and known while the cluster changes around them. Bugs 3283 to 3285, and 3288."""
import shutil
import time
from pathlib import Path

import pytest

from cluster import eventually, program
from listening import PEER, Listener, await_empty_spool, spool_files
from trash.trash_helpers import FAKETIME

ONCE = "SELECT count(*), count(DISTINCT message) FROM t"
SLOW_CLOCK = ["FAKETIME=-400d", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]


def spool_20(listener):
    listener.send(*(b"<13>waiting %d" % number for number in range(20)))
    eventually(lambda: "} 20\n" in metric(listener.cluster, "spool_records"), "the records to be on the disk")


def metric(cluster, name):
    return "".join(line for line in cluster.request("/metrics", peer=PEER).splitlines(True) if line.startswith(f"shardcount_listener_{name}"))


def test_a_file_outlasts_the_removal_of_all_who_kept_its_key(start_cluster):
    cluster = start_cluster(peers=24)
    listener = Listener(cluster, "syslog_udp", create=False)
    spool_20(listener)
    for old in range(10):
        assert "no longer in the cluster" in cluster.command("remove", f"p{old}")
        cluster.kill(old)
    cluster.kill(PEER)
    cluster.restart(PEER)
    listener.create()
    eventually(lambda: listener.rows(ONCE) == [[20, 20]], "the records")


def test_so_does_that_of_a_peer_that_is_down_meanwhile(start_cluster):
    cluster = start_cluster(peers=25)
    listener = Listener(cluster, "syslog_udp", create=False)
    spool_20(listener)
    cluster.kill(PEER)
    for old in range(10):
        assert "no longer in the cluster" in cluster.command("remove", f"p{old}")
        cluster.kill(old)
    listener.create()
    cluster.restart(PEER)
    eventually(lambda: listener.rows(ONCE) == [[20, 20]], "the records")


def test_remove_waits_for_a_file_that_cannot_be_read(start_cluster, tmp_path):
    cluster, said = start_cluster(peers=15), tmp_path / "said"
    listener = Listener(cluster, "syslog_udp", create=False)
    spool_20(listener)
    cluster.kill(PEER)
    for file in spool_files(cluster):
        shutil.move(file, tmp_path)
        file.mkdir()
    cluster.restart(PEER)
    with said.open("w") as file, program(cluster.binary, "remove", f"p{PEER}", "--cluster", cluster.directory, stdout=file, stderr=file) as leaving:
        eventually(lambda: "only copy of records" in said.read_text() or leaving.poll() is not None, "the command to end or to wait")
        assert leaving.poll() is None, said.read_text()


def test_errors_of_reading_delete_no_file(cluster, tmp_path):
    """The first file is in memory while it waits for its table. The second is read once that exists."""
    listener = Listener(cluster, "syslog_udp", create=False)
    for part in range(1, 4):
        listener.send(b"<13>part %d" % part)
        eventually(lambda part=part: f"}} {part}\n" in metric(cluster, "spool_records"), "the record to be on the disk")
    file = max(spool_files(cluster), key=lambda it: int(it.name.partition("-")[2]))
    shutil.move(file, tmp_path / "file")
    file.symlink_to(file)
    listener.create()
    time.sleep(12)  # The errors last so long.
    (tmp_path / "file").replace(file)
    assert listener.answer(ONCE) == [[3, 3]]


@pytest.mark.skipif(not FAKETIME, reason="it needs libfaketime")
def test_records_from_before_a_peer_learned_the_time_get_it_after_a_crash(start_cluster):
    """The peer starts alone, with a clock that is 400 days behind. Its table is missing, so it appends nothing."""
    cluster = start_cluster()
    listener, directory = Listener(cluster, "syslog_udp", create=False), Path(cluster.peers[PEER]["dir"])
    eventually((directory / "spool-key").exists, "the spool's key")
    cluster.kill(PEER)
    cluster.peers[PEER]["argv"][:0] = ["env", f"LD_PRELOAD={FAKETIME[0]}", *SLOW_CLOCK]
    with cluster.while_frozen(*range(PEER)):
        cluster.restart(PEER, wait=False)
        eventually(lambda: cluster.listens(PEER) and metric(cluster, "received"), "the peer to start")
        spool_20(listener)
    eventually((directory / "spool-starts").exists, "the peer to learn the time")
    cluster.kill(PEER)
    cluster.restart(PEER)
    listener.create()
    await_empty_spool(cluster)
    assert eventually(lambda: listener.rows("SELECT count(*) FROM t WHERE ts > now() - INTERVAL '1 hour'"), "an answer") == [[20]]
