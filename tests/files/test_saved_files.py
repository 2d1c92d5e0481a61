"""Files as people and programs save them."""
import json
import re

import pytest
from saved_files import COLUMNS, HEADER, NAMES, QUESTION, RIGHT, ROWS, csv, load, objects, parquet, with_column

from cluster import CSV, NDJSON, PARQUET, Refused

either_way = pytest.mark.parametrize("guessed", [False, True], ids=["existing", "guessed"])


def cases(names, **named):
    return pytest.mark.parametrize(names, named.values(), ids=named)


@either_way
@cases("name, content", csv=("in.csv", csv(HEADER, *ROWS)), ndjson=("in.ndjson", "\n".join(map(json.dumps, objects()))))
def test_control(cluster, tmp_path, name, content, guessed):
    assert load(cluster, tmp_path / name, content, guessed)[1] == RIGHT


@cases("total", control=None, footer_says_0=0)
def test_parquet_is_loaded_whole_or_refused(cluster, tmp_path, total):
    said, rows = load(cluster, tmp_path / "in.parquet", parquet(total), guessed=False)
    assert rows in (RIGHT, None), said


def test_parquet_is_appended_whole_or_refused(cluster):
    cluster.ask(f"CREATE TABLE appended ({COLUMNS})")
    try:
        assert cluster.append("appended", parquet(0), PARQUET)["rows"] == 3
    except Refused as error:
        assert error.code == "bad_rows"


@cases("content, cause",
       two_files_joined=(csv(HEADER, *ROWS[:2], HEADER, ROWS[2]), r"line 4|header"),
       total_row=(csv(HEADER, *ROWS, ["Total", "", "12964", ""]), r"line 5"),
       no_header=(csv(*ROWS), r"header"),
       times_with_slashes=(csv(HEADER, *with_column(0, lambda it: it.replace("-", "/"))), r"\bts\b"),
       missing_number=(csv(HEADER, *with_column(2, lambda it: it.replace("64", "n/a"))), r"line 4|column \W?bytes"))
def test_a_guess_is_right_or_says_what_is_odd(cluster, tmp_path, content, cause):
    said, rows = load(cluster, tmp_path / "in.csv", content, guessed=True)
    assert rows == RIGHT or re.search(cause, said), (rows, said)


@either_way
@cases("content",
       numbers_padded_as_by_nfdump=csv(HEADER, *with_column(3, lambda it: it.rjust(9))),
       space_after_each_comma=csv(HEADER, *ROWS, separator=", "),
       times_without_seconds=csv(HEADER, *with_column(0, lambda it: it[:-3])))
def test_forms_with_one_meaning_are_read(cluster, tmp_path, content, guessed):
    said, rows = load(cluster, tmp_path / "in.csv", content, guessed)
    assert rows == RIGHT, (rows, said)


@either_way
@cases("name, content, cause",
       semicolons=("in.csv", csv(HEADER, *ROWS, separator=";"), r"semicolon|separat|delimit"),
       title_above_the_header=("in.csv", "Traffic in winter\n" + csv(HEADER, *ROWS), r"header"),
       json_array=("in.json", json.dumps(objects(), indent=2), r"array"))
def test_other_layouts_are_read_or_named(cluster, tmp_path, name, content, cause, guessed):
    said, rows = load(cluster, tmp_path / name, content, guessed)
    assert rows == RIGHT or rows is None and re.search(cause, said), (rows, said)


def test_a_guessed_table_takes_the_json_that_it_was_guessed_from(cluster, tmp_path):
    content = "\n".join(json.dumps(it | {"as_path": []}) for it in objects())
    said, rows = load(cluster, tmp_path / "in.ndjson", content, guessed=True)
    assert rows == RIGHT, said


def times(*spellings):
    return [[time, *row[1:]] for time, row in zip(spellings, ROWS, strict=True)]


@cases("name, content",
       semicolons_and_decimal_commas=("in.csv", csv(HEADER, *ROWS, separator=";").replace(".", ",").replace("12000", "12.000")),
       tabs=("in.tsv", csv(HEADER, *ROWS, separator="\t")),
       capitals=("in.csv", csv(HEADER, *ROWS).upper()),
       quoted_after_spaces=("in.csv", csv(*([f'"{it}"' for it in row] for row in [HEADER, *ROWS]), separator=", ")),
       separator_at_each_end_of_line=("in.csv", csv(HEADER, *ROWS, end=",\r\n")),
       title_of_a_spreadsheet=("in.csv", "\ufeffTraffic in winter,,,\n,,,\n" + csv(HEADER, *ROWS)),
       blank_lines=("in.csv", csv([], HEADER, ROWS[0], ["  "], *ROWS[1:])),
       joined=("in.csv", "\ufeff" + csv(HEADER, ROWS[0]) + "\ufeff" + csv(HEADER, *ROWS[1:])),
       totals=("in.csv", csv(HEADER, *ROWS, ["Total", "", "12964", ""])),
       summary_of_nfdump=("in.csv", csv(HEADER, *ROWS) + "Summary\nflows,bytes,packets,avg_bps,avg_pps,avg_bpp\n3,12964,9,0,0,1440\n"),
       missing_number=("in.csv", csv(HEADER, *ROWS).replace("64", "N/A")),
       day_first=("in.csv", csv(HEADER, *times("04/01/2027 09:15", "13/01/2027 17:00", "02/03/2027 23:59"))),
       month_first=("in.csv", csv(HEADER, *times("1/4/2027 9:15 AM", "1/13/2027 5:00 PM", "3/2/2027 11:59 PM"))),
       array_on_one_line=("in.json", json.dumps(objects())),
       indented_array=("in.json", json.dumps(objects(), indent=2)))
def test_each_way_in_gives_the_result_of_a_clean_file(cluster, tmp_path, name, content):
    for guessed in False, True:
        said, rows = load(cluster, tmp_path / name, content, guessed)
        assert rows == RIGHT, (guessed, said)
    table = next(NAMES)
    cluster.ask(f"CREATE TABLE {table} ({COLUMNS})")
    cluster.deliver(table, content.encode(), NDJSON if name.endswith("json") else CSV)
    assert cluster.rows(QUESTION.format(table)) == RIGHT


@either_way
@cases("content, message",
       day_or_month=(csv(HEADER, *times("04/01/2027", "05/01/2027", "02/03/2027")), "line 2, column ts: the day or the month"),
       decimals_or_thousands=("site;bytes\nOslo;900\nBergen;12.000\n", "line 3, column bytes: the mark may set off decimals or thousands"),
       one_odd_value=("Title\n" + csv(HEADER, *ROWS).replace("64", "some"), "line 5, column bytes"),
       no_header=(csv(*ROWS), "a header that names the"),
       units=(csv(HEADER, ["", "", "-", "-"], *ROWS), "line 2, column ts: expected a value, since a line of only dashes"),
       utf_16=(csv(HEADER, *ROWS).encode("utf-16"), "save the file as UTF-8"))
def test_what_is_unclear_is_refused_with_its_cause(cluster, tmp_path, content, message, guessed):
    said, rows = load(cluster, tmp_path / "in.csv", content, guessed)
    assert rows is None and message in said, said


def test_a_guessed_table_stores_neither_empty_rows_nor_totals(cluster, tmp_path):
    said, rows = load(cluster, tmp_path / "in.csv", csv(HEADER, *ROWS, [""] * 4), guessed=True)
    assert rows == RIGHT and "line 5: an empty row is skipped" in said
    said, rows = load(cluster, tmp_path / "in.csv", csv(HEADER, *ROWS, ["", "Total", "12964", ""]), guessed=True)
    assert rows is None and "line 5 may be a row or the totals" in said


def test_a_guess_makes_no_text_of_dates_and_no_numbers_of_lists(cluster, tmp_path):
    said, rows = load(cluster, tmp_path / "in.json", json.dumps([it | {"ts": "04/01/2027"} for it in objects()]), guessed=True)
    assert rows is None and "column ts: the day or the month" in said
    said, rows = load(cluster, tmp_path / "in.csv", csv(HEADER, *with_column(2, lambda _: '"80,443,993"')), guessed=True)
    assert rows is None and "line 2, column bytes" in said


def test_a_line_that_is_a_valid_row_stays_one_and_is_pointed_out(cluster, tmp_path):
    said, rows = load(cluster, tmp_path / "in.csv", csv(HEADER, *ROWS, [""] * 4, ["", "Total", "1", ""]), False, "--empty-rows", "store")
    assert rows == [[5, *RIGHT[0][1:]]]
    assert "line 5: an empty row is stored as NULLs" in said and "line 6: this looks like totals" in said


@cases("content",
       at_the_end=csv(HEADER, *ROWS, [""] * 4, [""] * 4),
       without_a_line_end=csv(HEADER, *ROWS) + ",,,",
       quoted=csv(HEADER, *ROWS, ["", '""', "", ""]),
       between_semicolons=csv(HEADER, ROWS[0], [""] * 4, *ROWS[1:], separator=";", end="\r\n"))
def test_an_empty_row_is_stored_or_skipped_only_as_the_user_says(cluster, tmp_path, content):
    said, rows = load(cluster, tmp_path / "in.csv", content, False)
    assert rows is None and re.search(r"line [35], .* empty row .* `--empty-rows skip`", said), said
    for guessed, batch_rows in (False, "1"), (False, "100"), (True, "100"):
        assert load(cluster, tmp_path / "in.csv", content, guessed, "--empty-rows", "skip", "--batch-rows", batch_rows)[1] == RIGHT


@pytest.mark.parametrize("batch_rows", ["1", "100"])
@cases("label, rows", unknown=("Whole country", ROWS), none=("", ROWS), among_words=("Total (2 sites)", ROWS[:2]), russian=("Итого:", ROWS[:2]))
def test_totals_are_known_under_other_labels(cluster, tmp_path, label, rows, batch_rows):
    content = csv(HEADER, *rows, ["", label, str(sum(int(row[2]) for row in rows)), ""])
    said, stored = load(cluster, tmp_path / "in.csv", content, False, "--batch-rows", batch_rows)
    assert stored is None and re.search(rf"line {len(rows) + 2}, .* the totals of the rows above", said), said


@pytest.mark.parametrize("batch_rows", [1, 2, 100])
def test_a_saved_file_may_be_cut_anywhere_and_resumed(cluster, tmp_path, batch_rows):
    table, path, aside = next(NAMES), tmp_path / "in.csv", tmp_path / "bad.csv"
    cluster.ask(f"CREATE TABLE {table} (n INT, note VARCHAR, unused INT)")
    start = 'Title\n\nn; note\n1; "a;\nb "\noops; c\nn; note\n2; d\nSummary\nflows,bytes,packets,avg_bps\n1,2,3,4\n'
    command = ["load", table, path, "--batch-rows", batch_rows, "--bad-rows", aside, "--one-header"]
    path.write_text(start)
    said = cluster.command(*command)
    assert "line 6, column n" in said and "line 7: a repeated header is skipped" in said
    path.write_text(start + "3; e\n")
    assert "all 3 rows" in cluster.command(*command, "--resume", re.search(r"--resume (\w+)", said)[1])
    assert cluster.rows(f"SELECT n, min(note), count(*) FROM {table} GROUP BY n ORDER BY n") == [[1, "a;\nb ", 1], [2, "d", 1], [3, "e", 1]]
    assert aside.read_text() == "n; note\noops; c\n"


def test_short_numbers_between_semicolons_outgrow_no_body(cluster, tmp_path):
    """They are sent as Arrow, in which these take 72 MB."""
    table, names = next(NAMES), [f"c{n}" for n in range(90)]
    cluster.ask(f"CREATE TABLE {table} ({', '.join(f'{name} BIGINT' for name in names)})")
    (file := tmp_path / "in.csv").write_text(";".join(names) + "\n" + ("1" + ";" * 88 + ";2\n") * 99_999 + "1;" * 89 + "2\n")
    cluster.command("load", table, file)
    assert cluster.rows(f"SELECT sum(c0), count(c1), sum(c89) FROM {table}") == [[100_000, 1, 200_000]]
