"""A load that stops says what is stored and where the bad row is. Resumed, it stores every row once, or refuses."""
import itertools
import json
import re
import signal
import subprocess

import pyarrow as pa
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet
import pytest

from cluster import eventually

TABLES = (f"loaded_{number}" for number in itertools.count())
NUMBERS = list(range(1000))


def csv(numbers):
    """Two lines to a row. A quote inside an unquoted field opens nothing."""
    return "size,k,n\n" + "".join(f'5","a\n""b",{n}\n' for n in numbers)


def columns(numbers):
    return pa.table({"k": ["a"] * len(numbers), "n": [str(n) for n in numbers]})


# How to write each, and what it calls the place of the 451st row.
FORMATS = {
    "csv": (lambda numbers, path: path.write_text(csv(numbers)), "line 902"),
    "ndjson": (lambda numbers, path: path.write_text("".join(json.dumps({"n": n}) + "\n" for n in numbers)), "line 451"),
    "parquet": (lambda numbers, path: pyarrow.parquet.write_table(columns(numbers), path), "row 451"),
    "arrow": (lambda numbers, path: pyarrow.feather.write_feather(columns(numbers), path, "uncompressed"), "row 451"),
}


class Table:
    def __init__(self, cluster):
        self.cluster, self.name = cluster, next(TABLES)
        self.create()

    def create(self):
        self.cluster.ask(f"CREATE TABLE {self.name} (size VARCHAR, k VARCHAR, n BIGINT)")

    def command(self, *arguments, batch=20):
        where = ["--cluster", self.cluster.directory, "--batch-rows", batch]
        return [self.cluster.binary, "load", self.name, *map(str, [*arguments, *where])]

    def load(self, *arguments, ok=True, input=None, **options):
        done = subprocess.run(self.command(*arguments, **options), input=input, capture_output=True, text=True, timeout=300)
        assert (done.returncode == 0) == ok, done.stdout + done.stderr
        return done.stdout + done.stderr

    def numbers(self):
        counts = self.cluster.rows(f"SELECT n, count(*) FROM {self.name} GROUP BY n ORDER BY n")
        return [n for n, count in counts for _ in range(count)]


def name_in(report):
    return re.search(r"--resume (\w+)", report)[1]


@pytest.mark.parametrize("extension", FORMATS)
def test_a_bad_row_is_named_and_can_be_deleted(cluster, tmp_path, extension):
    table, path, (write, place) = Table(cluster), tmp_path / f"rows.{extension}", FORMATS[extension]
    write(NUMBERS[:450] + ["oops"] + NUMBERS[450:], path)
    report = table.load(path, ok=False)
    assert table.numbers() == NUMBERS[:440]
    assert "The first 440 rows are stored, and no others" in report and f"{path}, {place}, column n" in report
    write(NUMBERS, path)
    for _ in range(2):
        assert "all 1,000 rows" in table.load(path, "--resume", name_in(report))
        assert table.numbers() == NUMBERS


def test_resuming_is_refused_if_anything_that_was_stored_has_changed(cluster, tmp_path):
    table, other, path = Table(cluster), Table(cluster), tmp_path / "rows.csv"
    path.write_text(csv(NUMBERS[:450] + ["oops"]))
    resume = [path, "--resume", name_in(table.load(path, ok=False))]
    for changed in (NUMBERS[1:], [7] + NUMBERS[1:], NUMBERS[:439] + NUMBERS[440:], NUMBERS[:100], ["oops"] + NUMBERS):
        path.write_text(csv(changed))
        assert "has changed" in table.load(*resume, ok=False)
    path.write_text(csv(NUMBERS))
    assert "has changed" in table.load(*resume, batch=21, ok=False)
    assert "knows of no load" in other.load(*resume, ok=False)
    assert (table.numbers(), other.numbers()) == (NUMBERS[:440], [])
    cluster.ask(f"DROP TABLE {table.name}")
    table.create()
    assert "knows of no load" in table.load(*resume, ok=False)


@pytest.mark.parametrize("stop", [signal.SIGKILL, signal.SIGINT])
def test_a_load_that_is_stopped_midway_can_be_resumed_again_and_again(cluster, stop):
    table, resume = Table(cluster), []
    for sent in (200, 500, 800):
        command = table.command("-", "--format", "csv", *resume, batch=5)
        with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
            load.stdin.write(csv(NUMBERS[:sent]))
            load.stdin.flush()
            eventually(lambda: len(table.numbers()) > sent - 150, "the load to get on")
            load.send_signal(stop)
            report = load.stderr.read()
        resume = ["--resume", name_in(report)]
        if stop == signal.SIGINT:
            counts = re.search(r"(\d+) rows are stored(?:, and (\d+) more may be)?", report).groups("0")
            assert int(counts[0]) <= len(table.numbers()) <= sum(map(int, counts))
    assert "all 1,000 rows" in table.load("-", "--format", "csv", *resume, batch=5, input=csv(NUMBERS))
    assert table.numbers() == NUMBERS


def test_a_second_file_has_line_numbers_of_its_own(cluster, tmp_path):
    table, paths = Table(cluster), [tmp_path / "first.csv", tmp_path / "second.csv"]
    paths[0].write_text("n,k\n1,a\n\n2,b\n")
    paths[1].write_text("n,k\n3,c\noops,d\n")
    report = table.load(*paths, ok=False)
    assert "The first 2 rows are stored" in report and f"{paths[1]}, line 3" in report


@pytest.mark.parametrize("codec, extension", [("gzip", "gz"), ("zstd", "zst")])
def test_a_compressed_file_that_was_cut_short_can_be_resumed(cluster, tmp_path, codec, extension):
    table, path = Table(cluster), tmp_path / f"rows.csv.{extension}"
    text = csv(NUMBERS).encode()
    whole = b"".join(pa.compress(part, codec, asbytes=True) for part in (text[:5000], text[5000:]))
    path.write_bytes(whole[:-300])
    report = table.load(path, ok=False)
    assert "cannot read" in report and table.numbers() == NUMBERS[: int(re.search(r"The first (\d+) rows", report)[1])]
    subprocess.run(table.command("-", "--format", "csv", "--resume", name_in(report)), input=whole, check=True)
    assert table.numbers() == NUMBERS


@pytest.mark.parametrize("extension", ["csv", "ndjson"])
def test_bad_rows_are_set_aside_once_and_can_be_corrected_and_loaded(cluster, tmp_path, extension):
    table, path, aside = Table(cluster), tmp_path / f"rows.{extension}", tmp_path / f"bad.{extension}"
    write, place = FORMATS[extension]
    bad = [450, *range(600, 650), 999]
    write([f"oops{n}" if n in bad else n for n in NUMBERS], path)
    resume = ["--resume", name_in(table.load(path, ok=False)), "--bad-rows", aside]
    for _ in range(2):
        report = table.load(path, *resume)
        assert "all 948 rows" in report and "52 bad rows" in report and f"{place}, column n" in report
        assert table.numbers() == [n for n in NUMBERS if n not in bad]

    write(NUMBERS[1:], path)
    assert "has changed" in table.load(path, *resume, ok=False)
    assert "cannot create" in table.load(path, "--bad-rows", aside, ok=False)
    aside.write_text(aside.read_text().replace("oops", ""))
    table.load(aside)
    assert table.numbers() == NUMBERS


def test_any_flaw_of_a_row_is_set_aside_but_not_one_of_the_header(cluster, tmp_path):
    table, path, aside = Table(cluster), tmp_path / "rows.csv", tmp_path / "bad.csv"
    path.write_bytes(b'n,k\r\n1,a\r\n2\r\n3,\xff\r\n\r\n4,b,c\r\n5,e\r\n6,"open')
    table.load(path, "--bad-rows", aside, "--one-header")
    assert (table.numbers(), aside.read_bytes()) == ([1, 5], b'n,k\r\n2\r\n3,\xff\r\n4,b,c\r\n6,"open\n')
    path.write_text("n,unknown\n1,a\n")
    assert "no such column" in table.load(path, "--bad-rows", tmp_path / "other.csv", ok=False)


GUESSED = {
    "When": ("TIMESTAMP", ["2027-01-04 09:15:00", "2027-01-05T09:15:00Z"]),
    "day": ("DATE", ["2027-01-04", None]),
    "count": ("BIGINT", [1, -(2**63)]),
    "ratio": ("DOUBLE", [1, 0.5]),
    "up": ("BOOLEAN", [True, False]),
    "zip code": ("VARCHAR", ["01234", "98765"]),
    "serial": ("VARCHAR", ["1" * 20, "2"]),
    "empty": ("VARCHAR", [None, None]),
}


@pytest.mark.parametrize("extension", ["csv", "ndjson", "parquet"])
def test_a_table_is_guessed_from_the_rows(cluster, tmp_path, extension):
    name, path = next(TABLES), tmp_path / f"rows.{extension}"
    rows = pa.table({column: values for column, (_, values) in GUESSED.items()})
    if extension == "csv":
        pyarrow.csv.write_csv(rows, path)
    elif extension == "ndjson":
        path.write_text("".join(json.dumps(row) + "\n" for row in rows.to_pylist()))
    else:
        rows = rows.set_column(0, "When", pa.array([1, 2], pa.timestamp("ms")))
        pyarrow.parquet.write_table(rows.set_column(1, "day", rows["day"].cast(pa.date32())), path)
    assert "unknown_table" in cluster.command("load", name, path, ok=False)
    assert ["CREATE TABLE" in cluster.command("load", name, path, "--create") for _ in range(2)] == [True, False]
    columns = cluster.request(f"/v1/tables/{name}")["columns"]
    assert [(column["name"], column["type"]) for column in columns] == [(key.lower(), ty) for key, (ty, _) in GUESSED.items()]
    assert cluster.rows(f'SELECT count(*), sum(ratio), min("zip code") FROM {name}') == [[4, 3.0, "01234"]]


def test_every_peer_gets_an_equal_share_of_a_load(cluster):
    def appended():
        metrics = (cluster.request("/metrics", peer=peer) for peer in range(14))
        return [int(re.search(r"^shardcount_rows_appended_total (\d+)", text, re.MULTILINE)[1]) for text in metrics]

    before = appended()
    Table(cluster).load("-", "--format", "csv", input=csv(NUMBERS[: 14 * 20]))
    assert all(now >= then + 20 for then, now in zip(before, appended()))
