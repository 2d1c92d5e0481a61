"""Promises 9, 71, 124 and 218: `load` stores a file's values exactly or stops, and a line that fits the table is a row."""
import itertools
import subprocess

import pytest

from cluster import refused

NUMBERS = itertools.count()


def load(cluster, tmp_path, columns, text, *options):
    """The table's name, and whether the load succeeded. Without columns they are guessed."""
    table, file = f"t{next(NUMBERS)}", tmp_path / "rows.csv"
    file.write_text(text)
    if columns:
        cluster.ask(f"CREATE TABLE {table} ({columns})")
    argv = [cluster.binary, "load", table, file, *options, *([] if columns else ["--create"]), "--cluster", cluster.directory]
    return table, subprocess.run(argv, check=False).returncode == 0


@pytest.mark.parametrize("name", [pytest.param("price, EUR", id="comma"), pytest.param("price in EUR", id="control")])
def test_semicolons_with_a_comma_in_a_name_and_decimal_commas(cluster, tmp_path, name):
    table, is_loaded = load(cluster, tmp_path, None, f"site;port;{name}\nOslo;1;9,5\nBergen;2;10,25\n")
    assert not is_loaded or [it["name"] for it in cluster.request(f"/v1/tables/{table}")["columns"]] == ["site", "port", name.lower()]


@pytest.mark.parametrize("second", [pytest.param("site,tx,rx\nb,400,3\n", id="other_order"), pytest.param("site,rx,tx\nb,3,400\n", id="control")])
def test_two_files_in_one_with_bad_rows_set_aside(cluster, tmp_path, second):
    table, is_loaded = load(cluster, tmp_path, "site VARCHAR, rx INT, tx INT", "site,rx,tx\na,1,200\n" + second, "--bad-rows", tmp_path / "bad.csv")
    assert not is_loaded or cluster.rows(f"SELECT sum(rx), sum(tx) FROM {table}") == [[4, 600]]


@pytest.mark.parametrize("text", [
    pytest.param("k;v\na;1,5\nb;2,5\nc;1234567890123456789,5\n", id="rounded_with_a_decimal_comma"),
    pytest.param("k,v\navg,1.5\nmax,2.5\nsum,9007199254740993\nmin,0.5\n", id="rounded_in_a_row_named_sum"),
    pytest.param("k;v\na;1.5\nb;2.5\nc;1234567890123456789.5\n", id="control_point"),
    pytest.param("k,v\navg,1.5\nmax,2.5\ntop,9007199254740993\nmin,0.5\n", id="control_name"),
])
def test_create_stops_at_a_later_number_that_a_double_would_round(cluster, tmp_path, text):
    assert not load(cluster, tmp_path, None, text, "--batch-rows", "2")[1]


@pytest.mark.parametrize("batch", [pytest.param("4", id="ends_an_append"), pytest.param("5", id="control")])
def test_only_a_files_last_line_is_taken_for_totals_without_a_label(cluster, tmp_path, batch):
    text = "id,port,bytes\n1,80,64\n2,443,64\n3,22,64\n4,53,192\n5,80,1500\n6,80,40\n"
    table, _ = load(cluster, tmp_path, "id INT, port INT, bytes BIGINT", text, "--batch-rows", batch)
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[6]]


@pytest.mark.parametrize("below", [pytest.param("Exported by admin,,\n", id="footer"), pytest.param("", id="control")])
def test_totals_above_a_footer(cluster, tmp_path, below):
    table, is_loaded = load(cluster, tmp_path, "site VARCHAR, rx INT, tx INT", "site,rx,tx\na,1234,11\nb,2345,12\nc,3456,14\nAll sites,7035,37\n" + below)
    assert not is_loaded or cluster.rows(f"SELECT sum(rx) FROM {table}") == [[7035]]


def test_a_second_header_in_another_order_ends_a_load_of_text(cluster, tmp_path):
    assert not load(cluster, tmp_path, "site VARCHAR, app VARCHAR", "site,app\nOslo,web\napp,site\nmail,Bergen\n")[1]


@pytest.mark.parametrize("text", ['site,"a|b",n\nx,1|2,3\ny,3|4,5\n', 'site;port;"price, EUR"\nOslo;1;9,5\nBergen;2;10,25\n',
                                  'site,ab,n\nx,1|2,3\ny,3|4,5\n'], ids=["bar", "comma", "control"])
def test_quotes_settle_the_separator(cluster, tmp_path, text):
    assert load(cluster, tmp_path, None, text)[1]


@pytest.mark.parametrize("second", ["date,host", pytest.param("day,site", id="control")])
def test_a_second_header_that_begins_with_other_names(cluster, tmp_path, second):
    text = f"day,site,rx,tx,e\nm,a,1,200,0\n{second},tx,rx,e\nt,b,400,3,0\n"
    table, is_loaded = load(cluster, tmp_path, "day VARCHAR, site VARCHAR, rx INT, tx INT, e INT", text, "--bad-rows", tmp_path / "bad.csv")
    assert not is_loaded or cluster.rows(f"SELECT sum(rx) FROM {table}") == [[4]]


@pytest.mark.parametrize("last", [",,,reset", pytest.param("5,1,1,reset", id="control")])
def test_a_last_row_without_numbers(cluster, tmp_path, last):
    text = f"id,port,bytes,note\n1,80,64,\n2,443,64,\n3,22,64,\n4,53,192,\n{last}\n"
    assert load(cluster, tmp_path, "id INT, port INT, bytes BIGINT, note VARCHAR", text)[1]


COUNTERS = "site VARCHAR, rx INT, tx INT, drops INT"


@pytest.mark.parametrize("second", ["\nsite,rx,drops", "site,tx,rx", "\n#site,rx,drops"], ids=["other_column", "no_line_end", "comment"])
def test_no_rows_are_stored_under_the_wrong_header(cluster, tmp_path, second):
    table, is_loaded = load(cluster, tmp_path, COUNTERS, f"site,rx,tx\na,1,200\nb,1,0{second}\nc,3,7\n", "--bad-rows", tmp_path / "bad.csv")
    assert not is_loaded and cluster.rows(f"SELECT count(*) FROM {table} WHERE tx = 7") == [[0]]


def test_a_second_header_with_another_column_in_a_table_of_text(cluster, tmp_path):
    text = "site,src\na,1.1.1.1\nsite,dst\nb,2.2.2.2\n"
    table, is_loaded = load(cluster, tmp_path, "site VARCHAR, src VARCHAR, dst VARCHAR", text)
    assert not is_loaded and refused(cluster.append, table, text).code == "bad_rows"


@pytest.mark.parametrize("text", ["site\nsrc\ndst\n", "site,src\ndst,x\ndst,dst\n"])
def test_a_value_may_be_the_name_of_a_column(cluster, tmp_path, text):
    table, is_loaded = load(cluster, tmp_path, "site VARCHAR, src VARCHAR, dst VARCHAR", text)
    assert is_loaded and cluster.rows(f"SELECT count(*) FROM {table}") == [[2]]


@pytest.mark.parametrize("footer", ["Exported 2027-01-09", '"Exported Jan 9, 2027"', "2027-01-09 12:00", '"09.01.2027"'])
def test_totals_that_end_an_append_above_a_dated_footer(cluster, tmp_path, footer):
    text = f"site,rx,tx\na,1234,11\nb,2345,12\nc,3456,14\nAll sites,7035,37\n{footer},,\n"
    table, is_loaded = load(cluster, tmp_path, COUNTERS, text, "--batch-rows", "4")
    assert not is_loaded or cluster.rows(f"SELECT sum(rx) FROM {table}") == [[7035]]


@pytest.mark.parametrize("rows", ["a, x;y\nb, 1;2\nc, 3;4\n", "a, curl\nb, Mozilla (X11; Linux)\nc, Mozilla (Mac; Intel)\n"])
def test_semicolons_in_the_text_below_a_padded_header(cluster, tmp_path, rows):
    table, is_loaded = load(cluster, tmp_path, None, "host, agent\n" + rows)
    assert is_loaded and cluster.rows(f"SELECT count(agent) FROM {table}") == [[3]]


@pytest.mark.parametrize("padding", ["", ";;"])
def test_a_title_with_commas_over_semicolons(cluster, tmp_path, padding):
    text = f"Traffic, January{padding}\nOslo, Norway{padding}\nsite;port;owner (last, first)\nOslo;1;Berg, Ann\nBergen;2;Dahl, Per\n"
    table, is_loaded = load(cluster, tmp_path, None, text)
    assert not is_loaded or len(cluster.request(f"/v1/tables/{table}")["columns"]) == 3


@pytest.mark.parametrize("columns, text", [
    pytest.param(COUNTERS, "site,rx,tx\na,1,2\nsite,rx,errors\nb,1,77\n", id="unknown_name"),
    pytest.param(COUNTERS, "tx,site,rx\n1,z,3\n1,a,2drops,site,rx\n77,b,2\n", id="joined_with_another_first_name"),
    pytest.param(COUNTERS, "site,rx,tx\na,1,2\nsite,sent,lost\nb,1,77\n", id="mostly_unknown_names"),
    pytest.param("site VARCHAR, src VARCHAR, dst VARCHAR", "site,src,dst\na,x,y\nsite,src,via\nb,x,hop\n", id="text"),
    pytest.param(COUNTERS, "site,rx,tx\na,1,2\nplace,sent,lost\nb,1,77\n", id="only_unknown_names"),
    pytest.param(COUNTERS, "site,rx,tx\na,1,2\nplace,tx,lost\nb,1,77\n", id="no_name_in_its_own_place"),
    pytest.param(COUNTERS, "site,rx,tx\na,1,2\n,tx,\nb,77,\n", id="one_name"),
    pytest.param(COUNTERS, "rx,tx,site\n1,2,a\nsum,count,name\n77,1,b\n", id="like_totals"),
    pytest.param(COUNTERS, "site,rx,tx\na,1,2site,tx,lost\nb,1,77\n", id="joined_with_an_unknown_name"),
    pytest.param(COUNTERS, "rx,tx,site\n1,2,a\n2tx,rx,site\n77,1,b\n", id="joined_to_a_first_value"),
    pytest.param(COUNTERS, "site,rx,tx\na,1,2place,sent,lost\nb,1,77\n", id="joined_with_only_unknown_names"),
    pytest.param(COUNTERS, "site,rx,tx\na,1place,sent,lost\nb,1,77\n", id="unknown_names_joined_to_a_torn_line"),
    pytest.param(COUNTERS, "rx,tx,site\n1,2,a\n2ip4,sent,place\n77,1,b\n", id="unknown_names_joined_to_a_first_value"),
    pytest.param(COUNTERS, '"site";"rx";"tx"\r\n"a";"1";"2"\ufeff"Ort";"ein";"aus"\r\n"b";"1";"77"\r\n', id="unknown_names_joined_to_a_quote"),
    pytest.param(COUNTERS, "site\trx\ttx\na\t1\t2#place\tsent\tlost\nb\t1\t77\n", id="unknown_names_joined_between_tabs"),
])
def test_nothing_below_a_header_with_other_names_is_stored(cluster, tmp_path, columns, text):
    table, _ = load(cluster, tmp_path, columns, text, "--bad-rows", tmp_path / "bad.csv")
    assert cluster.rows(f"SELECT count(*) FROM {table} WHERE site = 'b'") == [[0]]


@pytest.mark.parametrize("columns, text", [
    pytest.param('"port #" INT, port VARCHAR, bytes INT', 2 * "port #,port,bytes\n1,ge0,5\n", id="hash_after_a_name"),
    pytest.param('"#port" INT, port VARCHAR, bytes INT', 2 * "#port,port,bytes\n1,ge0,5\n", id="hash_before_a_name"),
    pytest.param("host VARCHAR, msg VARCHAR", "host,msg\na,ok\nb,failed, retry\nc,ok\n", id="surplus_word"),
    pytest.param(COUNTERS, "site,rx,tx\nz,1,2\na,1,2site,rx,tx\nb,3,4\n", id="the_same_header_joined"),
    pytest.param(COUNTERS, "site,rx,tx\na,1,2\nsite,down,4\nc,10ms,20%\nExported by admin\nb,3,4\n", id="bad_rows_with_some_words"),
    pytest.param(COUNTERS, "site,rx,tx\na,1,2\nb,3,4\nc,failed,timeout", id="words_with_nothing_below"),
    pytest.param("day DATE, site VARCHAR, n INT", "day,site,n\nJan 4 2027,a,1\nJan 5 2027,b,failed\nJan 6 2027,c,3\n", id="a_date_in_words"),
    pytest.param("host VARCHAR, error VARCHAR, n INT", "host,error,n\nhost,error,5\nb,error,5x\nc,error,6\n", id="names_beside_a_number"),
    pytest.param(COUNTERS, '"site","rx","tx"\r\n"z","1","2"\r\n"a","1","2"\ufeff"site","rx","tx"\r\n"b","3","4"\r\n', id="the_same_joined_to_a_quote"),
    pytest.param(COUNTERS, "site,rx,tx\nz,1,2\nc,3site,rx,tx\nb,3,4\n", id="the_same_joined_to_a_torn_line"),
    pytest.param(COUNTERS, "site,rx,tx,drops\nz,1,2,0\nsite,rx,,\nb,3,,\n", id="the_same_but_narrower"),
    pytest.param(COUNTERS, "rx\n1\nRX\n1?\n2\n", id="the_same_of_one_column"),
])
def test_these_have_no_other_header(cluster, tmp_path, columns, text):
    table, is_loaded = load(cluster, tmp_path, columns, text, "--bad-rows", tmp_path / "bad.csv")
    assert is_loaded and cluster.rows(f"SELECT count(*) FROM {table}") == [[2]]


@pytest.mark.parametrize("text", [
    pytest.param('"site","rx","tx"\r\n"a","1","200"\ufeff"site","tx","rx"\r\n"b","400","3"\r\n', id="joined_with_a_byte_order_mark"),
    pytest.param('rx,tx,site\n1,200,"Oslo, N"tx,rx,site\n400,3,b\n', id="joined_to_a_quote"),
    pytest.param("site,rx,tx\na,1,200\nc,3site,tx,rx\nb,400,3\n", id="joined_to_a_torn_line"),
    pytest.param("site,rx,tx,drops\na,1,200,0\nsite,tx,,\nb,400,,\n", id="narrower_in_a_spreadsheet"),
    pytest.param("rx\n1\n2\ntx\n400\n", id="one_column"),
])
def test_a_second_header_of_the_tables_columns_ends_a_load(cluster, tmp_path, text):
    table, is_loaded = load(cluster, tmp_path, COUNTERS, text, "--bad-rows", tmp_path / "bad.csv")
    assert not is_loaded and cluster.rows(f"SELECT count(*) FROM {table} WHERE rx = 400") == [[0]]


@pytest.mark.parametrize("columns, text, line", [
    pytest.param(COUNTERS, "site,rx,tx\na,1,2\nc,failed,timeout\nb,3,4\n", 3, id="no_name"),
    pytest.param(COUNTERS, "site,rx,tx\na,1,2\nx,1,2x\nsite,n/a,down\nb,3,4\n", 4, id="below_a_bad_row"),
    pytest.param("host VARCHAR, up INT, down INT", "host,up,down\na,1,2\nb,down,unknown\nc,3,4\n", 3, id="a_name_in_anothers_place"),
    pytest.param("host VARCHAR, ms INT, loss INT, error VARCHAR", "host,ms,loss\na,1,2\nb,timeout,error\nc,3,4\n", 3, id="a_name_that_the_header_lacks"),
    pytest.param("host VARCHAR, kind VARCHAR, rx INT, tx INT", "host,kind,rx,tx\na,vm,1,2\nb,host,error,timeout\nc,vm,3,4\n", 3, id="a_name_as_text"),
    pytest.param("host VARCHAR, msg VARCHAR, retry INT", "host,msg\na,ok\nb,failed, retry\nc,ok\n", 3, id="a_surplus_name"),
    pytest.param(COUNTERS, "rx\n1\nfailed\n2\n", 3, id="one_column"),
    pytest.param(COUNTERS, "rx\n1\n2tx\n2\n", 3, id="joined_in_one_column"),
    pytest.param("n INT, msg VARCHAR", "n,msg\n1,ok\n2,failed, retry\n3,ok\n", 3, id="ends_in_words"),
])
def test_a_bad_row_that_may_be_a_header_ends_a_load_and_is_named(cluster, tmp_path, capfd, columns, text, line):
    table, is_loaded = load(cluster, tmp_path, columns, text, "--bad-rows", tmp_path / "bad.csv")
    assert not is_loaded and cluster.rows(f"SELECT count(*) FROM {table}") == [[0]]
    assert f"line {line}: this line may be a second header" in capfd.readouterr().err
    table, is_loaded = load(cluster, tmp_path, columns, text, "--bad-rows", aside := tmp_path / "aside.csv", "--one-header")
    assert is_loaded and cluster.rows(f"SELECT count(*) FROM {table}") == [[2]]
    assert aside.read_text().splitlines()[-1] == text.splitlines()[line - 1]


@pytest.mark.parametrize("columns, text", [
    pytest.param("site VARCHAR, src VARCHAR, dst VARCHAR", "site,src,dst\na,x,y\nsite,from,to\nb,x,hop\n", id="like_a_header"),
    pytest.param("site VARCHAR, n INT", "site,n\na,1\nb,2\nc,3\n", id="like_totals"),
])
def test_a_line_that_fits_is_a_row(cluster, tmp_path, columns, text):
    table, is_loaded = load(cluster, tmp_path, columns, text)
    assert is_loaded and cluster.rows(f"SELECT count(*) FROM {table}") == [[3]]
