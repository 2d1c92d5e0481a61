"""A folder such as `site=Oslo` gives its value to the rows of the files below it. Bug 1825."""
import datetime
import itertools
import re
import subprocess

import duckdb
import pyarrow as pa
import pyarrow.dataset
import pytest

NUMBERS = itertools.count()
SITES = ["Oslo", "São Paulo/Sul=1%", None, "", "Oslo"]
ROWS = pa.table({"site": SITES, "day": [datetime.date(2027, 1, 4)] * 5, "rack": [7] * 5, "bytes": [1, 2, 4, 8, 16], "port": [80] * 5})
COLUMNS = "site VARCHAR, day DATE NOT NULL, rack INT, bytes BIGINT, port INT"
BY_SITE = "SELECT site, sum(bytes) FROM {} GROUP BY 1 ORDER BY 1"


@pytest.fixture
def table():
    return f"traffic{next(NUMBERS)}"


@pytest.fixture
def load(cluster, tmp_path, table):
    def run(*arguments, columns=COLUMNS, within=tmp_path):
        if columns:
            cluster.ask(f"CREATE TABLE IF NOT EXISTS {table} ({columns})")
        argv = [cluster.binary, "load", "--cluster", cluster.directory, table, *arguments]
        return subprocess.run(argv, capture_output=True, text=True, cwd=within, check=False)

    return run


def write(file, text):
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(text)
    return file


@pytest.mark.parametrize("guessed", [False, True], ids=["existing", "guessed"])
@pytest.mark.parametrize("form", ["parquet", "csv", "ipc"])
def test_what_pyarrow_wrote(cluster, tmp_path, table, load, form, guessed):
    pyarrow.dataset.write_dataset(ROWS, tmp_path, format=form, partitioning=["site", "day", "rack"], partitioning_flavor="hive")
    done = load(*sorted(tmp_path.rglob("part-*")), *["--create"] * guessed, columns=None if guessed else COLUMNS)
    assert done.returncode == 0, done.stderr
    assert cluster.rows(BY_SITE.format(table)) == [["", 8], ["Oslo", 17], ["São Paulo/Sul=1%", 2], [None, 4]]
    assert cluster.rows(f"SELECT min(day + 1), sum(rack) FROM {table}") == [["2027-01-05", 35]]


def test_a_file_has_the_same_folders_from_anywhere(cluster, tmp_path, table, load):
    inner = write(tmp_path / "day=2027-01-04/SITE=Oslo/a.ndjson", '{"bytes": 1}\n{"bytes": 2, "site": "Bergen"}\n').parent
    write(inner.parent / "b.csv", "bytes\n4\n")
    assert load("a.ndjson", "../b.csv", within=inner).returncode == 0
    assert cluster.rows(BY_SITE.format(table)) == [["Bergen", 2], ["Oslo", 1], [None, 4]]


def test_a_files_own_column_goes_first(cluster, tmp_path, table, load):
    assert load(write(tmp_path / "site=all/day=monday/a.csv", "site,day,bytes\nOslo,2027-01-04,1\n,2027-01-04,2\n")).returncode == 0
    assert cluster.rows(BY_SITE.format(table)) == [["Oslo", 1], [None, 2]]


def test_a_folder_without_a_column_is_named(cluster, tmp_path, table, load):
    file = write(tmp_path / "year=2027/site=Oslo/a.csv", "day,bytes\n2027-01-04,1\n")
    assert "no column year" in load(file).stderr
    assert "year" not in load(file, "--ignore", "year,site").stderr
    assert cluster.rows(BY_SITE.format(table)) == [["Oslo", 1], [None, 1]]


@pytest.mark.parametrize(("folder", "cause"), [
    ("rack=top", "expected a number"), ("day=__HIVE_DEFAULT_PARTITION__", "NOT NULL"), ("site=NULL", "NULL or for that text")])
def test_a_folder_that_does_not_fit_ends_the_load(cluster, tmp_path, table, load, folder, cause):
    done = load(write(tmp_path / "day=2027-01-04" / folder / "a.csv", "bytes,port\n1,80\n"), "--bad-rows", "bad.csv")
    assert done.returncode == 1 and folder in done.stderr and cause in done.stderr, done.stderr
    assert cluster.rows(BY_SITE.format(table)) == []


def test_rows_that_are_set_aside_keep_their_folders(cluster, tmp_path, table, load):
    files = [write(tmp_path / f"in/day=2027-01-04/site={site}/a.csv", "bytes,port\n1,80\n2,oops\n") for site in ("Oslo", "Bergen")]
    aside = re.findall(r"set aside in (.*)\.", load(*files, "--bad-rows", "bad.csv").stderr)
    assert aside == ["bad-2/day=2027-01-04/site=Oslo/bad.csv", "bad-3/day=2027-01-04/site=Bergen/bad.csv"]
    assert load(*(write(tmp_path / it, (tmp_path / it).read_text().replace("oops", "22")) for it in aside)).returncode == 0
    assert cluster.rows(BY_SITE.format(table)) == [["Bergen", 3], ["Oslo", 3]]


def test_a_load_is_resumed_only_in_the_same_partitions(cluster, tmp_path, table, load):
    oslo, bergen = (write(tmp_path / f"day=2027-01-04/site={site}/a.csv", "bytes,port\n1,80\n") for site in ("Oslo", "Bergen"))
    resume = "--resume", re.search(r"--resume (\w+)", load(oslo).stderr)[1]
    assert "nothing was added" in load(bergen, oslo, *resume).stderr
    assert load(write(oslo, "bytes,port\n1,80\n2,80\n"), bergen, *resume).returncode == 0
    assert cluster.rows(BY_SITE.format(table)) == [["Bergen", 1], ["Oslo", 3]]


@pytest.mark.parametrize("form", ["parquet", "csv"])
def test_what_duckdb_wrote(cluster, tmp_path, table, load, form):
    with duckdb.connect() as writer:
        writer.register("traffic", ROWS)
        writer.execute(f"COPY traffic TO '{tmp_path}/out' (FORMAT {form}, PARTITION_BY (site, day, rack))")
    done = load(*sorted(tmp_path.rglob(f"*.{form}")))
    assert done.returncode == 0 and done.stderr.count("the column site is filled from the folder") == 1, done.stderr
    assert cluster.rows(BY_SITE.format(table)) == [["", 8], ["Oslo", 17], ["São Paulo/Sul=1%", 2], [None, 4]]


def test_a_link_has_the_folders_of_its_file(cluster, tmp_path, table, load):
    day, rows = tmp_path / "day=2027-01-04", "bytes,port\n{},80\n".format
    (tmp_path / "latest").symlink_to(write(day / "site=Oslo/a.csv", rows(1)).parent)
    (tmp_path / "b.csv").symlink_to(write(day / "site=Bergen/b.csv", rows(2)))
    (day / "site=Oslo/c.csv").symlink_to(write(tmp_path / "store/c.csv", rows(4)))
    (day / "site=Oslo/away").symlink_to(write(day / "site=Lima/d.csv", rows(8)).parent)
    done = load("latest/a.csv", "b.csv", day / "site=Oslo/c.csv", day / "site=Oslo/away/../site=Lima/d.csv")
    assert cluster.rows(BY_SITE.format(table)) == [["Bergen", 2], ["Lima", 8], ["Oslo", 5]], done.stderr


def test_a_folder_is_no_input(tmp_path, load):
    write(tmp_path / "out.parquet/site=Oslo/a.csv", "bytes\n1\n")
    assert "out.parquet is a folder; name its files" in load("out.parquet").stderr
