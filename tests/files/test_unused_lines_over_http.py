"""Promises 9, 122 and 124 (bug 1049): over HTTP an empty row may be a spreadsheet's unused line, and is refused."""
import itertools

import pytest

from cluster import NDJSON, refused

NUMBERS = itertools.count()
COLUMNS = "site VARCHAR, bytes BIGINT"
SAVED = {
    "byte_order_mark": "\ufeffsite,bytes\r\nOslo,1\r\n,\r\n,\r\n",
    "semicolons": "site;bytes\r\nOslo;1\r\n;\r\nBergen;2\r\n",
    "title": "Traffic,\r\nsite,bytes\r\n,\r\nOslo,1\r\n,",
    "unused_columns": "site;bytes;;\r\nOslo;1;;\r\n;;;\r\nBergen;2;;\r\n",
    "unused_columns_with_commas": "site,bytes,\nOslo,1,\n,,\nBergen,2,\n",
    "tabs": "site\tbytes\r\nOslo\t1\r\n\t\r\nBergen\t2\r\n",
    "saved_on_unix": "site;bytes\nOslo;1\n;\nBergen;2\n",
    "a_blank_first_line": "\r\nsite,bytes\r\n,\r\nOslo,1\r\n,\r\n",
    "rfc_4180": "site,bytes\r\nOslo,1\r\n,\r\nBergen,2\r\n",
    "plain_and_last": "site,bytes\nOslo,1\n,\n,",
}


def new_table(cluster, columns=COLUMNS):
    cluster.ask(f"CREATE TABLE {(name := f't{next(NUMBERS)}')} ({columns})")
    return name


@pytest.mark.parametrize("form", SAVED)
def test_a_spreadsheets_unused_line_is_refused(cluster, form):
    table = new_table(cluster)
    error = refused(cluster.append, table, SAVED[form])
    assert error.code == "bad_rows" and "line 3," in str(error) and "spreadsheet" in str(error)
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[0]]


def test_a_first_row_of_only_tabs_is_a_spreadsheets_too(cluster):
    assert refused(cluster.append, new_table(cluster), "\t\r\nsite\tbytes\r\nOslo\t1\r\n\t\r\n").code == "bad_rows"


@pytest.mark.parametrize("form", SAVED)
@pytest.mark.parametrize("batch_rows", ["1", "100"])
def test_load_stores_them_if_it_is_told_to(cluster, tmp_path, form, batch_rows):
    table = new_table(cluster)
    (file := tmp_path / "rows.csv").write_bytes(SAVED[form].encode())
    cluster.command("load", table, str(file), "--empty-rows", "store", "--batch-rows", batch_rows)
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[3]]


@pytest.mark.parametrize("columns, body, rows", [
    pytest.param("site VARCHAR, app VARCHAR", 'site,app\n"",""\n', 1, id="empty_strings"),
    pytest.param(COLUMNS, "\ufeffsite\r\nOslo\r\n\r\nBergen\r\n", 3, id="one_column"),
    pytest.param(COLUMNS, '\ufeffsite,bytes\r\n,1\r\n"",\r\n"a\r\n,\r\nb",\r\n\r\n', 3, id="no_empty_line"),
    pytest.param("site VARCHAR NOT NULL, bytes BIGINT", SAVED["byte_order_mark"], 1, id="skipped_for_not_null"),
])
def test_other_bodies_are_taken(cluster, columns, body, rows):
    assert cluster.append(new_table(cluster, columns), body)["rows"] == rows


def test_a_row_of_nulls_is_sent_as_the_refusal_says(cluster):
    table = new_table(cluster)
    assert "`{}` in NDJSON" in str(refused(cluster.append, table, "site,bytes\n,\n"))
    cluster.append(table, "{}\n", NDJSON)
    assert cluster.rows(f"SELECT count(*), count(site), count(bytes) FROM {table}") == [[1, 0, 0]]
