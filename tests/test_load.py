"""A load that stops says what is stored and where the bad row is. Resumed, it stores every row once, or refuses."""
import itertools
import json
import re
import signal
import subprocess

import pyarrow as pa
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
