"""Makes small files in many forms, and loads them."""
import io
import itertools
import os
import re
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq

from cluster import PATIENCE, Refused

HEADER = ["ts", "site", "bytes", "loss"]
ROWS = [["2027-01-04 09:15:00", "Oslo", "900", "9.5"], ["2027-01-13 17:00:00", "Bergen", "12000", "10.25"], ["2027-03-02 23:59:00", "Oslo", "64", "0.5"]]
COLUMNS = "ts TIMESTAMP, site VARCHAR, bytes BIGINT, loss DOUBLE"
QUESTION = "SELECT count(*), max(ts), max(bytes), max(loss) FROM {}"
RIGHT = [[3, "2027-03-02T23:59:00Z", 12000, 10.25]]
NAMES = (f"made{number}" for number in itertools.count())


def csv(*lines, separator=",", end="\n"):
    return "".join(separator.join(line) + end for line in lines)


def with_column(place, change):
    return [[change(value) if at == place else value for at, value in enumerate(row)] for row in ROWS]


def objects():
    return [{"ts": ts, "site": site, "bytes": int(size), "loss": float(loss)} for ts, site, size, loss in ROWS]


def load(cluster, file, content, guessed, *flags):
    """What `load` printed, less the table's definition and the file's name. Then the answer to QUESTION, or None if the load failed."""
    table = next(NAMES)
    file.write_bytes(content if isinstance(content, bytes) else content.encode())
    if not guessed:
        cluster.ask(f"CREATE TABLE {table} ({COLUMNS})")
    argv = [cluster.binary, "load", "--cluster", cluster.directory, *["--create"] * guessed, *flags, table, file]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE, env=os.environ | {"RUST_BACKTRACE": "0"})
    said = re.sub(r"(?s)CREATE TABLE.*?\n\);?|If this load stops[^\n]*", "", done.stdout + done.stderr).replace(str(file), "FILE").strip()
    try:
        return said, None if done.returncode else cluster.rows(QUESTION.format(table))
    except Refused as error:
        return said, error.message


def parquet(rows_in_footer=None, **options):
    """ROWS. The footer's total may be set to 0, while each row group keeps its own count."""
    file = io.BytesIO()
    pq.write_table(pa.Table.from_pylist(objects()), file, store_schema=False, **options)
    content = file.getvalue()
    if rows_in_footer is not None:
        # In Thrift: the 64-bit field num_rows, and then the start of the list of row groups.
        content, changes = re.subn(rb"\x16\x06(?=\x19[\x1c\x3c]\x19\x4c)", bytes([0x16, 2 * rows_in_footer]), content)
        assert changes == 1 and pq.read_metadata(io.BytesIO(content)).num_rows == rows_in_footer
    assert pq.read_table(io.BytesIO(content)).num_rows == len(ROWS)
    return content
