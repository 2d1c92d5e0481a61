"""Every spelling that docs/http.md lists is read as text in every format. Promises 122, 123, 125 and 216."""
import gzip
import io
import itertools
import json
import subprocess

import pyarrow as pa
import pyarrow.parquet
import pytest

from cluster import ARROW, CSV, NDJSON, PARQUET, PATIENCE, refused

TABLES = (f"t{number}" for number in itertools.count())
DATES = ["2027-01-04", "2027/1/4", "04.01.2027", "4 Jan 2027", "January 4, 2027"]
SPELLINGS = {
    "BOOLEAN": {case(word): value for value, words in [(True, "true t yes y on 1"), (False, "false f no n off 0")]
                for word in words.split() for case in (str.lower, str.upper, str.title)},
    "INT": {"-21": -21, "-21.00": -21, "1e3": 1000},
    "DECIMAL(9, 2)": {"-21.40": "-21.40", "1e3": "1000.00"},
    "DOUBLE": {"0.1": 0.1, "NaN": "NaN", "Infinity": "Infinity", "-Infinity": "-Infinity"},
    "DATE": dict.fromkeys(DATES, "2027-01-04") | {day: day for day in ("0001-01-01", "9999-12-31")},
    "TIMESTAMP": {f"{day} {time}": "2027-01-04T09:15:00Z" for day in DATES for time in ("09:15", "9:15 AM", "10:15+01:00")}
    | {"2027-01-04 09:15:00.250": "2027-01-04T09:15:00.250Z", "2027-01-04T23:59:59.999999999Z": "2027-01-04T23:59:59.999999Z"},
}
INEXACT = [("INT", "1.5"), ("DECIMAL(9, 2)", "0.1251"), ("DATE", "10000-01-01"), ("DATE", "2027-02-29")]


def separated(rows, separator):
    return "".join(separator.join(f'"{it}"' if separator in it else it for it in line) + "\n" for line in [rows[0], *map(dict.values, rows)]).encode()


def written(rows, writer):
    table, sink = pa.Table.from_pylist(rows), io.BytesIO()
    with writer(sink, table.schema) as writing:
        writing.write_table(table)
    return sink.getvalue()


FORMATS = {
    CSV: lambda rows: separated(rows, ","),
    "text/tab-separated-values": lambda rows: separated(rows, "\t"),
    NDJSON: lambda rows: "\n".join(map(json.dumps, rows)).encode(),
    "application/json": lambda rows: json.dumps(rows).encode(),
    ARROW: lambda rows: written(rows, pa.ipc.new_stream),
    PARQUET: lambda rows: written(rows, pyarrow.parquet.ParquetWriter),
}
PACKINGS = [bytes, gzip.compress, lambda body: pa.compress(body, "zstd", asbytes=True)]


def create(cluster, kind):
    cluster.ask(f"CREATE TABLE {(table := next(TABLES))} (id INT, value {kind}, spare INT)")
    return table


def body(content_type, texts):
    """Its names are in another case than the table's."""
    return FORMATS[content_type]([{"VALUE": text, "Id": str(number)} for number, text in enumerate(texts)])


def stored(cluster, table):
    return cluster.rows(f"SELECT value, count(*) FROM {table} GROUP BY id, value ORDER BY id")


@pytest.mark.parametrize("kind", SPELLINGS)
def test_each_spelling_has_its_value_in_every_format(cluster, kind):
    table = create(cluster, kind)
    for content_type in FORMATS:
        cluster.deliver(table, body(content_type, SPELLINGS[kind]), content_type)
    assert stored(cluster, table) == [[value, len(FORMATS)] for value in SPELLINGS[kind].values()]


@pytest.mark.parametrize(("kind", "text"), INEXACT)
def test_nothing_is_rounded_in_any_format(cluster, kind, text):
    table = create(cluster, kind)
    assert {refused(cluster.deliver, table, body(content_type, [text]), content_type).code for content_type in FORMATS} == {"bad_rows"}
    assert stored(cluster, table) == []


def test_epoch_gives_the_unit(cluster):
    table = create(cluster, "TIMESTAMP")
    for power, unit in enumerate(["s", "ms", "us", "ns"]):
        cluster.request(f"/v1/tables/{table}/rows?epoch={unit}", body(CSV, [str(86_401 * 1000 ** power)]), CSV)
    assert stored(cluster, table) == [["1970-01-02T00:00:01Z", 4]]


def pipe(cluster, table, name, content):
    argv = [cluster.binary, "load", table, "-", "--format", name, "--cluster", cluster.directory]
    return subprocess.run(argv, input=content, timeout=PATIENCE, check=False).returncode


@pytest.mark.parametrize(("name", "content_type"), [("csv", CSV), ("ndjson", NDJSON), ("ndjson", "application/json"), ("arrow", ARROW)])
def test_load_reads_a_pipe_however_it_is_packed(cluster, name, content_type):
    table = create(cluster, "INT")
    assert [pipe(cluster, table, name, pack(body(content_type, ["5", "6"]))) for pack in PACKINGS] == [0, 0, 0]
    assert stored(cluster, table) == [[5, 3], [6, 3]]


def test_anything_after_an_arrow_stream_fails_a_load(cluster):
    stream = body(ARROW, ["5"])
    assert [pipe(cluster, create(cluster, "INT"), "arrow", stream + more) for more in (b"", b"x", stream)] == [0, 1, 1]
