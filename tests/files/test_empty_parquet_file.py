"""A Parquet file without rows adds nothing, however its writer spells the empty list of row groups."""
import pyarrow as pa
import pyarrow.parquet as pq

from known_issues import BugShown, open_bug, shows_the_bug

NO_ROWS_AND_NO_GROUPS, AS_FASTPARQUET_WRITES_IT = b"\x16\x00\x19\x0c", b"\x16\x00\x19\x00"


@open_bug(3073, raises=BugShown)
def test_an_empty_part_does_not_keep_the_others_out(cluster, tmp_path):
    empty, full = tmp_path / "part-0.parquet", tmp_path / "part-1.parquet"
    rows = pa.table({"site": ["Oslo"], "bytes": [1200]})
    pq.write_table(rows, full)
    pq.ParquetWriter(empty, rows.schema, store_schema=False).close()
    assert empty.read_bytes().count(NO_ROWS_AND_NO_GROUPS) == 1
    empty.write_bytes(empty.read_bytes().replace(NO_ROWS_AND_NO_GROUPS, AS_FASTPARQUET_WRITES_IT))
    assert pq.read_table(empty).num_rows == 0
    cluster.ask("CREATE LOOKUP TABLE parts (site VARCHAR, bytes BIGINT)")
    with shows_the_bug():
        cluster.command("load", "parts", empty, full)
    assert cluster.rows("SELECT site, bytes FROM parts") == [["Oslo", 1200]]
