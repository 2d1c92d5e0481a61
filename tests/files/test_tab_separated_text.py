"""Text between tabs or bars is stored as its writer meant it, or refused with the option that says how it was written. Bug 1824."""
import csv
import io
import itertools
import subprocess

import pytest

from analyst import log_in
from cluster import CSV, refused

NUMBERS = itertools.count()
COLUMNS = "n INT, message VARCHAR, host VARCHAR"
TEXTS = ["plain", "", None, '"quoted"', 'say "hi"', '"cut', "tab\there", "a|b", "two\nlines\r", "DOMAIN\\nancy", "\\N", "end\\", "ø\b\v\f"]
either_separator = pytest.mark.parametrize("separator", ["\t", "|"], ids=["tabs", "bars"])


def new_table(cluster, columns=COLUMNS):
    cluster.ask(f"CREATE TABLE {(table := f'messages{next(NUMBERS)}')} ({columns})")
    return table


def stored(cluster, table):
    return [text for _, text in cluster.rows(f"SELECT n, max(message) FROM {table} GROUP BY 1 ORDER BY 1")]


@pytest.fixture
def load(cluster, tmp_path):
    def run(text, *flags, columns=COLUMNS):
        """The messages that are stored, and what a load that failed has said."""
        table, file = new_table(cluster, columns), tmp_path / "log.tsv"
        file.write_bytes(text.encode())
        argv = [cluster.binary, "load", "--cluster", cluster.directory, *flags, table, file]
        done = subprocess.run(argv, capture_output=True, text=True, check=False)
        return stored(cluster, table), done.stderr if done.returncode else None

    return run


def as_they_are(messages, separator="\t"):
    return "".join(f"{n}{separator}{text}\n" for n, text in [("n", "message"), *enumerate(messages)])


@either_separator
@pytest.mark.parametrize("batch_rows", ["1", "100"])
def test_no_line_is_swallowed(cluster, load, separator, batch_rows):
    text = as_they_are(messages := ['"uplink to', "up", "down", 'moved to rack 19"', "up"], separator)
    rows, failure = load(text, "--batch-rows", batch_rows)
    assert rows == [] and "--quoting none" in failure
    assert load(text, "--batch-rows", batch_rows, "--quoting", "none") == (messages, None)
    error = refused(cluster.append, table := new_table(cluster), text)
    assert error.code == "bad_rows" and "line 2, column message" in str(error) and "quoting=none" in str(error)
    cluster.request(f"/v1/tables/{table}/rows?quoting=none", text, CSV)
    assert stored(cluster, table) == messages


@either_separator
def test_text_with_one_reading_needs_no_option(cluster, load, separator):
    text = as_they_are(messages := ['"GET / HTTP/1.1" 200', 'rack 19"', 'user "ops" left', "C:\\Users\\tom", "DOMAIN\\ops"], separator)
    assert load(text) == (messages, None)
    cluster.append(table := new_table(cluster), text)
    assert stored(cluster, table) == messages


@pytest.mark.parametrize("batch_rows", ["1", "100"])
@pytest.mark.parametrize("good", [["up", "down", 'user "ops" left', "up"], ["up", "down"]], ids=["other_quotes", "never_closed"])
def test_only_the_unclear_line_is_set_aside(load, tmp_path, good, batch_rows):
    bad = tmp_path / "bad.tsv"
    assert load(as_they_are(['"uplink to', *good]), "--bad-rows", bad, "--batch-rows", batch_rows) == (good, None)
    assert bad.read_text() == 'n\tmessage\n0\t"uplink to\n'


@pytest.mark.parametrize("batch_rows", ["1", "100"])
def test_the_rest_of_a_quoted_value_is_no_row(load, tmp_path, batch_rows):
    rows, failure = load('message\tn\n"two\nlines"\t1\n', "--bad-rows", tmp_path / "bad.tsv", "--batch-rows", batch_rows)
    assert rows == [] and "lines 2 to 3" in failure and "--quoting csv" in failure


@pytest.mark.parametrize("batch_rows", ["1", "2"])
def test_nor_is_its_middle_when_an_append_ends_there(load, tmp_path, batch_rows):
    rows, failure = load('n\tmessage\n1\t"pasted:\n5\tup\n6\tdown\nend"\n', "--bad-rows", tmp_path / "bad.tsv", "--batch-rows", batch_rows)
    assert rows == [] and "lines 2 to 5" in failure


@either_separator
@pytest.mark.parametrize("quotes", [csv.QUOTE_MINIMAL, csv.QUOTE_NONNUMERIC], ids=["where_needed", "in_the_header_too"])
def test_what_a_spreadsheet_quoted(load, separator, quotes):
    messages, file = [it for it in TEXTS if it], io.StringIO()
    csv.writer(file, delimiter=separator, quoting=quotes).writerows([("n", "message"), *enumerate(messages)])
    assert load(file.getvalue(), "--quoting", "csv") == (messages, None)
    rows, failure = load(file.getvalue())
    assert (rows == [] and "--quoting csv" in failure) if quotes == csv.QUOTE_MINIMAL else (rows, failure) == (messages, None)


def copied(cluster, texts, options):
    literals = ("NULL" if it is None else f"'{it}'" for it in texts)
    rows = ", ".join(f"({n}, {it}::VARCHAR)" for n, it in enumerate(literals))
    with log_in(cluster) as session, session.cursor().copy(f"COPY (SELECT * FROM (VALUES {rows}) AS t (n, message)) TO STDOUT ({options})") as copy:
        return b"".join(map(bytes, copy)).decode()


@pytest.mark.parametrize("delimiter", ["\t", "|", ","], ids=["tabs", "bars", "commas"])
def test_what_copy_wrote_is_loaded_as_it_was(cluster, load, delimiter):
    text = copied(cluster, TEXTS, f"HEADER, DELIMITER '{delimiter}'")
    assert load(text, "--quoting", "backslash", "--batch-rows", "3") == (TEXTS, None)
    cluster.request(f"/v1/tables/{(table := new_table(cluster))}/rows?quoting=backslash", text, CSV)
    assert stored(cluster, table) == TEXTS


def test_and_so_is_its_csv(cluster, load):
    assert load(copied(cluster, TEXTS, "HEADER, FORMAT csv")) == (TEXTS, None)


@pytest.mark.parametrize("text", [None, "DOMAIN\\ops", "tab\there", '"quoted"', "two\nlines"])
def test_without_the_option_no_text_of_copy_is_changed(cluster, load, text):
    rows, failure = load(copied(cluster, ["plain", text], "HEADER"))
    assert rows == [] and "line 3, column message" in failure and "--quoting backslash" in failure


def test_one_column_of_copy(load):
    assert load("message\na,b\\tc\n", "--quoting", "backslash") == (["a,b\tc"], None)


def test_numbers_and_dates_have_one_reading(load):
    assert load('n\tmessage\tday\n"1"\ta\t\\N\n2\tb\t"2027-01-04"\n', columns=COLUMNS + ", day DATE") == (["a", "b"], None)


def test_a_row_of_nulls_that_are_spelt_out_is_no_unused_line(load):
    assert load("n\tmessage\n\\N\t\\N\n", "--quoting", "backslash") == ([None], None)


def test_an_unknown_escape_is_a_bad_row(load):
    rows, failure = load(as_they_are(["C:\\Users"]), "--quoting", "backslash")
    assert rows == [] and "line 2, column message: expected an escape" in failure
