"""An append at each documented limit is stored exactly, and one just past it stores nothing. Promises 112, 121, 124 and 125."""
import gzip
import io

import pyarrow as pa
import pytest

from cluster import ARROW, NDJSON, refused

HOUR = 3_600_000_000


def arrow(**columns):
    table, sink = pa.table(columns), io.BytesIO()
    with pa.ipc.new_stream(sink, table.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
        writer.write_table(table, max_chunksize=1 << 16)
    return sink.getvalue()


def test_rows(cluster):
    most = 16_777_216
    cluster.ask("CREATE TABLE many (up BOOLEAN, down BOOLEAN)")
    assert refused(cluster.deliver, "many", arrow(up=pa.repeat(True, most + 1)), ARROW).code == "too_large"
    cluster.deliver("many", arrow(up=pa.repeat(True, most)), ARROW)
    assert cluster.rows("SELECT count(*), count(up), count(down) FROM many") == [[most, most, 0]]


def test_different_hours(cluster):
    def hours(count):
        return arrow(ts=pa.array(range(0, count * HOUR, HOUR), pa.timestamp("us")))

    most = 250_000
    cluster.ask("CREATE TABLE spread (ts TIMESTAMP, n INT, FAMILY (ts), FAMILY (n))")
    assert refused(cluster.deliver, "spread", hours(most + 1), ARROW).code == "too_large"
    cluster.deliver("spread", hours(most), ARROW)
    assert cluster.rows("SELECT count(*), count(DISTINCT ts) FROM spread") == [[most, most]]


def test_decoded_bytes(cluster):
    def mebibytes(count):
        return arrow(**dict.fromkeys("ab", pa.repeat(3, count << 16)))

    cluster.ask("CREATE TABLE wide (a BIGINT NOT NULL, b BIGINT NOT NULL)")
    assert refused(cluster.deliver, "wide", mebibytes(129), ARROW).code == "too_large"
    cluster.deliver("wide", mebibytes(127), ARROW)
    assert cluster.rows("SELECT count(*), sum(a) FROM wide") == [[127 << 16, 3 * 127 << 16]]


def test_unpacked_bytes(cluster):
    cluster.ask("CREATE TABLE packed (a BIGINT, b INT)")
    body, headers = b"a,b" + b"\n" * 1021 + (b"7," + b"0" * 1021 + b"\n") * 65_535, {"Content-Encoding": "gzip"}
    assert len(body) == 64 << 20
    assert refused(cluster.deliver, "packed", gzip.compress(body + b"\n", 1), headers=headers).code == "too_large"
    cluster.deliver("packed", gzip.compress(body, 1), headers=headers)
    assert cluster.rows("SELECT sum(a) FROM packed") == [[7 * 65_535]]


@pytest.mark.parametrize("name", ["p" * 200, "%C3%B6" * 100], ids=["ascii", "two_bytes_each"])
def test_a_producers_name(cluster, name):
    cluster.ask("CREATE TABLE IF NOT EXISTS named (a INT, b INT)")
    [[before]] = cluster.rows("SELECT count(*) FROM named")
    assert refused(cluster.append, "named", "a\n1\n", producer=f"{name}p", sequence=1).code == "bad_request"
    first, retry = (cluster.append("named", "a\n1\n", producer=name, sequence=1) for _ in range(2))
    assert first == retry and cluster.rows("SELECT count(*) FROM named") == [[before + 1]]


def test_ignored_names(cluster):
    def send(names):
        return cluster.request(f"/v1/tables/picky/rows?ignore={','.join(f'k{n}' for n in range(names))}", '{"a": 1, "k0": 2, "k99": 3}', NDJSON)

    cluster.ask("CREATE TABLE picky (a INT, b INT)")
    assert refused(send, 101).code == "bad_request"
    send(100)
    assert cluster.rows("SELECT sum(a), count(b) FROM picky") == [[1, 0]]


def test_strings_in_one_slice(cluster):
    def row(each):
        return "a,b,c\n" + ",".join(["x" * each] * 3)

    cluster.ask("CREATE TABLE wordy (a VARCHAR, b VARCHAR, c VARCHAR)")
    assert refused(cluster.deliver, "wordy", row(3_900_000)).code == "too_large"
    cluster.deliver("wordy", row(3_666_000))
    assert cluster.rows("SELECT sum(length(a)), sum(length(b)), sum(length(c)) FROM wordy") == [[3_666_000] * 3]


def test_lines_of_a_title(cluster):
    cluster.ask("CREATE TABLE titled (a INT, b INT)")
    assert refused(cluster.deliver, "titled", "Traffic in winter\n" * 32 + "a,b\n1,2\n").code == "bad_rows"
    cluster.deliver("titled", "Traffic in winter\n" * 31 + "a,b\n1,2\n")
    assert cluster.rows("SELECT count(*), sum(b) FROM titled") == [[1, 2]]
