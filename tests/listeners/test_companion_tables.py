"""Counts that a table has no column for go to its companion, once each, however long they must wait for that table.

A leader of version 3 adds no column and makes no table. Without that binary, a full table and a taken name do the same.
"""
import contextlib
import shutil
import socket
import threading
import time
from pathlib import Path

import pytest

from cluster import eventually, refused
from listeners.datagrams import DST, FLOW, INTERVAL, SRC, flows, ip
from listeners.test_spool import await_written, run_on
from listeners.test_totals_across_an_upgrade import EVENT, OLD_BINARY, REASON, SENT, TOTAL
from listening import PEER, PORT, Listener, await_empty_spool, documented, shown_spool_files, spool_files, terminate

ENDS = {SRC: ip("192.0.2.1"), DST: ip("198.51.100.2"), INTERVAL: 1}
KINDS = {"total": (TOTAL, {REASON: 2}), "final": (TOTAL, {REASON: 3}), "update": (SENT, {EVENT: 5})}
FULL = ", ".join(["ts TIMESTAMP, src_ip VARCHAR, dst_ip VARCHAR, bytes BIGINT, sampling BIGINT", *(f"c{n} INT" for n in range(507))])


class Exporter:
    """Each report has a count that no other has, and comes with a delta of 1,000 bytes."""

    def __init__(self, listener, kinds):
        self.listener, self.kinds, self.sent = listener, kinds, []

    def send(self, count):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for _ in range(count):
                number = len(self.sent) + 1
                kind = self.kinds[number % len(self.kinds)]
                field, rest = KINDS[kind]
                for record in (ENDS | rest | {field: number}, FLOW | ENDS):
                    sender.sendto(flows(10, record, sequence=number), (self.listener.host, PORT))
                self.sent.append([number, kind, 1])
                time.sleep(0.002)

    @contextlib.contextmanager
    def sending(self):
        def run():
            while not done.is_set():
                self.send(10)

        done, thread = threading.Event(), threading.Thread(target=run)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()
        assert self.listener.settled().keys().isdisjoint({"no_column", "queue_full", "socket_full", "refused"})


def reports(listener, table=""):
    sql = f"SELECT reported_bytes, reported_as, count(*) FROM {table or listener.table + '_reported'} WHERE reported_as <> 'delta' GROUP BY 1, 2 ORDER BY 1"
    return listener.cluster.rows(sql)


def full_table_whose_companion_must_wait(cluster):
    listener = Listener(cluster, "netflow", create=False)
    cluster.ask(f"CREATE TABLE {listener.table} ({FULL})")
    cluster.ask(f"CREATE TABLE {listener.table}_reported (reported_bytes BIGINT, bytes BIGINT)")
    return listener, Exporter(listener, ["total", "update"])


def test_counts_wait_through_crashes_and_are_stored_once(start_cluster):
    cluster = start_cluster(peers=15)
    listener, exporter = full_table_whose_companion_must_wait(cluster)
    for _ in range(3):
        exporter.send(200)
        assert listener.settled() == {"received": 400, "stored": 400, "deferred": 200, "spooled": 200}
        cluster.kill(PEER)
        cluster.restart(PEER)
    eventually(lambda: shown_spool_files(cluster) == 3, "the files to be shown")
    saved = {file: file.read_bytes() for file in spool_files(cluster)}
    assert len(saved) == 3 and not any(b"192.0.2.1" in it or b"reported" in it for it in saved.values())
    assert cluster.rows(f"SELECT count(*) FROM {listener.table}_reported") == [[0]], "it is somebody else's table"

    with exporter.sending():
        cluster.ask(f"DROP TABLE {listener.table}_reported")
        with cluster.while_frozen(int(cluster.status()["catalog"]["leader"][1:])):
            time.sleep(3)
        eventually(lambda: not any(file.exists() for file in saved), "the first files to be sent")
    await_empty_spool(cluster)
    assert reports(listener) == exporter.sent

    cluster.kill(PEER)
    for file, content in saved.items():
        file.write_bytes(content)
    cluster.restart(PEER)
    await_empty_spool(cluster)
    assert reports(listener) == exporter.sent, "the files were committed, and their deletion was lost"
    assert listener.rows("SELECT count(*), sum(bytes) FROM t") == [[2 * len(exporter.sent), 1000 * len(exporter.sent)]]


@pytest.mark.parametrize("gets_columns", [False, True])
def test_counts_are_kept_before_their_rows_and_not_again_with_them(start_cluster, gets_columns):
    """With 13 peers the catalog works, and no rows can be appended."""
    cluster = start_cluster()
    listener, exporter = full_table_whose_companion_must_wait(cluster)
    cluster.kill(0)
    exporter.send(1)
    eventually(lambda: listener.counts().get("spooled") == 1 and len(spool_files(cluster)) == 2, "the counts and the rows to be written")
    eventually(lambda: [it["records"] for it in cluster.status(peer=PEER)["listeners"]["behind"]] == [2], "both rows to be written")
    cluster.ask(f"DROP TABLE {listener.table}_reported")
    if gets_columns:
        cluster.ask(f"DROP TABLE {listener.table}")
        listener.create()
    for _ in range(2):
        cluster.kill(PEER)
        cluster.restart(PEER)
    cluster.restart(0)
    await_empty_spool(cluster)
    assert reports(listener) == ([] if gets_columns else exporter.sent)
    assert listener.rows("SELECT count(*), sum(bytes) FROM t") == [[2, 1000]]
    if gets_columns:
        assert reports(listener, listener.table) == exporter.sent


def test_counts_that_two_copies_of_a_disk_have_kept_are_stored_once(start_cluster, tmp_path):
    cluster = start_cluster()
    listener, directory = Listener(cluster, "netflow", create=False), cluster.peers[PEER]["dir"]
    exporter = Exporter(listener, ["total", "update"])
    exporter.send(1)
    eventually(lambda: listener.counts().get("received") == 2, "the rows to be read")
    assert terminate(cluster) == 1
    shutil.copytree(directory, tmp_path / "older")
    cluster.ask(f"CREATE TABLE {listener.table} ({FULL})")
    cluster.kill(0)
    cluster.restart(PEER)
    eventually(lambda: listener.counts().get("spooled") == 1, "the counts to be written, while 13 peers take no rows")
    cluster.kill(PEER)
    shutil.copytree(directory, tmp_path / "newer")
    cluster.restart(0)
    for disk in ("older", "newer"):
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / disk, directory)
        cluster.restart(PEER)
        await_empty_spool(cluster)
        assert eventually(lambda: reports(listener), "the counts") == exporter.sent
        cluster.kill(PEER)


def test_a_copy_that_has_counts_without_their_rows_does_not_double_them(start_cluster, tmp_path):
    """Bug 2581."""
    cluster = start_cluster()
    listener = Listener(cluster, "netflow", create=False)
    exporter = Exporter(listener, ["total", "update"])
    exporter.send(1)
    await_written(cluster, 2)
    [rows] = spool_files(cluster)
    cluster.kill(0)
    cluster.ask(f"CREATE TABLE {listener.table} ({FULL})")
    eventually(lambda: listener.counts().get("spooled") == 1, "the counts to be written, while 13 peers take no rows")
    cluster.kill(PEER)
    for name in ("part", "whole"):
        shutil.copytree(cluster.peers[PEER]["dir"], tmp_path / name)
    (tmp_path / "part/spool" / rows.name).unlink()
    cluster.restart(0)
    for name in ("part", "whole"):
        run_on(cluster, tmp_path / name)
        cluster.kill(PEER)
    assert eventually(lambda: reports(listener), "the counts") == exporter.sent


def test_a_torn_file_and_a_removed_listener_lose_no_other_count(start_cluster):
    cluster = start_cluster()
    listener, exporter = full_table_whose_companion_must_wait(cluster)
    exporter.send(50)
    listener.settled()
    assert terminate(cluster) == 0
    [file] = spool_files(cluster)
    file.write_bytes(file.read_bytes() + b"\x40\x00\x00\x00 half of a record")
    file.with_name("00000000000000aa-1").write_bytes(b"half of a header")
    cluster.restart(PEER)
    cluster.reconfigure(PEER, listeners=[])
    eventually(lambda: shown_spool_files(cluster) == 1, "the sound file to wait")
    cluster.ask(f"DROP TABLE {listener.table}_reported")
    await_empty_spool(cluster)
    assert reports(listener) == exporter.sent


def test_counts_that_the_disk_cannot_keep_are_counted_and_their_rows_stored(start_cluster):
    cluster = start_cluster()
    listener, exporter = full_table_whose_companion_must_wait(cluster)
    Path(cluster.peers[PEER]["dir"], "spool").write_text("in the way")
    exporter.send(5)
    eventually(lambda: listener.settled() == {"received": 10, "stored": 10, "deferred": 5, "no_column": 5}, "the loss to be counted")


def test_status_names_a_companion_that_outlives_its_tables_rows(start_cluster):
    cluster = start_cluster()
    listener = Listener(cluster, "netflow", create=False)
    table, companion = listener.table, f"{listener.table}_reported"
    cluster.ask(f"CREATE TABLE {table} ({FULL})")
    Exporter(listener, ["total"]).send(1)
    eventually(lambda: listener.settled().get("spooled"), "the count to be spooled")
    await_empty_spool(cluster)
    for sql, is_named in [
        (f"ALTER TABLE {table} SET (retention = '30 days')", True),
        (f"ALTER TABLE {companion} SET (retention = '31 days')", True),
        (f"ALTER TABLE {companion} SET (retention = '30 days')", False),
        (f"DROP TABLE {table}", True),
        (f"CREATE TABLE {table} (ts TIMESTAMP, bytes BIGINT)", True),
        (f"DROP TABLE {companion}", False),
    ]:
        cluster.ask(cluster.dated(sql) if not sql.startswith("CREATE") else sql)
        assert cluster.status()["outliving_companions"] == [companion] * is_named, sql
        assert (f"{companion} outlives" in cluster.command("status")) == is_named


@pytest.mark.skipif(not OLD_BINARY, reason="SHARDCOUNT_VERSION_3 must name the binary of 80fad5c5")
def test_an_upgrade_under_load_with_a_way_back(start_cluster, binary):
    def switch(program, *peers):
        for peer in peers:
            if peer == PEER:
                assert terminate(cluster) == 0
            else:
                cluster.kill(peer)
            cluster.peers[peer]["argv"][0] = str(program)
            cluster.restart(peer)

    cluster = start_cluster(peers=15, binary=OLD_BINARY)
    listener = Listener(cluster, "netflow")
    exporter = Exporter(listener, list(KINDS))
    switch(binary, PEER)
    with exporter.sending():
        switch(OLD_BINARY, int(cluster.status()["catalog"]["leader"][1:]))
        eventually(lambda: len(exporter.sent) > 3000, "a busy while")
    cluster.kill(PEER)
    cluster.restart(PEER)
    switch(OLD_BINARY, PEER)
    switch(binary, PEER)
    assert listener.rows("SELECT count(*), sum(bytes) FROM t") == [[2 * len(exporter.sent), 1000 * len(exporter.sent)]]
    assert spool_files(cluster)
    assert refused(reports, listener).code == "unknown_table"

    with exporter.sending():
        switch(binary, *range(PEER), PEER + 1)
    await_empty_spool(cluster)
    spooled = listener.counts().get("spooled")
    exporter.send(30)
    assert listener.settled().get("spooled") == spooled and not spool_files(cluster), "the table has its columns now"
    assert sorted(reports(listener) + reports(listener, listener.table)) == exporter.sent
    assert listener.rows("SELECT count(*), sum(bytes) FROM t") == [[2 * len(exporter.sent), 1000 * len(exporter.sent)]]
    both = documented("UNION ALL").replace("FROM t_reported", f"FROM {listener.table}_reported")
    assert listener.rows(both) == [[max(number for number, kind, _ in exporter.sent if kind != "update")]]
