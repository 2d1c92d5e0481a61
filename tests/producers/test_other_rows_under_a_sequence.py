"""A 200 means that these very rows are stored: only a true retry gets the first reply."""
import gzip
import io
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import ARROW, CSV, NDJSON, PARQUET, Refused, eventually, refused

TABLE = "CREATE TABLE {} (ts TIMESTAMP, v INT, s VARCHAR, b BOOLEAN)"
# A line of only commas is refused, so the row of NULLs spells one of them out.
ROWS = "v,s,b\n1,ab,true\nNULL,,\n0,c,false\n"


def test_other_rows_under_the_latest_sequence_are_refused(cluster):
    """A switch restarts after an acknowledgement and before it has saved its counter."""
    cluster.ask(TABLE.format("restarted"))
    first = cluster.append("restarted", "v\n1\n", producer="switch-17", sequence=812)
    stale = refused(cluster.append, "restarted", "v\n1000\n", producer="switch-17", sequence=812)
    assert (stale.status, stale.code, stale.error["latest"]) == (409, "stale_sequence", 812)
    assert cluster.append("restarted", "v\n1\n", producer="switch-17", sequence=812) == first
    cluster.append("restarted", "v\n1000\n", producer="switch-17", sequence=stale.error["latest"] + 1)
    assert cluster.rows("SELECT sum(v) FROM restarted") == [[1001]]


def test_the_smallest_difference_makes_them_other_rows(cluster):
    cluster.ask(TABLE.format("near"))
    cluster.append("near", ROWS, producer="p", sequence=1)
    changes = [("NULL,,\n", it) for it in ("0,,\n", ',"",\n', ",,false\n", "")] + [("false\n", "false\nNULL,,\n"), ("true", "false")]
    others = [ROWS.replace(*change) for change in changes]
    others += ["v,s,b\n", "v,s,b\n0,c,false\nNULL,,\n1,ab,true\n", "v,s,b\n1,a,true\nNULL,,\n0,bc,false\n"]
    for body in others:
        assert refused(cluster.append, "near", body, producer="p", sequence=1).code == "stale_sequence", body
    cluster.append("near", "v\n", producer="p", sequence=2)
    assert refused(cluster.append, "near", ROWS, producer="p", sequence=2).code == "stale_sequence"
    assert cluster.rows("SELECT count(*) FROM near") == [[3]]


def test_the_same_rows_are_a_retry_in_any_format_at_any_peer_and_after_a_new_column(cluster):
    cluster.ask(TABLE.format("same"))
    first = cluster.append("same", ROWS, producer="p", sequence=1)
    rows = pa.table({"b": [True, True, None, False, True], "s": ["x", "ab", None, "c", "y"], "v": [9, 1, None, 0, 9]}).slice(1, 3)
    arrow, parquet = io.BytesIO(), io.BytesIO()
    with pa.ipc.new_stream(arrow, rows.schema) as stream:
        stream.write_table(rows, max_chunksize=2)
    pq.write_table(rows, parquet)
    bodies = [(ROWS, CSV), ('b,ts,s,v\r\nT,,"ab",1.0\r\n,NULL,,\r\n0,,c,0\r\n', CSV), (arrow.getvalue(), ARROW), (parquet.getvalue(), PARQUET),
              ('{"v": 1, "s": "ab", "b": true}\n{}\n{"v": 0, "s": "c", "b": false}\n', NDJSON)]
    for column in "added", "also_added":
        for peer in range(len(cluster.peers)):
            assert cluster.append("same", *bodies[peer % len(bodies)], producer="p", sequence=1, peer=peer) == first
        cluster.ask(f"ALTER TABLE same ADD COLUMN {column} VARCHAR")
    assert cluster.append("same", gzip.compress(ROWS.encode()), producer="p", sequence=1, headers={"Content-Encoding": "gzip"}) == first
    assert cluster.rows("SELECT count(*) FROM same") == [[3]]


@pytest.mark.parametrize("table, first", [("full_one", "v\n1\n"), ("empty_one", "v\n")])
def test_unreadable_rows_are_no_retry_after_a_new_column(cluster, table, first):
    cluster.ask(TABLE.format(table))
    cluster.append(table, first, producer="p", sequence=1)
    cluster.ask(f"ALTER TABLE {table} ADD COLUMN added INT")
    assert refused(cluster.append, table, "v\nmany\n", producer="p", sequence=1).code == "stale_sequence"
    assert refused(cluster.append, table, "v\nmany\n", producer="p", sequence=2).code == "bad_rows"


def test_of_senders_that_race_for_a_sequence_only_the_winner_is_acknowledged(cluster):
    def stored(peer):
        try:
            eventually(lambda: cluster.append("raced", f"v\n{1 << peer}\n", producer="p", sequence=1, peer=peer), "a verdict")
            return 1 << peer
        except Refused as error:
            assert error.code == "stale_sequence"
            return 0

    cluster.ask(TABLE.format("raced"))
    with ThreadPoolExecutor(12) as pool:
        acknowledged = sum(pool.map(stored, range(12)))
    assert cluster.rows("SELECT count(*), sum(v) FROM raced") == [[1, acknowledged]]
