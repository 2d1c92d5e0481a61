"""A load that runs while `recover` gives up some of its appends must not claim them, or keep a resumed load from sending them."""
import re
import subprocess
import threading
from urllib.parse import unquote

import pytest

from cluster import PATIENCE, eventually
from test_after_recover_numbers_reused import PATIENT, Lapse
from test_horizon import gateway
from test_load_losses import load

LINES = ["k,g,v\n"] + [f"{k},1,1\n" for k in range(900)]
COUNT = "SELECT count(*), count(DISTINCT k) FROM t"

# What the load does next, and the request that it has sent before the recovery and that arrives after it.
CASES = {
    "goes_on": (LINES[601:], None),
    "ends": ([], None),
    "meets_a_bad_row": (["x,1,1\n"], None),
    "has_rows_on_their_way": (LINES[601:], lambda path: re.search(r"-3&sequence=59\b", unquote(path))),
}


@pytest.mark.parametrize("case", CASES)
def test_it_fails_and_can_be_resumed(start_cluster, tmp_path, case):
    (rest, is_late), is_held, is_recovered = CASES[case], threading.Event(), threading.Event()
    cluster = start_cluster(flags=PATIENT)
    cluster.ask("CREATE TABLE t (k INT, g INT, v INT)")

    def hold(path):
        if is_late and is_late(path):
            is_held.set()
            is_recovered.wait(PATIENCE)

    def feed(lines, rows):
        loader.stdin.write("".join(lines))
        loader.stdin.flush()
        eventually(lambda: cluster.rows(COUNT) == [[rows, rows]], "the rows so far")

    with gateway(cluster, hold) as address:
        argv = [cluster.binary, "load", "t", "-", "--format", "csv", "--batch-rows", "10", "--peer", address, "--token", cluster.token]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as loader:
            feed(LINES[:301], 300)
            lapse = Lapse(cluster)
            feed(LINES[301:601], 590 if is_late else 600)
            assert not is_late or is_held.wait(PATIENCE)
            lapse.recover()
            cluster.await_whole()
            is_recovered.set()
            report, _ = loader.communicate("".join(rest), timeout=PATIENCE)
    assert loader.returncode != 0 and "rows are stored, and no others" not in report, report
    # A request that was held for long may have timed out instead.
    assert is_late or "recovered during the load" in report, report
    assert cluster.rows(COUNT) == [[300, 300]]

    (file := tmp_path / "t.csv").write_text("".join(LINES))
    resumed = load(cluster, "t", file, "--batch-rows", 10, "--resume", re.search(r"--resume (\w+)", report)[1])
    assert "all 900 rows" in resumed.stdout, resumed.stderr
    assert cluster.rows(COUNT) == [[900, 900]]


@pytest.mark.parametrize("rows", [600, 900])
def test_a_resumption_does_not_rely_on_notes_that_are_given_up_meanwhile(start_cluster, tmp_path, rows):
    cluster, file, fences, is_held, is_recovered = start_cluster(flags=PATIENT), tmp_path / "t.csv", [], threading.Event(), threading.Event()
    cluster.ask("CREATE TABLE t (k INT, g INT, v INT)")

    def load_first(count, *resume):
        file.write_text("".join(LINES[: 1 + count]))
        return load(cluster, "t", file, "--batch-rows", 10, *resume)

    def hold_what_follows_the_fences(path):
        if path.endswith("/fence"):
            fences.append(path)
        elif fences and "/tables/" in path:
            is_held.set()
            is_recovered.wait(PATIENCE)

    resume = re.search(r"(--resume) (\w+)", load_first(300).stderr).groups()
    lapse = Lapse(cluster)
    assert "all 600 rows" in load_first(600, *resume).stdout
    file.write_text("".join(LINES[: 1 + rows]))
    with gateway(cluster, hold_what_follows_the_fences) as address:
        argv = [cluster.binary, "load", "t", file, "--batch-rows", "10", *resume, "--peer", address, "--token", cluster.token]
        with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as loader:
            assert is_held.wait(PATIENCE)
            lapse.recover()
            cluster.await_whole()
            is_recovered.set()
            report, _ = loader.communicate(timeout=PATIENCE)
    assert loader.returncode != 0 and "rows are stored" not in report, report
    assert cluster.rows(COUNT) == [[300, 300]]
    assert "all 900 rows" in load_first(900, *resume).stdout
    assert cluster.rows(COUNT) == [[900, 900]]
