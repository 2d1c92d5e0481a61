"""Records that cannot be committed wait on their peer's disk, unreadable, and are stored once each with their own times."""
import os
import re
import shutil
import signal
import struct
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest

from cluster import PATIENCE, eventually, program
from listening import PEER, Listener, await_empty_spool, spool_files, terminate

ONCE = "SELECT count(*), count(DISTINCT message) FROM t"
OTHERS = range(PEER)


def gauge(cluster, name):
    return sum(map(int, re.findall(rf"^shardcount_listener_{name}\{{.*\}} (\d+)", cluster.request("/metrics", peer=PEER), re.MULTILINE)))


def send(listener, datagrams, each=1, at_once=50):
    """No faster than the listener reads."""
    received = listener.counts().get("received", 0)
    for first in range(0, len(datagrams), at_once):
        listener.send(*(some := datagrams[first:first + at_once]))
        received += each * len(some)
        eventually(lambda received=received: listener.counts().get("received") == received, "the listener to read", every=0.002)


def log(listener, name, count):
    send(listener, [b"<13>secret %s %d" % (name, number) for number in range(count)])


def await_written(cluster, records):
    eventually(lambda: gauge(cluster, "spool_records") == records, f"{records} records to be on the disk")


def restart_alone(cluster):
    cluster.restart(PEER, wait=False)
    eventually(lambda: cluster.listens(PEER) and "listener_received" in cluster.request("/metrics", peer=PEER), "the peer to start")


def netflow(sequence):
    header = struct.pack("!HHIIIIBBH", 5, 30, 100_000, 1_799_000_000, 0, sequence, 0, 0, 0)
    flows = (struct.pack("!III2H4I2H4B2H2BH", 0x64400000 + n, 0x01020304, 0, 1, 2, 1, n, 90_000, 99_000, 1024, 443, 0, 0, 6, 0, 0, 0, 24, 24, 0)
             for n in range(sequence, sequence + 30))
    return header + b"".join(flows)


def test_four_hours_of_a_mean_switch_come_through_a_cut(start_cluster):
    cluster, count = start_cluster(), 192_000
    listener = Listener(cluster, "netflow")
    with cluster.while_frozen(*OTHERS):
        send(listener, [netflow(first) for first in range(0, count, 30)], each=30)
    assert listener.settled() == {"received": count, "stored": count}
    assert listener.rows("SELECT count(*), sum(bytes), count(DISTINCT ts) FROM t") == [[count, count * (count - 1) // 2, 1]]
    await_empty_spool(cluster)


def test_a_peer_that_is_killed_while_cut_off_goes_on_spooling(start_cluster):
    cluster = start_cluster()
    listener, began = Listener(cluster, "syslog_udp"), datetime.now(UTC)
    log(listener, b"before", 100)
    listener.await_stored(100)
    with cluster.while_frozen(*OTHERS):
        for run in range(3):
            log(listener, b"run %d" % run, 100)
            await_written(cluster, 100 * (run + 1))
            cluster.kill(PEER)
            restart_alone(cluster)
        ended = datetime.now(UTC)
        assert not any(b"secret" in file.read_bytes() for file in Path(cluster.peers[PEER]["dir"]).glob("spool*/*"))
    await_empty_spool(cluster)
    log(listener, b"after", 100)
    assert listener.answer(ONCE) == [[500, 500]]
    [times] = listener.rows("SELECT min(ts), max(ts) FROM t WHERE message LIKE '%run%'")
    assert all(began <= datetime.fromisoformat(it) <= ended for it in times)


def test_an_orderly_stop_while_cut_off_listens_to_its_end(start_cluster):
    cluster = start_cluster()
    listener = Listener(cluster, "syslog_udp")
    with cluster.while_frozen(*OTHERS):
        log(listener, b"early", 100)
        await_written(cluster, 100)
        cluster.signal(PEER, signal.SIGTERM)
        time.sleep(1)
        log(listener, b"late", 100)
        assert cluster.restarted.pop(PEER).wait(PATIENCE) == 1
        cluster.dead.add(PEER)
    cluster.restart(PEER)
    assert listener.answer(ONCE) == [[200, 200]]


@pytest.mark.parametrize("has_stored", [True, False], ids=["usual_series", "drawn_series"])
def test_a_disk_from_an_older_copy_adds_nothing_and_loses_no_later_record(start_cluster, tmp_path, has_stored):
    cluster = start_cluster()
    listener, directory = Listener(cluster, "syslog_udp"), Path(cluster.peers[PEER]["dir"])
    log(listener, b"first", has_stored)
    listener.settled()
    with cluster.while_frozen(*OTHERS):
        log(listener, b"copied", 100)
        await_written(cluster, 100)
        with cluster.while_frozen(PEER):
            shutil.copytree(directory, tmp_path / "copy")
        log(listener, b"not copied", 100)
    listener.settled()
    with cluster.while_frozen(*OTHERS):
        cluster.kill(PEER)
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "copy", directory)
        restart_alone(cluster)
        log(listener, b"later", 100)
        await_written(cluster, 200)
        cluster.kill(PEER)
    cluster.restart(PEER)
    await_empty_spool(cluster)
    assert eventually(lambda: listener.rows(ONCE), "an answer") == [[300 + has_stored] * 2]


def test_a_full_spool_drops_the_newest_and_counts_them(cluster):
    listener, count = Listener(cluster, "syslog_udp", create=False, spool_mib=1), 1200
    send(listener, [b"<13>1 - - - %d - - %s" % (number, os.urandom(4000).hex().encode()) for number in range(count)], at_once=5)
    eventually(lambda: spool_files(cluster), "a file")
    assert sum(file.stat().st_size for file in spool_files(cluster)) <= 1 << 20
    listener.create()
    counts = listener.settled()
    assert counts["stored"] + counts["queue_full"] == count
    assert listener.rows("SELECT count(*), count(DISTINCT pid), count(*) FILTER (WHERE CAST(pid AS INT) < 600) FROM t") == [[counts["stored"]] * 2 + [600]]
    await_empty_spool(cluster)


def test_damage_costs_only_the_records_that_it_touches(cluster):
    listener, ends = Listener(cluster, "syslog_udp", create=False), []
    for chunk in range(5):
        log(listener, b"%d" % chunk, 1)
        await_written(cluster, chunk + 1)
        ends.append(max(file.stat().st_size for file in spool_files(cluster)))
    cluster.kill(PEER)
    file = max(spool_files(cluster), key=lambda it: it.stat().st_size)
    content = bytearray(file.read_bytes()[:-5])
    content[ends[2] - 5] ^= 1
    file.write_bytes(content)
    cluster.restart(PEER)
    listener.create()
    await_empty_spool(cluster)
    assert listener.settled() == {"received": 3, "stored": 3, "damaged": 1}
    assert listener.rows(ONCE) == [[3, 3]]


def test_records_wait_in_memory_while_the_disk_fails(start_cluster):
    cluster = start_cluster()
    listener, obstacle = Listener(cluster, "syslog_udp", create=False), Path(cluster.peers[PEER]["dir"], "spool")
    obstacle.write_text("in the way")
    log(listener, b"held", 100)
    eventually(lambda: [it["records"] for it in cluster.status()["listeners"]["behind"]] == [100], "the records to be late")
    assert gauge(cluster, "spool_records") == 0
    obstacle.unlink()
    await_written(cluster, 100)
    cluster.kill(PEER)
    cluster.restart(PEER)
    listener.create()
    assert listener.answer(ONCE) == [[100, 100]]


def test_status_names_the_senders_and_their_records_go_to_the_next_table_of_the_name(cluster):
    listener, began = Listener(cluster, "syslog_udp", allow=["127.0.0.0/8"], columns={"switch_id": 17}), time.time()
    cluster.ask(f"DROP TABLE {listener.table}")
    listener.send(b"<13>one", b"<13>two", source="127.0.0.9")
    await_written(cluster, 2)
    [behind] = eventually(lambda: cluster.status()["listeners"]["behind"], "status to name the listener")
    expected = {"peer": f"p{PEER}", "listen": listener.address, "table": listener.table, "senders": ["127.0.0.9"], "records": 2}
    assert behind.items() >= expected.items() and int(began) <= behind["since_seconds"] <= time.time()
    eventually(lambda: f"p{PEER} is behind: 2 records for {listener.table} wait there, from 127.0.0.9" in cluster.command("status"), "its line")

    cluster.reconfigure(PEER, listeners=[])
    cluster.ask(f"CREATE TABLE {listener.table} (ts TIMESTAMP, message VARCHAR, switch_id INT)")
    await_empty_spool(cluster)
    assert listener.rows("SELECT count(DISTINCT message), sum(switch_id) FROM t") == [[2, 34]]
    eventually(lambda: cluster.status()["listeners"] == {"behind": [], "unheard": 0, "unheard_peers": []}, "status to name none")


def test_a_peer_that_cannot_commit_spools_what_it_has_when_it_stops(cluster):
    listener = Listener(cluster, "syslog_udp", create=False)
    listener.send(b"<13>for a table that is missing")
    assert terminate(cluster) == 1
    cluster.restart(PEER)
    await_written(cluster, 1)
    assert terminate(cluster) == 1, "the disk still has the only copy"
    cluster.restart(PEER)
    listener.create()
    assert listener.answer(ONCE) == [[1, 1]]


def test_a_disk_that_comes_back_after_a_run_on_an_empty_one_loses_no_record(start_cluster, tmp_path):
    """As when a disk was not mounted at one start."""
    cluster = start_cluster()
    listener, directory = Listener(cluster, "syslog_udp"), Path(cluster.peers[PEER]["dir"])
    log(listener, b"first", 1)
    listener.settled()
    with cluster.while_frozen(*OTHERS):
        log(listener, b"waiting", 100)
        await_written(cluster, 100)
        log(listener, b"never sent", 100)
        await_written(cluster, 200)
        cluster.kill(PEER)
    shutil.copytree(directory, tmp_path / "disk")
    cluster.restart(PEER, empty=True)
    cluster.await_whole()
    log(listener, b"meanwhile", 1)
    listener.settled()
    cluster.kill(PEER)
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "disk", directory)
    cluster.restart(PEER)
    await_empty_spool(cluster)
    assert eventually(lambda: listener.rows(ONCE), "an answer") == [[202, 202]]


def test_a_disk_that_comes_back_after_a_run_on_an_older_copy_loses_no_record(start_cluster, tmp_path):
    """A run that is slow to reach the catalog draws a series of its own and escapes the bug, so there are several rounds."""
    cluster = start_cluster()
    listener, directory = Listener(cluster, "syslog_udp"), Path(cluster.peers[PEER]["dir"])

    def start_on(disk):
        shutil.rmtree(directory)
        shutil.copytree(disk, directory)
        cluster.restart(PEER)

    for turn in range(1, 6):
        older, newer = tmp_path / f"older{turn}", tmp_path / f"newer{turn}"
        log(listener, b"first %d" % turn, 1)
        listener.settled()
        await_empty_spool(cluster)
        with cluster.while_frozen(PEER):
            shutil.copytree(directory, older)
        with cluster.while_frozen(*OTHERS):
            log(listener, b"waiting %d" % turn, 100)
            await_written(cluster, 100)
            log(listener, b"never sent %d" % turn, 100)
            await_written(cluster, 200)
            cluster.kill(PEER)
        shutil.copytree(directory, newer)
        start_on(older)
        log(listener, b"meanwhile %d" % turn, 1)
        listener.settled()
        cluster.kill(PEER)
        start_on(newer)
        await_empty_spool(cluster)
        assert eventually(lambda: listener.rows(ONCE), "an answer") == [[202 * turn] * 2]
        cluster.reconfigure(PEER)


def copy_disk(cluster, copy):
    with cluster.while_frozen(PEER):
        shutil.copytree(cluster.peers[PEER]["dir"], copy)


def run_on(cluster, copy):
    shutil.rmtree(cluster.peers[PEER]["dir"])
    shutil.copytree(copy, cluster.peers[PEER]["dir"])
    cluster.restart(PEER)
    await_empty_spool(cluster)


@pytest.mark.parametrize("has_stored", [True, False], ids=["usual_series", "drawn_series"])
def test_copies_with_more_and_less_of_a_file_run_in_turn(start_cluster, tmp_path, has_stored):
    """Without their table, the records of one file wait for as long as the test likes."""
    cluster = start_cluster()
    listener = Listener(cluster, "syslog_udp", create=has_stored)
    log(listener, b"first", has_stored)
    listener.settled()
    if has_stored:
        cluster.ask(f"DROP TABLE {listener.table}")
    for part in range(4):
        log(listener, b"part %d" % part, 100)
        await_written(cluster, 100 * (part + 1))
        copy_disk(cluster, tmp_path / f"copy{part}")
    cluster.kill(PEER)
    cluster.ask(f"UNDROP TABLE {listener.table}") if has_stored else listener.create()
    most = 0
    for turn, part in enumerate([1, 0, 2, 1, 3, 2, 3], start=1):
        run_on(cluster, tmp_path / f"copy{part}")
        log(listener, b"turn %d" % turn, 1)
        listener.settled()
        most = max(most, part)
        assert eventually(lambda: listener.rows(ONCE), "an answer") == [[has_stored + 100 * (most + 1) + turn] * 2]
        cluster.kill(PEER)


@pytest.mark.parametrize("has_stored", [True, False], ids=["usual_series", "drawn_series"])
def test_a_copy_that_lacks_a_file_leaves_its_records_to_the_whole_disk(start_cluster, tmp_path, has_stored):
    """Bug 2580. The messages take over twice the memory of a batch, so the run has several files."""
    cluster, count = start_cluster(), 1500
    listener = Listener(cluster, "syslog_udp", create=has_stored)
    log(listener, b"first", has_stored)
    listener.settled()
    await_empty_spool(cluster)
    if has_stored:
        cluster.ask(f"DROP TABLE {listener.table}")
    for part in range(3):
        send(listener, [b"<13>%d %d " % (part, number) + b"x" * 1900 for number in range(count)], at_once=20)
        await_written(cluster, count * (part + 1))
    cluster.kill(PEER)
    for name in ("part", "whole"):
        shutil.copytree(cluster.peers[PEER]["dir"], tmp_path / name)
    first, _, *_ = sorted((tmp_path / "part/spool").iterdir(), key=lambda it: int(it.name.partition("-")[2]))
    first.unlink()
    cluster.ask(f"UNDROP TABLE {listener.table}") if has_stored else listener.create()
    run_on(cluster, tmp_path / "part")
    assert has_stored < eventually(lambda: listener.rows(ONCE), "an answer")[0][0] < 3 * count
    for name in ("whole", "part", "whole"):
        cluster.kill(PEER)
        run_on(cluster, tmp_path / name)
        assert eventually(lambda: listener.rows(ONCE), "an answer") == [[has_stored + 3 * count] * 2]


def test_a_copy_with_a_damaged_middle_leaves_those_records_to_the_sound_disk(cluster, tmp_path):
    listener, ends = Listener(cluster, "syslog_udp", create=False), []
    for chunk in range(5):
        log(listener, b"%d" % chunk, 1)
        await_written(cluster, chunk + 1)
        ends.append(max(file.stat().st_size for file in spool_files(cluster)))
    cluster.kill(PEER)
    shutil.copytree(Path(cluster.peers[PEER]["dir"], "spool"), tmp_path / "sound")
    file = max(spool_files(cluster), key=lambda it: it.stat().st_size)
    content = bytearray(file.read_bytes())
    content[ends[2] - 5] ^= 1
    file.write_bytes(content)
    listener.create()
    cluster.restart(PEER)
    await_empty_spool(cluster)
    cluster.kill(PEER)
    shutil.copytree(tmp_path / "sound", file.parent, dirs_exist_ok=True)
    cluster.restart(PEER)
    await_empty_spool(cluster)
    assert eventually(lambda: listener.rows(ONCE), "an answer") == [[5, 5]]


def test_the_next_table_of_a_name_gets_just_what_no_copy_has_stored_in_the_dropped_one(start_cluster, tmp_path):
    cluster = start_cluster()
    listener = Listener(cluster, "syslog_udp", create=False)
    for name in ("older", "newer"):
        log(listener, name.encode(), 100)
        await_written(cluster, 200 if name == "newer" else 100)
        copy_disk(cluster, tmp_path / name)
    cluster.kill(PEER)
    listener.create()
    run_on(cluster, tmp_path / "older")
    cluster.kill(PEER)
    cluster.ask(f"DROP TABLE {listener.table}")
    listener.create()
    run_on(cluster, tmp_path / "newer")
    assert eventually(lambda: listener.rows("SELECT count(*), count(*) FILTER (WHERE message LIKE '%newer%') FROM t"), "an answer") == [[100, 100]]


@pytest.mark.parametrize("orderly, producers", [(0, 2), (6, 1)])
def test_a_producer_takes_23_short_runs_that_crash_and_any_that_stop_in_order(start_cluster, orderly, producers):
    """Without a spool no run draws a series, however slow the cluster is."""
    cluster = start_cluster()
    listener = Listener(cluster, "syslog_udp", spool_mib=0)
    for turn in range(26):
        log(listener, b"turn %d" % turn, 1)
        listener.settled()
        terminate(cluster) if turn < orderly else cluster.kill(PEER)
        cluster.restart(PEER)
    assert eventually(lambda: listener.rows(ONCE), "an answer") == [[26, 26]]
    assert f"{producers} producers of" in cluster.command("forget-producers", listener.table, "--prefix", "listener-")


@pytest.mark.parametrize("command", ["drain", "remove"])
def test_a_peer_is_not_done_until_its_spool_is_stored(start_cluster, tmp_path, command):
    cluster, said = start_cluster(peers=15), tmp_path / "said"
    listener = Listener(cluster, "syslog_udp", create=False)
    log(listener, b"waiting", 1)
    await_written(cluster, 1)
    with said.open("w") as file, program(cluster.binary, command, f"p{PEER}", "--cluster", cluster.directory, stderr=file) as leaving:
        eventually(lambda: f"only copy of records for {listener.table}" in said.read_text() or leaving.poll() is not None, "the cause")
        assert leaving.poll() is None, said.read_text()
        cluster.kill(PEER)
        eventually(lambda: "not known to have stored them" in said.read_text() or leaving.poll() is not None, "the silence to be named")
        assert leaving.poll() is None, said.read_text()
        cluster.restart(PEER)
        listener.create()
        assert leaving.wait(PATIENCE) == 0, said.read_text()
    assert eventually(lambda: cluster.ask(f"SELECT count(*) FROM {listener.table}", peer=0), "an answer")["rows"] == [[1]]


def test_removing_a_peer_that_is_down_says_that_its_spool_is_given_up(start_cluster):
    cluster = start_cluster(peers=15)
    cluster.kill(PEER)
    assert f"p{PEER}" in eventually(lambda: cluster.status(peer=0), "a status")["listeners"]["unheard_peers"]
    said = cluster.command("remove", f"p{PEER}")
    assert "spool on its disk are given up" in said and "no longer in the cluster" in said


def test_a_crash_beside_a_full_spool_counts_what_it_loses(cluster):
    listener, count = Listener(cluster, "syslog_udp", create=False, spool_mib=1), 1200
    send(listener, [b"<13>%s" % os.urandom(4000).hex().encode() for _ in range(count)], at_once=5)
    time.sleep(3)
    dropped = listener.counts()["queue_full"]
    cluster.kill(PEER)
    cluster.restart(PEER)
    listener.create()
    [[stored, distinct]] = listener.answer(ONCE)
    assert 0 < stored == distinct and stored + dropped + gauge(cluster, "left_uncommitted") >= count
