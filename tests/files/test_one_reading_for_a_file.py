"""However a file is cut into appends or resumed, `load` reads it in one way and keeps its values, or says why it cannot."""
import gzip
import re
import subprocess

import pytest
from saved_files import NAMES

from cluster import PATIENCE, Refused


@pytest.fixture
def table():
    return next(NAMES)


@pytest.fixture
def load(cluster, tmp_path, table):
    def run(text, *flags):
        (file := tmp_path / "in.csv").write_text(text)
        argv = [cluster.binary, "load", table, file, *map(str, flags), "--cluster", cluster.directory]
        return subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE, check=False)

    return run


def resume(done):
    return "--resume", re.search(r"--resume (\w+)", done.stderr)[1]


@pytest.mark.parametrize("separator", ["\t", ";"], ids=["tabs", "semicolons"])
@pytest.mark.parametrize("batch_rows", [1, 2, 100])
def test_later_appends_are_read_as_the_first(cluster, table, load, batch_rows, separator):
    cluster.ask(f"CREATE TABLE {table} (day DATE, amount DOUBLE, note VARCHAR)")
    text = 'day;amount;note\n31/01/2027;9,5;a\n01/02/2027;12.000;1.234\n"02/03/2027"; 1,125 ;01/02/2027\n'
    done = load(text.replace(";", separator), "--batch-rows", batch_rows)
    assert done.returncode == 0, done.stderr
    assert cluster.rows(f"SELECT day, sum(amount), min(note) FROM {table} GROUP BY 1 ORDER BY 1") == [
        ["2027-01-31", 9.5, "a"], ["2027-02-01", 12_000, "1.234"], ["2027-03-02", 1.125, "01/02/2027"]]


def test_new_rows_are_read_as_those_before_them(cluster, table, load):
    cluster.ask(f"CREATE TABLE {table} (day DATE, n INT)")
    first = load("day,n\n31/01/2027,1\n")
    assert load("day,n\n31/01/2027,1\n01/02/2027,2\n", *resume(first)).returncode == 0
    assert cluster.rows(f"SELECT max(day), sum(n) FROM {table}") == [["2027-02-01", 3]]


def test_a_file_is_not_read_as_the_one_before_it(cluster, tmp_path, table, load):
    cluster.ask(f"CREATE TABLE {table} (day DATE, n INT)")
    (second := tmp_path / "second.csv").write_text("day,n\n01/02/2027,2\n")
    assert "second.csv, line 2, column day: the day or the month" in load("day,n\n31/01/2027,1\n", second).stderr


@pytest.mark.parametrize("resumed", [False, True])
def test_a_load_stops_where_its_reading_of_a_point_proves_doubtful(cluster, table, load, resumed):
    cluster.ask(f"CREATE TABLE {table} (n INT, amount DOUBLE)")
    start = "n\tamount\n1\t12.000\n"
    done = load(start + "2\t9,5\n", *(resume(load(start)) if resumed else ["--batch-rows", 1]))
    assert done.returncode == 1 and "were read with a decimal point" in done.stderr, done.stderr


@pytest.mark.parametrize("first, later", [("1.1", "1.10"), ("7", "007"), ("0.5", "9007199254740993"), ("7", "192.168.178.100")])
def test_a_guessed_column_changes_no_later_value(cluster, table, load, first, later):
    done = load(f"n,code\n1,{first}\n2,{later}\n", "--create", "--batch-rows", 1)
    assert done.returncode == 1 and "line 3, column code: the column was guessed" in done.stderr, done.stderr
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[1]]


def test_a_list_does_not_multiply_another_guessed_column(load):
    done = load("vlans\trtt\n10,20\t12.250\n30,40\t11.125\n", "--create")
    assert done.returncode == 1 and "line 2, column rtt: the mark may set off" in done.stderr, done.stderr


def test_bad_rows_do_not_replace_the_input(cluster, tmp_path, table, load):
    cluster.ask(f"CREATE TABLE {table} (n INT, m INT)")
    text = "n,m\n1,2\n"
    assert "is an input" in load(text, *resume(load(text)), "--bad-rows", tmp_path / "in.csv").stderr
    assert (tmp_path / "in.csv").read_text() == text


def test_nothing_is_stored_from_a_damaged_pipe(cluster, table):
    cluster.ask(f"CREATE TABLE {table} (n INT, m INT)")
    damaged = gzip.compress(b"n,m\n7,1000\n" + b"1,2\n" * 500_000, compresslevel=0).replace(b"7,1000", b"7,9000")
    argv = [cluster.binary, "load", table, "-", "--format", "csv", "--cluster", cluster.directory]
    assert b"checksum" in subprocess.run(argv, input=damaged, capture_output=True, timeout=PATIENCE, check=False).stderr
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[0]]


@pytest.mark.parametrize("again", ["site,app", '"site","app"', "\ufeffsite,app"])
def test_a_repeated_header_of_text_columns_is_refused(cluster, table, again):
    cluster.ask(f"CREATE TABLE {table} (site VARCHAR, app VARCHAR)")
    with pytest.raises(Refused, match=r"line 3.*repeats the header"):
        cluster.append(table, f"site,app\nOslo,web\n{again}\nBergen,mail\n".encode())


@pytest.mark.parametrize("batch_rows", [1, 2, 100])
@pytest.mark.parametrize("last, is_a_row", [("Total,7.5", False), ("Summe,7.5", False), ("Total,7.54", False), ("Total,9", True)])
def test_totals_are_known_by_their_sum_across_appends(cluster, tmp_path, table, load, batch_rows, last, is_a_row):
    cluster.ask(f"CREATE TABLE {table} (firm VARCHAR, litres DOUBLE)")
    done = load(f"firm,litres\nEsso,1\nShell,2.5\nAral,4\n{last}\n", "--batch-rows", batch_rows, "--bad-rows", tmp_path / "bad.csv")
    assert done.returncode == 0, done.stderr
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[3 + is_a_row]]
    assert (tmp_path / "bad.csv").read_text() == ("" if is_a_row else f"firm,litres\n{last}\n")


def test_bad_rows_sets_aside_only_bad_rows(cluster, tmp_path):
    cluster.ask("CREATE TABLE dated (day DATE, v INT)")
    (tmp_path / "in.csv").write_text("day,v\n13/01/2027,1\n14/01/2027,1\n01/02/2027,1\n02/02/2027,oops\n")
    cluster.command("load", "dated", tmp_path / "in.csv", "--bad-rows", tmp_path / "bad.csv")
    assert (tmp_path / "bad.csv").read_text() == "day,v\n02/02/2027,oops\n"


def test_bad_rows_goes_on_past_one_date_with_the_month_first(cluster, tmp_path):
    cluster.ask("CREATE TABLE mixed (day DATE, v INT)")
    lines = [*(f"{day}/01/2027,0" for day in range(13, 19)), "01/02/2027,1", "02/25/2027,2"]
    (tmp_path / "in.csv").write_text("day,v\n" + "\n".join(lines) + "\n")
    cluster.command("load", "mixed", tmp_path / "in.csv", "--bad-rows", tmp_path / "bad.csv")
    assert cluster.rows("SELECT count(*) FROM mixed WHERE v = 0") == [[6]]
