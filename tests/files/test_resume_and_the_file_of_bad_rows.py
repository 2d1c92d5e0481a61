"""`load --resume` destroys no lines that are not its own, and counts no row as stored that it had set aside."""
import re
import subprocess
from datetime import date, timedelta

import pytest

from cluster import eventually


def load(cluster, *arguments):
    done = subprocess.run([cluster.binary, "load", *map(str, arguments), "--cluster", cluster.directory], capture_output=True, text=True, timeout=60)
    return done.stdout + done.stderr


def name_in(output):
    return re.search(r"--resume (\w+)", output)[1]


@pytest.mark.parametrize("case", ["another_loads_bad_rows", "its_input", "control_not_resumed"])
def test_a_load_overwrites_no_file_that_it_did_not_write(cluster, tmp_path, case):
    cluster.ask(f"CREATE TABLE {case} (k INT, v INT)")
    monday, tuesday, bad = (tmp_path / name for name in ["monday.csv", "tuesday.csv", "bad.csv"])
    monday.write_text("k,v\n1,1\nmonday,2\n")
    tuesday.write_text("k,v\n3,3\ntuesday,4\n")
    load(cluster, case, monday, "--bad-rows", bad)
    stopped = load(cluster, case, tuesday, "--batch-rows", 1)
    file = tuesday if case == "its_input" else bad
    before = file.read_text()
    output = load(cluster, case, tuesday, "--batch-rows", 1, "--bad-rows", file, *([] if "control" in case else ["--resume", name_in(stopped)]))
    if case == "another_loads_bad_rows":
        file = tmp_path / "bad.csv.earlier-1"
        assert f"is kept as {file}" in output and bad.read_text() == "k,v\ntuesday,4\n"
    assert file.read_text() == before


@pytest.mark.parametrize("table, first, more", [("same", "x,2\n", ""), ("completed", "2", ",2\n"), ("further_on", "", "3,3\nx,2\n")])
def test_an_earlier_file_whose_lines_all_come_again_is_not_kept(cluster, tmp_path, table, first, more):
    cluster.ask(f"CREATE TABLE {table} (k INT, v INT)")
    file, bad = tmp_path / "in.csv", tmp_path / "bad.csv"
    file.write_text("k,v\n1,1\n" + first)
    name = name_in(load(cluster, table, file, "--batch-rows", 1, "--bad-rows", bad))
    if table == "further_on":  # as if it had been killed before it sent these rows
        bad.write_text("k,v\nx,2\n")
    file.write_text(file.read_text() + more)
    assert "has all" in load(cluster, table, file, "--batch-rows", 1, "--bad-rows", bad, "--resume", name)
    # A half-written row looks just like another load's short one, so its file stays.
    assert set(tmp_path.iterdir()) == {file, bad} | ({tmp_path / "bad.csv.earlier-1"} if table == "completed" else set())


@pytest.mark.parametrize("case", ["shorter_again", "without_the_flag", "control"])
def test_a_row_that_was_set_aside_for_its_time_is_not_called_stored(cluster, tmp_path, case):
    today, file, bad = date.today(), tmp_path / "in.csv", tmp_path / "bad.csv"
    cluster.ask(f"CREATE TABLE {case} (ts TIMESTAMP, v INT)")
    cluster.deliver(case, f"ts,v\n{today - timedelta(days=200)},1\n")
    cluster.ask(f"ALTER TABLE {case} SET (retention = '90 days')")
    eventually(lambda: cluster.rows(f"SELECT count(*) FROM {case}") == [[0]], "the old row to expire")
    cluster.ask(f"PURGE EXPIRED FROM {case}")
    cluster.ask(f"ALTER TABLE {case} SET (retention = '365 days')")
    file.write_text(f"ts,v\n{today - timedelta(days=100)},777\n{today},2\n")
    name = name_in(load(cluster, case, file, "--bad-rows", bad))
    if case == "shorter_again":
        cluster.ask(f"ALTER TABLE {case} SET (retention = '90 days')")
    output = load(cluster, case, file, "--resume", name, *([] if case == "without_the_flag" else ["--bad-rows", bad]))
    assert ",777" in bad.read_text() and "has all 2 rows" not in output
