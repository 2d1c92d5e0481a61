"""A file's instants stay instants under `--create`, and a Parquet file without rows adds nothing. Bugs 3029 and 3073."""
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import PARQUET

TEXTS = {
    "csv": "zoned,bare\n2027-01-04T00:30:00+01:00,2027-01-03 23:30:00\n",
    "ndjson": '{"zoned": "2027-01-03T23:30:00Z", "bare": "2027-01-03T23:30:00"}\n',
}


@pytest.mark.parametrize("suffix", ["parquet", *TEXTS])
def test_only_times_with_a_zone_are_counted_by_the_sessions_day(cluster, tmp_path, suffix):
    table, file, time = f"calls_{suffix}", tmp_path / f"calls.{suffix}", [datetime(2027, 1, 3, 23, 30, tzinfo=UTC)]
    if suffix in TEXTS:
        file.write_text(TEXTS[suffix])
    else:
        pq.write_table(pa.table({"zoned": pa.array(time, pa.timestamp("us", "Europe/Oslo")), "bare": pa.array(time, pa.timestamp("us"))}), file)
    cluster.command("load", table, file, "--create")
    answer = cluster.ask_with({"sql": f"SELECT max(zoned::DATE), max(bare::DATE) FROM {table}", "time_zone": "Europe/Oslo"})
    assert answer["rows"] == [["2027-01-04", "2027-01-03"]]


def test_an_empty_part_as_fastparquet_writes_it(cluster, tmp_path):
    """Its empty list of row groups names no kind of element."""
    empty, full, rows = tmp_path / "part-0.parquet", tmp_path / "part-1.parquet", pa.table({"site": ["Oslo"], "bytes": [1200]})
    pq.write_table(rows, full)
    pq.ParquetWriter(empty, rows.schema, store_schema=False).close()
    before, after = empty.read_bytes().split(b"\x16\x00\x19\x0c")
    empty.write_bytes(before + b"\x16\x00\x19\x00" + after)
    cluster.ask("CREATE LOOKUP TABLE parts (site VARCHAR, bytes BIGINT)")
    cluster.command("load", "parts", empty, full)
    cluster.append("parts", empty.read_bytes(), PARQUET)
    assert cluster.rows("SELECT site, bytes FROM parts") == [["Oslo", 1200]]
