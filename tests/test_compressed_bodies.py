"""Bodies may be compressed. One that unpacks to gigabytes is too large, and harms no peer."""
import gzip
import io
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import ARROW, CSV, PARQUET, refused

COMPRESS = {"gzip": gzip.compress, "zstd": lambda body: pa.compress(body, "zstd", asbytes=True)}


@pytest.mark.parametrize("encoding", COMPRESS)
def test_a_compressed_body_is_stored_whole_or_not_at_all(cluster, encoding):
    cluster.ask(f"CREATE TABLE {encoding} (a INT, b VARCHAR)")
    body = COMPRESS[encoding](b"a,b\n" + b"1,x\n" * 50_000) + COMPRESS[encoding](b"2,y\n")
    headers = {"Content-Encoding": encoding}
    assert refused(cluster.deliver, encoding, body[:-3], headers=headers).code == "bad_rows"
    assert refused(cluster.deliver, encoding, body, headers={"Content-Encoding": "br"}).code == "bad_request"
    cluster.deliver(encoding, body, headers=headers)
    assert cluster.rows(f"SELECT count(*), sum(a) FROM {encoding}") == [[50_001, 50_002]]


def written(table, times, writer):
    file = io.BytesIO()
    with writer(file, table.schema) as writing:
        for _ in range(times):
            writing.write_table(table)
    return file.getvalue()


def bombs():
    def parquet(**options):
        return lambda file, schema: pq.ParquetWriter(file, schema, store_schema=False, write_statistics=False, **options)

    def arrow(file, schema):
        return pa.ipc.new_stream(file, schema, options=pa.ipc.IpcWriteOptions(compression="zstd"))

    one_string = pa.table({"b": pa.DictionaryArray.from_arrays([0] * 5000, ["x" * (1 << 20)])})
    many_rows = pa.table({"a": pa.repeat(0, 1 << 20)})
    one_page = pa.table({"b": ["x" * (400 << 20)]})
    yield written(one_string, 1, parquet(compression="zstd")), PARQUET, {}
    yield written(many_rows, 130, parquet(compression="zstd")), PARQUET, {}
    for codec in ("zstd", "gzip"):
        yield written(one_page, 1, parquet(compression=codec, compression_level=1, use_dictionary=False)), PARQUET, {}
    yield written(one_string, 1, arrow), ARROW, {}
    yield written(many_rows, 130, arrow), ARROW, {}
    for encoding, compress in COMPRESS.items():
        yield compress(b"a,b\n") + compress(b"1,x\n" * (1 << 20)) * 500, CSV, {"Content-Encoding": encoding}


def test_many_bombs_at_once_are_too_large_and_cost_the_peer_little_memory(cluster):
    cluster.ask("CREATE TABLE bombed (a INT, b VARCHAR)")
    cluster.deliver("bombed", "a,b\n1,x\n", peer=5)
    before = cluster.memory_mib(5, "VmHWM")

    def send(bomb):
        body, content_type, headers = bomb
        assert len(body) < 4 << 20
        return refused(cluster.deliver, "bombed", body, content_type, headers=headers, peer=5).error

    with ThreadPoolExecutor(32) as pool:
        errors = list(pool.map(send, list(bombs()) * 4))
    assert [error for error in errors if error["code"] != "too_large"] == []
    assert cluster.memory_mib(5, "VmHWM") < before + 80
    assert cluster.rows("SELECT count(*) FROM bombed", peer=5) == [[1]]
