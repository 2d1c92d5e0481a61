"""A peer keeps to the disk and the processor time that it is given. test_memory.py has the same for memory."""
import contextlib
import itertools
import os
import random
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from cluster import ARROW, PARQUET, Refused, eventually

RESERVE_MIB = 64
ROWS = 200_000
TOTALS = "SELECT count(*), sum(a) FROM t"


def incompressible():
    """About 0.6 MiB for each peer, and the sum of its first column."""
    columns = [pa.Array.from_buffers(pa.int64(), ROWS, [None, pa.py_buffer(random.Random(seed).randbytes(8 * ROWS))])
               for seed in range(4)]
    rows, sink = pa.record_batch(columns, names=list("abcd")), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, rows.schema) as stream:
        stream.write_batch(rows)
    return sink.getvalue().to_pybytes(), sum(columns[0].to_pylist())


BODY, SUM = incompressible()


def create(cluster):
    eventually(lambda: cluster.ask("CREATE TABLE t (a BIGINT, b BIGINT, c BIGINT, d BIGINT)"), "a table")


def disk_mib(cluster, peer):
    total = 0
    for file in Path(cluster.peers[peer]["dir"]).rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total / 2 ** 20


def test_when_all_disks_are_at_their_cap_appends_are_refused_and_nothing_is_lost(start_cluster):
    cluster = start_cluster(flags=["--disk-mib", RESERVE_MIB + 20])
    create(cluster)
    acknowledged, table_id = 0, cluster.id_of("t")

    def is_refused():
        nonlocal acknowledged
        try:
            cluster.append("t", BODY, ARROW, producer="filler", sequence=acknowledged, table_id=table_id)
        except Refused as error:
            if error.code != "too_few_peers":
                raise
            return cluster.status()["peers"]["full"]
        acknowledged += 1
        assert max(disk_mib(cluster, peer) for peer in range(14)) < 20 + RESERVE_MIB / 2, "the reserve is not for rows"

    eventually(is_refused, "the disks to fill")
    cluster.ask("DROP TABLE t PURGE")
    create(cluster)
    eventually(lambda: not cluster.status()["peers"]["full"], "the table's room to be freed")
    acknowledged, table_id = 0, cluster.id_of("t")
    eventually(is_refused, "the disks to fill again")
    assert acknowledged > 5 and cluster.rows(TOTALS) == [[acknowledged * ROWS, acknowledged * SUM]]

    cluster.stop()
    cluster.start()
    before = acknowledged
    eventually(is_refused, "the files from before the restart to count")
    assert acknowledged < 2 * before
    cluster.kill(0, 4, 8, 12)
    assert eventually(lambda: cluster.rows(TOTALS), "an answer") == [[acknowledged * ROWS, acknowledged * SUM]]


def test_appends_go_round_a_peer_at_its_cap(start_cluster):
    cluster = start_cluster(peers=15, flags=["--grace-seconds", 3600])
    create(cluster)
    cluster.deliver("t", BODY, ARROW)
    small = max(range(15), key=lambda peer: disk_mib(cluster, peer))
    cluster.reconfigure(small, disk_mib=RESERVE_MIB + 8)
    cluster.await_whole()
    for _ in range(59):
        cluster.deliver("t", BODY, ARROW)
    eventually(lambda: cluster.status()["peers"]["full"] == [f"p{small}"], "status to name the peer")
    others = [disk_mib(cluster, peer) for peer in range(15) if peer != small]
    # It finishes the segment of its log that it has begun, about 9 MiB, and then seals those rows beside it.
    assert disk_mib(cluster, small) < 8 + 2 * 9 + 2 < sorted(others)[1]
    assert cluster.rows(TOTALS) == [[60 * ROWS, 60 * SUM]]


def test_a_peer_with_much_to_do_keeps_to_its_share_of_a_core(start_cluster):
    """It bounds processor time from above, so a slow machine cannot fail it."""
    cluster = start_cluster()
    create(cluster)
    cluster.deliver("t", BODY, ARROW)
    cluster.reconfigure(13, cpu_percent=20)

    def seconds_used():
        fields = Path(f"/proc/{cluster.peers[13]['pid']}/stat").read_text().rsplit(") ")[-1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    began, before = time.monotonic(), seconds_used()
    for number in itertools.takewhile(lambda _: seconds_used() - before < 1.5, itertools.count()):
        pairs = f"SELECT count(*) FROM generate_series(1, 3000) a, generate_series(1, 3000) b WHERE a + b > -{number}"
        assert cluster.rows(pairs, peer=13) == [[9_000_000]]
        assert cluster.rows(TOTALS + " WHERE b <> 0", peer=13) == [[ROWS, SUM]]
    # It may have saved up a second's share, and pays for its last piece of work afterwards.
    assert seconds_used() - before < 0.2 * (time.monotonic() - began + 1) + 0.4


def test_reading_parquet_counts_against_the_share(start_cluster):
    """Nearly all the work is the reader's, since the long column is ignored."""
    cluster = start_cluster()
    create(cluster)
    cluster.reconfigure(13, cpu_percent=20)
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table({"a": range(400), "long": [os.urandom(10_000).hex() for _ in range(400)]}), sink, compression="brotli", compression_level=1)
    file = sink.getvalue().to_pybytes()

    def seconds_used():
        fields = Path(f"/proc/{cluster.peers[13]['pid']}/stat").read_text().rsplit(") ")[-1].split()
        return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")

    began, before = time.monotonic(), seconds_used()
    while seconds_used() - before < 3:
        eventually(lambda: cluster.request("/v1/tables/t/rows?ignore=long", file, PARQUET, peer=13), "an acknowledgement")
    assert seconds_used() - before < 0.2 * (time.monotonic() - began + 1) + 0.6
