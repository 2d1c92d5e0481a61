"""Every line of CSV is stored whole, or is refused. Bugs 3011 and 3024."""
import itertools
import re
import subprocess

import pytest

from clients_tools import connect
from cluster import PATIENCE, refused

NUMBERS = itertools.count()


def new_table(cluster, columns):
    cluster.ask(f"CREATE LOOKUP TABLE {(table := f'lines{next(NUMBERS)}')} ({columns})")
    return table


def rows(cluster, table):
    return cluster.rows(f"SELECT * FROM {table} ORDER BY 1")


def test_an_appends_first_row_is_no_header(cluster, tmp_path):
    table = new_table(cluster, "name VARCHAR, site VARCHAR")
    (file := tmp_path / "names.csv").write_text("name\nfirst\nsecond\nname;site\nx;y\n")
    cluster.command("load", table, file, "--batch-rows", 2)
    assert rows(cluster, table) == [[name, None] for name in ("first", "name;site", "second", "x;y")]


@pytest.mark.parametrize("header", ["place,95th,99th", "place,4xx,5xx"])
def test_a_second_header_whose_names_begin_with_digits_ends_a_load(cluster, tmp_path, header):
    table = new_table(cluster, "site VARCHAR, rx BIGINT, tx BIGINT")
    (file := tmp_path / "joined.csv").write_text(f"site,rx,tx\na,1,2\n{header}\nb,5000,9000\n")
    assert "line 3: this line may be a second header" in cluster.command("load", table, file, "--bad-rows", tmp_path / "bad.csv", ok=False)
    assert rows(cluster, table) == []


@pytest.mark.parametrize("batch_rows", [1, 100])
def test_a_line_that_is_still_being_written_waits_for_a_resumed_load(cluster, tmp_path, batch_rows):
    table, file = new_table(cluster, "site VARCHAR, bytes BIGINT"), tmp_path / "log.csv"
    with file.open("w") as writer:
        writer.write("site,bytes\na,1\nb,12")
        writer.flush()
        said = cluster.command("load", table, file, "--batch-rows", batch_rows, ok=False)
        assert "line 3 has no end" in said and rows(cluster, table) == [["a", 1]]
        writer.write("345")
    cluster.command("load", table, file, "--batch-rows", batch_rows, "--resume", re.search(r"--resume (\w+)", said)[1])
    assert rows(cluster, table) == [["a", 1], ["b", 12345]]


def test_a_writer_may_hand_its_file_over_and_a_class_is_a_text(cluster, tmp_path):
    table = new_table(cluster, "host VARCHAR, class VARCHAR, n INT")
    with (tmp_path / "rows").open("w+") as file:
        file.write("host,class,n\na,5xx,1\nb,4xx,timeout\nc,2xx,3")
        file.seek(0)
        argv = [cluster.binary, "load", table, "-", "--format", "csv", "--bad-rows", tmp_path / "bad.csv", "--cluster", cluster.directory]
        subprocess.run(argv, stdin=file, check=True, timeout=PATIENCE)
    assert rows(cluster, table) == [["a", "5xx", 1], ["c", "2xx", 3]]


def test_totals_amid_the_rows_of_a_body_are_refused(cluster):
    table = new_table(cluster, "site VARCHAR, n BIGINT")
    assert refused(cluster.append, table, "site,n\na,100\nb,217\nTotal,317\nc,4\n").code == "bad_rows"
    cluster.append(table, "site,n\na,100\nb,217\nTotal,316\nc,4\n")
    assert cluster.rows(f"SELECT count(*), sum(n) FROM {table}") == [[4, 637]]


@pytest.mark.parametrize("quoting", [[], ["--quoting", "backslash"]], ids=["unsaid", "backslash"])
def test_a_value_that_goes_on_after_a_backslash_is_stored_or_set_aside_whole(cluster, tmp_path, quoting):
    table, row = new_table(cluster, "note VARCHAR, switch_id INT"), "do\\\nnot\\\nreboot\t5\n"
    (file := tmp_path / "notes.tsv").write_text(f"note\tswitch_id\n{row}spare\t3\n")
    cluster.command("load", table, file, *quoting, "--batch-rows", 1, "--bad-rows", bad := tmp_path / "bad.tsv")
    if not quoting:
        assert rows(cluster, table) == [["spare", 3]] and bad.read_text() == f"note\tswitch_id\n{row}"
        cluster.command("load", table, bad, "--quoting", "backslash")
    assert rows(cluster, table) == [["do\nnot\nreboot", 5], ["spare", 3]]


def copy_out(cluster, query, file):
    with connect(cluster) as connection, connection.cursor().copy(f"COPY ({query}) TO STDOUT (HEADER)") as copy:
        file.write_bytes(b"".join(copy))
    return file


def test_copy_of_one_column_needs_its_quoting_under_any_name_but_csv(cluster, tmp_path):
    table = new_table(cluster, "name VARCHAR")
    file = copy_out(cluster, r"SELECT 'a\b' AS name UNION ALL SELECT NULL", tmp_path / "names.txt")
    assert refused(cluster.append, table, file.read_bytes(), "text/tab-separated-values").code == "bad_rows"
    assert "--quoting backslash" in cluster.command("load", table, file, "--format", "csv", ok=False)
    cluster.command("load", table, file, "--format", "csv", "--quoting", "backslash")
    assert rows(cluster, table) == [[r"a\b"], [None]]


@pytest.mark.parametrize(("columns", "query", "row"), [
    ("id INT, name VARCHAR", "1 AS id, '' AS name", [1, ""]), ("name VARCHAR NOT NULL, site VARCHAR", "'' AS name, '' AS site", ["", ""]),
    ("name VARCHAR NOT NULL", "'' AS name", [""])])
def test_the_empty_strings_of_a_copy_without_nulls_stay_so(cluster, tmp_path, columns, query, row):
    table, file = new_table(cluster, columns), copy_out(cluster, f"SELECT {query}", tmp_path / "names.tsv")
    said = cluster.command("load", table, file, ok=False)
    assert "the empty string if COPY wrote it" in said and "--quoting backslash" in said
    assert "quoting=backslash" in str(refused(cluster.append, table, file.read_bytes(), "text/tab-separated-values"))
    cluster.command("load", table, file, "--quoting", "backslash")
    assert rows(cluster, table) == [row]


def test_a_pipes_last_line_needs_its_end(cluster):
    table = new_table(cluster, "site VARCHAR, bytes BIGINT")
    said = cluster.command("load", table, "-", "--format", "csv", input="site,bytes\na,1\nb,12", ok=False)
    assert "line 3 has no end" in said and rows(cluster, table) == [["a", 1]]
    cluster.command("load", table, "-", "--format", "csv", "--resume", re.search(r"--resume (\w+)", said)[1], input="site,bytes\na,1\nb,12345\n")
    assert rows(cluster, table) == [["a", 1], ["b", 12345]]
