"""Promise 124 (bug 1049): a line that fits the table is a row."""
import pytest

COUNTS = [1, 1, 2, 5, 3] * 200


@pytest.mark.parametrize("way", ["load", "bad_rows", "http"])
@pytest.mark.parametrize("case, key", [("metric", "rx_packets_total"), ("path", "/users/all"), ("words", "all sites"), ("control", "rx_packets")])
def test_every_row_is_stored(cluster, tmp_path, way, case, key):
    table, file = f"{way}_{case}", tmp_path / "counts.csv"
    cluster.ask(f"CREATE TABLE {table} (k VARCHAR, v BIGINT)")
    file.write_text("k,v\n" + "".join(f"{key},{count}\n" for count in COUNTS))
    if way == "http":
        cluster.append(table, file.read_text().replace(",", "\t"))
    else:
        cluster.command("load", table, file, *["--bad-rows", tmp_path / "bad.csv"] * (way == "bad_rows"))
    assert cluster.rows(f"SELECT count(*), sum(v) FROM {table}") == [[len(COUNTS), sum(COUNTS)]]


@pytest.mark.parametrize("table, rows", [("doubling", "a,256\nb,256\nc,512\nd,1024\n"), ("worded", "total in,1\ntotal out,1\nlost,1\ntotal sent,3\n")])
def test_so_is_a_last_row_whose_sum_may_be_chance(cluster, tmp_path, table, rows):
    cluster.ask(f"CREATE TABLE {table} (k VARCHAR, v BIGINT)")
    (file := tmp_path / "sizes.csv").write_text("k,v\n" + rows)
    cluster.command("load", table, file)
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[4]]
