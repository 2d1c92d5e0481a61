"""Another load's bad rows are kept, however like this one's, and a shown view is valid SQL (bugs 1205 and 1043)."""
import re
import subprocess

import pytest

CASES = {"prefix": ("x,2\n", "x,25\n"), "cut_short": ("3\n", "tuesday,4\n"), "repeated": ("x,2\n" * 3, "x,2\n"), "control": ("x,2\n", "x,35\n")}


@pytest.mark.parametrize("case", CASES)
def test_another_loads_bad_rows_are_kept(cluster, tmp_path, case):
    cluster.ask(f"CREATE TABLE {case} (k INT, v INT)")
    monday, tuesday, bad = (tmp_path / name for name in ["monday.csv", "tuesday.csv", "bad.csv"])
    monday.write_text("k,v\n1,1\n" + CASES[case][0] + "2,2\n")
    tuesday.write_text("k,v\n3,3\n" + CASES[case][1])
    load(cluster, case, monday, "--bad-rows", bad)
    before = bad.read_text().splitlines()[1:]
    assert before == CASES[case][0].splitlines()
    name = re.search(r"--resume (\w+)", load(cluster, case, tuesday, "--batch-rows", 1))[1]
    load(cluster, case, tuesday, "--batch-rows", 1, "--bad-rows", bad, "--resume", name)
    after = [line for file in tmp_path.glob("bad.csv*") for line in file.read_text().splitlines()]
    assert after.count(before[0]) >= len(before), after


def load(cluster, *arguments):
    done = subprocess.run([cluster.binary, "load", *map(str, arguments), "--cluster", cluster.directory], capture_output=True, text=True, timeout=60)
    return done.stdout + done.stderr


@pytest.mark.parametrize("table, blank", [("tight", ""), ("control_blank", " ")])
def test_a_shown_view_can_be_made_again(cluster, table, blank):
    cluster.ask(f"CREATE LOOKUP TABLE {table} AS SELECT 1 AS k")
    cluster.ask(f'CREATE VIEW {table}_view AS SELECT * FROM "{table}"{blank}WHERE k = 1')
    cluster.ask(f"ALTER TABLE {table} ADD COLUMN v INT")
    shown = cluster.rows(f"SHOW CREATE TABLE {table}_view")[0][-1]
    cluster.ask(f"DROP VIEW {table}_view")
    cluster.ask(shown)
    assert cluster.rows(f"SELECT * FROM {table}_view") == [[1]]
