"""`load` stores no other value for a period, a version, or a NULL under a partition's folder. Bug 3303."""
import pandas

from cluster import PARQUET, refused


def test_a_data_frames_periods_are_no_numbers(cluster, tmp_path):
    pandas.DataFrame({"n": [1, 2], "v": pandas.period_range("2027-01", periods=2, freq="M")}).to_parquet(file := tmp_path / "a.parquet")
    assert "to_timestamp()" in cluster.command("load", "months", file, "--create", ok=False)
    cluster.ask("CREATE TABLE months (n INT, v BIGINT)")
    assert "to_timestamp()" in cluster.command("load", "months", file, ok=False)
    assert refused(cluster.append, "months", file.read_bytes(), PARQUET).code == "bad_rows"
    cluster.command("load", "months", file, "--ignore", "v")


def test_a_folder_fills_no_null_that_the_file_has_itself(cluster, tmp_path):
    (folder := tmp_path / "v=Oslo").mkdir()
    (file := folder / "a.ndjson").write_text('{"n": 1, "v": "Bergen"}\n\n{"n": 2, "V": null}\n{"n": 3, "m": null}\n')
    for table, constraint in [("parted", ""), ("strict", "NOT NULL")]:
        cluster.ask(f"CREATE LOOKUP TABLE {table} (n INT, m INT, v VARCHAR {constraint})")
    cluster.command("load", "parted", file)
    assert cluster.rows("SELECT v FROM parted ORDER BY n") == [["Bergen"], [None], ["Oslo"]]
    assert "line 3, column v" in cluster.command("load", "strict", file, ok=False)


def test_versions_stay_text(cluster, tmp_path):
    (file := tmp_path / "a.csv").write_text("v,day\n2024.1.2,2024.01.02\n2024.3.1,2024.03.01\n")
    cluster.command("load", "versions", file, "--create")
    assert cluster.rows("SELECT min(v), min(day) FROM versions") == [["2024.1.2", "2024-01-02"]]
