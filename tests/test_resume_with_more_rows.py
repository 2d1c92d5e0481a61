"""Rows that a load had not sent may be added before it is resumed."""
import json
import re
import signal
import subprocess
import threading

import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet
import pytest

from cluster import PATIENCE, eventually, refused
from test_horizon import gateway


def test_rows_are_added_after_those_that_were_sent(cluster):
    table, sent, rows = "t", 250, ["k,g,v\n"] + [f"{k},1,1\n" for k in range(400)]
    cluster.ask(f"CREATE TABLE {table} (k INT, g INT, v INT)")
    load = ["load", table, "-", "--format", "csv", "--batch-rows", 100]
    name = re.search(r"--resume (\w+)", cluster.command(*load, input="".join(rows[:1 + sent])))[1]
    cluster.command(*load, "--resume", name, input="".join(rows))
    assert cluster.rows(f"SELECT count(*), count(DISTINCT k) FROM {table}") == [[400, 400]]


def columns(numbers):
    """With a dictionary and bitmaps, whose bytes depend on later rows."""
    words = pa.array([f"w{n // 9}" if n % 3 else None for n in numbers]).dictionary_encode()
    return pa.table({"n": numbers, "word": words, "odd": [n % 2 == 1 for n in numbers]})


# The last line of text has no end.
WRITERS = {
    "csv": lambda numbers, path: path.write_text("word,n" + "".join(f'\r\n"a\nb",{n}' for n in numbers)),
    "ndjson": lambda numbers, path: path.write_text("\n".join(json.dumps({"n": n}) for n in numbers)),
    "parquet": lambda numbers, path: pyarrow.parquet.write_table(columns(numbers), path),
    "arrow": lambda numbers, path: pyarrow.feather.write_feather(columns(numbers), path, "uncompressed", chunksize=33),
}


class Load:
    """Every run but the first resumes it."""

    def __init__(self, cluster, table, *arguments):
        cluster.ask(f"CREATE TABLE {table} (n BIGINT, word VARCHAR, odd BOOLEAN)")
        self.cluster, self.table, self.arguments = cluster, table, ["--batch-rows", 100, *arguments]

    def run(self, ok=True):
        report = self.cluster.command("load", self.table, *self.arguments, ok=ok)
        if "--resume" not in self.arguments:
            self.arguments += re.search(r"(--resume) (\w+)", report).groups()
        return report

    def numbers(self):
        return [n for n, count in self.cluster.rows(f"SELECT n, count(*) FROM {self.table} GROUP BY n ORDER BY n") for _ in range(count)]


@pytest.mark.parametrize("extension", WRITERS)
def test_a_file_grows_again_and_again_but_may_not_change(cluster, tmp_path, extension):
    path, write = tmp_path / f"rows.{extension}", WRITERS[extension]
    load = Load(cluster, f"grown_{extension}", path)
    for rows in (150, 151, 175, 175, 300, 1234, 1250):
        write(list(range(rows)), path)
        assert f"all {rows:,} rows" in load.run()
        assert load.numbers() == list(range(rows))
    for changed in (149, 150, 1249):
        write([n * 10 if n == changed else n for n in range(1300)], path)
        assert "has changed" in load.run(ok=False)
    write(list(range(1249)), path)
    assert "has changed" in load.run(ok=False)
    assert load.numbers() == list(range(1250))


def test_bad_rows_on_both_sides_of_a_former_end_are_set_aside_once(cluster, tmp_path):
    path, aside, bad = tmp_path / "rows.csv", tmp_path / "bad.csv", (120, 149, 150, 170)
    load = Load(cluster, "sifted", path, "--bad-rows", aside, "--one-header")
    for rows in (150, 180, 250):
        path.write_text("n\n" + "".join(f"oops{n}\n" if n in bad else f"{n}\n" for n in range(rows)))
        report = load.run()
        assert load.numbers() == [n for n in range(rows) if n not in bad]
        assert aside.read_text().split() == ["n"] + [f"oops{n}" for n in bad if n < rows]
        assert re.findall(r"line (\d+)", report) == [str(n + 2) for n in bad if n < rows]


@pytest.mark.parametrize("when", ["before_its_append", "after_it"])
@pytest.mark.parametrize("at_first, then", [(250, 280), (280, 250), (280, 200)])
def test_the_append_of_a_killed_run_arrives_once_the_next_run_has_begun(cluster, tmp_path, at_first, then, when):
    path, late, errors = tmp_path / "rows.csv", [], []
    text = lambda numbers: "n\n" + "".join(f"{n}\n" for n in numbers)
    load, has_started = Load(cluster, f"late_{at_first}_{then}_{when}", path), threading.Event()

    def start(address, rows):
        path.write_text(text(range(rows)))
        argv = [cluster.binary, "load", load.table, *map(str, load.arguments), "--peer", address, "--token", cluster.token]
        return subprocess.Popen(argv, stderr=subprocess.PIPE, text=True)

    def kill_at_the_third(request):
        if "-2&sequence=" in request and has_started.wait(PATIENCE):
            late.append(request)
            first.kill()
            raise ConnectionAbortedError

    def deliver():
        errors.append(refused(cluster.request, late[0], text(range(200, at_first)), "text/csv").code)

    with gateway(cluster, kill_at_the_third) as address:
        first = start(address, at_first)
        has_started.set()
        load.arguments += re.search(r"(--resume) (\w+)", first.communicate(timeout=PATIENCE)[1]).groups()
    with gateway(cluster, lambda request: when == "before_its_append" and "-2&sequence=" in request and deliver()) as address:
        second = start(address, then)
        report = second.communicate(timeout=PATIENCE)
    deliver()
    assert second.returncode == 0 and set(errors) <= {"stale_generation", "stale_sequence"}, report
    assert load.numbers() == list(range(then))
    for rows in (280, 420):
        path.write_text(text(range(rows)))
        load.run()
        assert load.numbers() == list(range(rows))


def test_rows_that_a_file_had_gained_are_missing_before_later_ones(cluster, tmp_path):
    path = tmp_path / "rows.csv"
    load, write = Load(cluster, "gap", path), WRITERS["csv"]
    write(range(150), path)
    load.run()

    def lose_the_rest_of_the_second_chunk(request):
        if "-1&sequence=" in request:
            eventually(lambda: len(load.numbers()) == 380, "the later appends")
            resumed.kill()
            raise ConnectionAbortedError

    write(range(430), path)
    with gateway(cluster, lose_the_rest_of_the_second_chunk) as address:
        resumed = subprocess.Popen([cluster.binary, "load", "gap", *map(str, load.arguments), "--peer", address, "--token", cluster.token])
        resumed.wait(PATIENCE)
    assert load.numbers() == [*range(150), *range(200, 430)]
    write(range(1500), path)
    assert "all 1,500 rows" in load.run()
    assert load.numbers() == list(range(1500))


def test_a_load_is_not_resumed_without_all_its_notes(cluster, tmp_path):
    WRITERS["csv"](range(1000), path := tmp_path / "rows.csv")
    load = Load(cluster, "noteless", path)
    load.run()
    cluster.command("forget-producers", "noteless", "--prefix", f"load-{load.arguments[-1]}-3")
    assert "knows of no load" in load.run(ok=False)
    # As f03f0682 sent a first chunk.
    cluster.append("noteless", "n\n1000\n", producer="load-older-0", sequence=0)
    assert "begun by an earlier version" in cluster.command("load", "noteless", path, "--resume", "older", ok=False)
    assert load.numbers() == list(range(1001))


def test_a_run_that_was_only_paused_stops_once_another_has_begun(cluster):
    cluster.ask("CREATE TABLE woken (n BIGINT, w VARCHAR)")
    text, counts = lambda numbers: "".join(f"{n}\n" for n in numbers), lambda: cluster.rows("SELECT count(*), count(DISTINCT n) FROM woken")
    load = ["load", "woken", "-", "--format", "csv", "--batch-rows", "100"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([cluster.binary, *load, "--cluster", cluster.directory], **pipes) as first:
        try:
            first.stdin.write("n\n" + text(range(200)))
            first.stdin.flush()
            name = re.search(r"--resume (\w+)", first.stdout.readline())[1]
            eventually(lambda: counts() == [[200, 200]], "200 rows")
            first.send_signal(signal.SIGSTOP)
            cluster.command(*load, "--resume", name, input="n\n" + text(range(450)))
        finally:
            first.send_signal(signal.SIGCONT)
        first.communicate(text(range(200, 700)), timeout=PATIENCE)
    cluster.command(*load, "--resume", name, input="n\n" + text(range(700)))
    assert (counts(), first.returncode != 0) == ([[700, 700]], True)


def test_two_resumptions_that_start_together_store_each_row_once(cluster, tmp_path):
    text = lambda rows: "n\n" + "".join(f"{n}\n" for n in range(rows))
    for rows in 450, 480:
        (tmp_path / str(rows)).write_text(text(rows))
    for attempt in range(30):
        cluster.ask(f"CREATE TABLE twice{attempt} (n BIGINT, w VARCHAR)")
        load = ["load", f"twice{attempt}", "-", "--format", "csv", "--batch-rows", "100"]
        first = subprocess.run([cluster.binary, *load, "--cluster", cluster.directory], input=text(200), capture_output=True, text=True, timeout=PATIENCE)
        load += ["--resume", re.search(r"--resume (\w+)", first.stderr)[1]]
        with open(tmp_path / "450") as shorter, open(tmp_path / "480") as longer:
            both = [subprocess.Popen([cluster.binary, *load, "--cluster", cluster.directory], stdin=file) for file in (shorter, longer)]
        for resumed in both:
            resumed.wait(PATIENCE)
        cluster.command(*load, input=text(700))
        assert cluster.rows(f"SELECT count(*), count(DISTINCT n) FROM twice{attempt}") == [[700, 700]]


@pytest.mark.parametrize("rows", [1000, 1100])
def test_rows_that_were_set_aside_and_fit_by_now_do_not_pass_for_new_ones(cluster, tmp_path, rows):
    table, log, aside = f"zoned{rows}", tmp_path / "app.ndjson", tmp_path / "bad.ndjson"
    cluster.ask(f"CREATE TABLE {table} (n BIGINT, w VARCHAR, v INT)")
    line = lambda n: json.dumps({"n": n} | ({"zone": "a"} if n >= 800 else {})) + "\n"
    log.write_text("".join(map(line, range(1000))))
    name = re.search(r"--resume (\w+)", cluster.command("load", table, log, "--bad-rows", aside))[1]
    cluster.ask(f"ALTER TABLE {table} ADD COLUMN zone VARCHAR")
    cluster.command("load", table, aside)
    log.write_text("".join(map(line, range(rows))))
    assert "nothing was added" in cluster.command("load", table, log, "--bad-rows", aside, "--resume", name, ok=False)
    assert cluster.rows(f"SELECT count(*), count(DISTINCT n) FROM {table}") == [[1000, 1000]]


@pytest.mark.parametrize("rest", ["200\n", "oops\n", ""], ids=["good_row", "bad_row", "no_row"])
def test_a_run_that_was_taken_over_tells_no_tally(cluster, rest):
    table = f"taken_over_{rest.strip()}"
    cluster.ask(f"CREATE TABLE {table} (n BIGINT, w VARCHAR)")
    text = lambda rows: "n\n" + "".join(f"{n}\n" for n in range(rows))
    load = ["load", table, "-", "--format", "csv", "--batch-rows", "100"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([cluster.binary, *load, "--cluster", cluster.directory], **pipes) as first:
        first.stdin.write(text(200))
        first.stdin.flush()
        name = re.search(r"--resume (\w+)", first.stdout.readline())[1]
        eventually(lambda: cluster.rows(f"SELECT count(*) FROM {table}") == [[200]], "200 rows")
        cluster.command(*load, "--resume", name, input=text(700))
        report, _ = first.communicate(rest, timeout=PATIENCE)
    assert first.returncode == 1 and "has been resumed" in report and "no others" not in report, report


@pytest.mark.parametrize("form", ["ndjson", "csv"])
def test_a_half_written_last_line_may_be_completed(cluster, tmp_path, form):
    table, log, aside = f"torn_{form}", tmp_path / f"app.{form}", tmp_path / f"bad.{form}"
    cluster.ask(f"CREATE TABLE {table} (n BIGINT, w VARCHAR, v INT)")
    line = lambda n: json.dumps({"n": n, "w": "abc", "v": 1}) + "\n" if form == "ndjson" else f"{n},abc,1\n"
    text = lambda rows: "n,w,v\n" * (form == "csv") + "".join(map(line, range(rows)))
    log.write_text(text(1000) + line(1000)[:6])
    name = re.search(r"--resume (\w+)", cluster.command("load", table, log, "--bad-rows", aside))[1]
    log.write_text(text(1500))
    cluster.command("load", table, log, "--bad-rows", aside, "--resume", name)
    assert cluster.rows(f"SELECT count(*), count(DISTINCT n) FROM {table}") == [[1500, 1500]]


@pytest.mark.parametrize("rows, second_file", [(0, False), (10, False), (10, True)])
def test_a_half_written_line_that_would_begin_an_append(cluster, tmp_path, rows, second_file):
    table, log, other, aside = f"torn_{rows}_{int(second_file)}", tmp_path / "app.csv", tmp_path / "other.csv", tmp_path / "bad.csv"
    cluster.ask(f"CREATE TABLE {table} (n BIGINT, w VARCHAR, v INT)")
    text = lambda numbers: "n,w,v\n" + "".join(f"{n},abc,1\n" for n in numbers)
    log.write_text(text(range(rows)) + f"{rows},a")
    other.write_text(text(range(rows, 15)))
    load = ["load", table, log, *[other] * second_file, "--batch-rows", 10, "--bad-rows", aside]
    resume = ["--resume", re.search(r"--resume (\w+)", cluster.command(*load))[1]]
    cluster.command(*load, *resume)
    assert aside.read_text() == f"n,w,v\n{rows},a\n"
    (other if second_file else log).write_text(text(range(rows * second_file, 30)))
    cluster.command(*load, *resume)
    assert cluster.rows(f"SELECT count(*), count(DISTINCT n) FROM {table}") == [[30, 30]]


@pytest.mark.parametrize("form, torn, rest", [
    ("ndjson", '{"n": 1}\r\n{"n": 2}\r', '\n{"n": 3}\r\n'), ("csv", 'n,w\n1,a\n2,"x\n', 'y"\n3,a\n'),
], ids=["between_cr_and_lf", "after_a_newline_in_quotes"])
def test_a_row_that_was_torn_at_a_line_end(cluster, tmp_path, form, torn, rest):
    table, log = f"line_end_{form}", tmp_path / f"app.{form}"
    cluster.ask(f"CREATE TABLE {table} (n BIGINT, w VARCHAR)")
    load = ["load", table, log, "--bad-rows", tmp_path / "bad"]
    log.write_bytes(torn.encode())
    name = re.search(r"--resume (\w+)", cluster.command(*load))[1]
    log.write_bytes((torn + rest).encode())
    cluster.command(*load, "--resume", name)
    assert cluster.rows(f"SELECT count(*), sum(n) FROM {table}") == [[3, 6]]
