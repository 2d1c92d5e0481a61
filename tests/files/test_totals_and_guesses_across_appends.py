"""loading.md: exact totals are refused, `--bad-rows` goes on, and `--create` stops at a later value that a guessed type would change."""
import contextlib
import re
import subprocess

import pytest

from cluster import Refused

FIRST = [pytest.param("1.234", id="thousands"), pytest.param("1234", id="control")]


def load(cluster, table, file, text, *flags):
    file.write_text(text)
    done = subprocess.run([cluster.binary, "load", table, file, *flags, "--cluster", cluster.directory], capture_output=True, text=True, check=False)
    print(done.stdout, done.stderr)
    return done.stdout + done.stderr


@pytest.fixture
def table(request):
    return re.sub(r"\W", "_", request.node.name)[5:60]


@pytest.mark.parametrize("first", FIRST)
def test_totals_over_http(cluster, table, first):
    cluster.ask(f"CREATE TABLE {table} (h VARCHAR, v DOUBLE)")
    with contextlib.suppress(Refused):
        cluster.append(table, f"h;v\na;{first}\nb;2,5\nc;3,5\nTotal;1.240,0\n")
    assert cluster.rows(f"SELECT sum(v) FROM {table}")[0][0] in (None, 1240)


@pytest.mark.parametrize("first", FIRST)
def test_totals_are_set_aside(cluster, tmp_path, table, first):
    cluster.ask(f"CREATE TABLE {table} (h VARCHAR, v DOUBLE)")
    load(cluster, table, tmp_path / "f.csv", f"h;v\na;{first}\nb;2,5\nc;3,5\nTotal;1.240,0\n", "--bad-rows", tmp_path / "bad.csv")
    assert cluster.rows(f"SELECT sum(v) FROM {table}") == [[1240]]


@pytest.mark.parametrize("total", [pytest.param(11, id="of_the_new_rows"), pytest.param(18, id="control")])
def test_a_file_grows(cluster, tmp_path, table, total):
    cluster.ask(f"CREATE TABLE {table} (h VARCHAR, v BIGINT)")
    text, file, flags = "h,v\na,1\nb,2\nc,4\n", tmp_path / "f.csv", ["--bad-rows", tmp_path / "bad.csv"]
    name = re.search(r"--resume (\w+)", load(cluster, table, file, text, *flags))[1]
    load(cluster, table, file, text + f"d,5\ne,6\nTotal,{total}\n", *flags, "--resume", name)
    assert cluster.rows(f"SELECT sum(v) FROM {table} WHERE h <> 'Total'") == [[18]]


@pytest.mark.parametrize("name", [pytest.param("Total", id="total"), pytest.param("Shell", id="control")])
def test_a_true_row_is_kept(cluster, tmp_path, table, name):
    cluster.ask(f"CREATE TABLE {table} (h VARCHAR, v BIGINT)")
    load(cluster, table, tmp_path / "f.csv", f"h,v\na,1\nb,2\nSum,3\n{name},77\n", "--bad-rows", tmp_path / "bad.csv")
    assert cluster.rows(f"SELECT sum(v) FROM {table}") == [[80]]


@pytest.mark.parametrize("rows", [pytest.param("3", id="later"), pytest.param("9", id="control")])
def test_a_list_of_ports(cluster, tmp_path, table, rows):
    load(cluster, table, tmp_path / "f.csv", 'h,port,rtt\na,80,1.5\nb,22,2.5\nc,443,3.5\nd,"80,443",4.5\n', "--create", "--batch-rows", rows)
    with contextlib.suppress(Refused):
        assert cluster.rows(f"SELECT max(port) FROM {table}") != [[80443]]


@pytest.mark.parametrize("rows", [pytest.param("3", id="later"), pytest.param("9", id="control")])
def test_later_json(cluster, tmp_path, table, rows):
    text = "".join(f'{{"h": "a", "v": {it}}}\n' for it in (1.5, 2.5, 3.5, 9007199254740993, '"007"'))
    load(cluster, table, tmp_path / "f.ndjson", text, "--create", "--batch-rows", rows)
    with contextlib.suppress(Refused):
        assert not {7, 2**53} & {v for [v] in cluster.rows(f"SELECT DISTINCT v FROM {table}")}


@pytest.mark.parametrize("bad", [pytest.param("x,1,1\n", id="resumed"), pytest.param("", id="control")])
def test_later_zeros(cluster, tmp_path, table, bad):
    """The load stops for another reason, and is resumed once that line has been deleted."""
    text, file, flags = "h,zip\na,12345\nb,22345\n{}c,32345\nd,42345\ne,01234\n", tmp_path / "f.csv", ["--create", "--batch-rows", "2"]
    said = load(cluster, table, file, text.format(bad), *flags)
    if "guessed to hold numbers" not in said:
        load(cluster, table, file, text.format(""), *flags, "--resume", re.search(r"--resume (\w+)", said)[1])
    assert cluster.rows(f"SELECT min(zip) FROM {table}") != [[1234]]
