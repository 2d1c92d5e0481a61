"""Sound files, as Polars and pandas write them, are loaded."""
import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import PARQUET


def loads(cluster, file, rows):
    cluster.command("load", file.stem, file, "--create")
    assert cluster.rows(f"SELECT count(*) FROM {file.stem}") == [[rows]]


def test_a_large_batch_of_strings(cluster, tmp_path):
    """Polars writes all its strings as views. Each slice of such a batch keeps all of the batch's buffers."""
    table = pa.table({"k": range(200_000), "j": [1] * 200_000, "s": pa.array([f"{n:400}" for n in range(200_000)], pa.string_view())})
    with pa.ipc.new_stream(file := tmp_path / "views.arrows", table.schema) as writer:
        writer.write_table(table)
    loads(cluster, file, 200_000)


def test_wide_rows(cluster, tmp_path):
    pq.write_table(pa.table({"k": range(3000), "j": range(3000), "s": [f"{n:30000}" for n in range(3000)]}), file := tmp_path / "wide.parquet")
    loads(cluster, file, 3000)


@pytest.mark.parametrize("way", ["load", "http"])
def test_a_categorical_with_other_values_in_each_row_group(cluster, tmp_path, way):
    groups = 20
    frame = lambda group: pa.Table.from_pandas(pandas.DataFrame({"k": range(1000), "j": group, "s": pandas.Categorical([f"{group}-{n % 100}" for n in range(1000)])}))
    with pq.ParquetWriter(file := tmp_path / f"{way}{groups}.parquet", frame(0).schema) as writer:
        for group in range(groups):
            writer.write_table(frame(group))
    assert pq.read_table(file).num_rows == 1000 * groups
    if way == "load":
        return loads(cluster, file, 1000 * groups)
    cluster.ask(f"CREATE TABLE {file.stem} (k INT, j INT, s VARCHAR)")
    assert cluster.append(file.stem, file.read_bytes(), PARQUET)["rows"] == 1000 * groups


POLARS_FILE = "4152524f5731000004000000f2ffffff140000000400010000000a000b0008000a000400f8ffffff0c0000000800080000000400020000003400000004000000c0ffffff2000000010000000080000000102000000000000b8ffffff40000000010000000100000062000000ecffffff3800000020000000180000000102000010001200040010001100080000000c0000000000f4ffffff400000000100000008000900040008000100000061000000ffffffffb000000004000000ecffffff800000000000000014000000040003000c001300100012000c000400eaffffff02000000000000005c0000001000000000000a00140004000c0010000400000000000000000000000000000000000000000000000000000010000000000000004000000000000000000000000000000040000000000000001000000000000000000000000200000002000000000000000000000000000000020000000000000000000000000000000100000000000000020000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000003000000000000000400000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000ffffffff0000000004000000ecffffff400000003800000014000000040000000c0012001000040008000c0001000000b000000000000000b80000000000000080000000000000000000000000000000f8ffffff0c0000000800080000000400020000003400000004000000c0ffffff2000000010000000080000000102000000000000b8ffffff40000000010000000100000062000000ecffffff3800000020000000180000000102000010001200040010001100080000000c0000000000f4ffffff40000000010000000800090004000800010000006100d20000004152524f5731"


def test_an_arrow_file_from_polars(cluster, tmp_path):
    """`DataFrame({"a": [1, 2], "b": [3, 4]}).write_ipc(file)`. Its first schema has no length before it; its index is sound."""
    (file := tmp_path / "polars.arrow").write_bytes(bytes.fromhex(POLARS_FILE))
    assert pa.ipc.open_file(file).read_all().num_rows == 2
    loads(cluster, file, 2)
