"""Appends: the four formats, safe retries, and bodies that must be refused whole."""
import io
import json
import random
import struct
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import ARROW, CSV, NDJSON, PARQUET, Refused, refused

COLUMNS = ("id INT NOT NULL, ts TIMESTAMP, up BOOLEAN, port SMALLINT, big BIGINT, price DECIMAL(18, 2), "
           "ratio DOUBLE, note VARCHAR, day DATE")
ROWS = {
    "note": ['say "hej",\nö', "", None],
    "id": [1, 2, 3],
    "ts": [datetime(2027, 1, 4, 9, 15, 0, 250000), datetime(1969, 12, 31, 23, 59, 59, 999999), None],
    "up": [True, False, None],
    "port": [-32768, 32767, None],
    "big": [2 ** 63 - 1, -2 ** 63, None],
    "price": [Decimal("9999999999999999.99"), Decimal("-21.40"), None],
    "ratio": [0.1, float("-inf"), None],
    "day": [date(2027, 1, 4), date(1, 1, 1), None],
}
READ_BACK = ("SELECT id, min(ts), count(*) FILTER (WHERE up), count(up), min(port), min(big), min(price), min(ratio), "
             "min(note), min(day) FROM {} GROUP BY id ORDER BY id")
EXPECTED = [
    [1, "2027-01-04T09:15:00.250Z", 1, 1, -32768, 2 ** 63 - 1, "9999999999999999.99", 0.1, 'say "hej",\nö', "2027-01-04"],
    [2, "1969-12-31T23:59:59.999999Z", 0, 1, 32767, -2 ** 63, "-21.40", "-Infinity", "", "0001-01-01"],
    [3, None, 0, 0, None, None, None, None, None, None],
]


def arrow_stream(table, **options):
    sink = io.BytesIO()
    with pa.ipc.new_stream(sink, table.schema, options=pa.ipc.IpcWriteOptions(**options)) as writer:
        writer.write_table(table, max_chunksize=2)
    return sink.getvalue()


def parquet_file(table, **options):
    sink = io.BytesIO()
    pq.write_table(table, sink, **options)
    return sink.getvalue()


def retyped(**types):
    return pa.table({name: pa.array(values, types.get(name)) for name, values in ROWS.items()})


BODIES = {
    "csv": (CSV, 'note,id,ts,up,port,big,price,ratio,day\r\n'
                 '"say ""hej"",\nö",1,2027-01-04 09:15:00.250,true,-32768,9223372036854775807,9999999999999999.99,0.1,2027-01-04\r\n'
                 '"",2,1970-01-01T00:59:59.999999+01:00,false,32767,-9223372036854775808,-21.4,-Infinity,0001-01-01\r\n'
                 ',3,,,,,,,\r\n'),
    "ndjson": (NDJSON, '{"id": 1, "ts": "2027-01-04T09:15:00.25Z", "up": true, "port": -32768, "big": 9223372036854775807, '
                       '"price": 9999999999999999.99, "ratio": 0.1, "note": "say \\"hej\\",\\n\\u00f6", "day": "2027-01-04"}\n'
                       '{"note": "", "id": 2, "ts": "1969-12-31 23:59:59.999999", "up": false, "port": 32767, '
                       '"big": -9223372036854775808, "price": "-21.40", "ratio": "-Infinity", "day": "0001-01-01"}\n'
                       '{"id": 3, "note": null}'),
    "arrow": (ARROW, arrow_stream(retyped())),
    "arrow_views": (ARROW, arrow_stream(retyped(note=pa.string_view(), ts=pa.timestamp("ns", "UTC")), compression="lz4")),
    "arrow_dictionary": (ARROW, arrow_stream(retyped(note=pa.dictionary(pa.int8(), pa.string())), compression="zstd")),
    "parquet": (PARQUET, parquet_file(retyped())),
    "parquet_gzip": (PARQUET, parquet_file(retyped(note=pa.large_string()), compression="gzip", row_group_size=2)),
    "parquet_int96": (PARQUET, parquet_file(retyped(), use_deprecated_int96_timestamps=True, store_schema=False)),
}


def count(cluster, table, **options):
    return cluster.rows(f"SELECT count(*) FROM {table}", **options)[0][0]


@pytest.mark.parametrize("name", BODIES)
def test_every_type_survives_every_format(cluster, name):
    content_type, body = BODIES[name]
    cluster.ask(f"CREATE TABLE as_{name} ({COLUMNS})")
    assert cluster.deliver(f"as_{name}", body, content_type)["rows"] == 3
    assert cluster.rows(READ_BACK.format(f"as_{name}")) == EXPECTED


def test_an_acknowledgement_names_the_first_snapshot_that_holds_the_append(cluster):
    cluster.ask("CREATE TABLE steps (a INT, b INT)")
    snapshots = [cluster.deliver("steps", "a,b\n1,2\n3,4\n")["snapshot"] for _ in range(3)]
    for before, snapshot in enumerate(snapshots):
        assert count(cluster, "steps", snapshot=snapshot - 1) == 2 * before
        assert count(cluster, "steps", snapshot=snapshot) == 2 * before + 2


def test_a_retry_adds_nothing_at_any_peer(cluster):
    cluster.ask("CREATE TABLE retried (a INT, b INT)")

    def send(sequence, body="a,b\n1,2\n", **options):
        return cluster.append("retried", body, producer="switch-7", sequence=sequence, **options)

    with ThreadPoolExecutor(14) as pool:
        replies = list(pool.map(lambda peer: send(5, peer=peer), range(14)))
    assert replies == [replies[0]] * 14 and count(cluster, "retried") == 1

    assert refused(send, 9, "a,b\n1,x\n").code == "bad_rows"
    assert send(9)["snapshot"] > replies[0]["snapshot"], "a refused sequence may be used again"
    stale = refused(send, 5)
    assert (stale.status, stale.code) == (409, "stale_sequence")
    assert count(cluster, "retried") == 2


def test_a_body_without_rows_is_acknowledged(cluster):
    cluster.ask("CREATE TABLE idle (a INT, b INT)")
    assert cluster.append("idle", "a,b\n")["rows"] == 0
    assert count(cluster, "idle") == 0


def test_one_bad_value_refuses_the_append_and_is_named(cluster):
    cluster.ask("CREATE TABLE strict (a SMALLINT NOT NULL, b INT)")
    values = [1] * 40 + [40_000]
    table = pa.table({"b": values, "a": values})
    for content_type, body, place in [
        (CSV, "b,a\n" + "".join(f"{v},{v}\n" for v in values), "line 42"),
        (NDJSON, "".join(json.dumps({"a": v}) + "\n" for v in values), "line 41"),
        (ARROW, arrow_stream(table), "row 41"),
        (PARQUET, parquet_file(table), "row 41"),
    ]:
        error = refused(cluster.append, "strict", body, content_type)
        assert (error.status, error.code) == (400, "bad_rows")
        assert error.message.startswith(f"{place}, column a:")
    assert count(cluster, "strict") == 0


def test_a_body_of_64_mib_is_taken_and_no_more(cluster):
    cluster.ask("CREATE TABLE bulky (a BIGINT, b INT)")
    line = b"7," + b"0" * 1021 + b"\n"
    body = b"a,b" + b"\n" * 1021 + line * (2 ** 16 - 1)
    assert len(body) == 64 << 20
    assert refused(cluster.append, "bulky", body + b"\n").status == 413
    assert cluster.deliver("bulky", body)["rows"] == count(cluster, "bulky") == 2 ** 16 - 1


def test_bombs_are_refused_and_the_peer_lives(cluster):
    cluster.ask("CREATE TABLE bombed (a INT, b VARCHAR)")
    repeated = pa.table({"b": pa.DictionaryArray.from_arrays([0] * 5000, ["x" * (1 << 20)])})
    # A footer that announces two billion row groups.
    footer = b"\x15\x02\x19\x1c\x48\x01r\x15\x00\x00\x16\x00\x19\xfc\xff\xff\xff\xff\x07"
    for content_type, body in [
        (PARQUET, parquet_file(repeated, compression="brotli", store_schema=False)),
        (PARQUET, parquet_file(repeated, compression="zstd")),
        (PARQUET, b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1"),
        (ARROW, arrow_stream(repeated, compression="zstd")),
    ]:
        assert refused(cluster.append, "bombed", body, content_type, peer=0).code in ("too_large", "bad_rows")
    assert count(cluster, "bombed", peer=0) == 0


def test_fuzz_parquet_bodies(cluster):
    """The other formats are fuzzed in Rust. This one needs the binary, which reads it in a child process."""
    cluster.ask(f"CREATE TABLE fuzzed ({COLUMNS})")
    rng, stored = random.Random(4), 0
    for _ in range(200):
        body = bytearray(parquet_file(retyped(), compression="none", store_schema=False))
        for _ in range(rng.randint(1, 3)):
            at, damage = rng.randrange(len(body) - 8), rng.choice([rng.randbytes(1), b"\xff\xff\xff\xff\x07"])
            body[at:at + len(damage)] = damage
        try:
            stored += cluster.deliver("fuzzed", bytes(body), PARQUET)["rows"]
        except Refused as error:
            assert error.code in ("bad_rows", "too_large")
    assert 0 < stored < 600 and count(cluster, "fuzzed") == stored
