"""A load that runs while the cluster goes back to its backups fails, or has every row once. So does its resumption (promise 70)."""
import re
import shutil
import subprocess
import time

import pytest

from cluster import Refused, eventually
from operator_tools import copy_out, put_back

ALL, COUNT = range(14), "SELECT count(*), count(DISTINCT n) FROM t"
lines = lambda first, end: "".join(f"{n},1\n" for n in range(first, end))


@pytest.mark.parametrize("restored", [True, False], ids=["restored", "control-only-restarted"])
def test_a_resumed_load_has_every_row(start_cluster, tmp_path, restored):
    cluster, file = start_cluster(), tmp_path / "rows.csv"
    cluster.ask("CREATE TABLE t (n BIGINT, one INT)")
    file.write_text("n,one\n" + lines(0, 60_000))
    argv = [cluster.binary, "load", "t", file, "--batch-rows", "20", "--cluster", cluster.directory]
    count = lambda: eventually(lambda: cluster.rows(COUNT), "an answer")[0][0]

    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
        eventually(count, "the load to begin")
        load.kill()
        argv += ["--resume", re.search(r"--resume (\S+\w)", load.stdout.read())[1]]
    time.sleep(1)
    before = count()
    cluster.kill(*ALL)
    for peer in ALL:
        shutil.copytree(cluster.peers[peer]["dir"], tmp_path / f"p{peer}")
    cluster.restart(*ALL)

    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
        eventually(lambda: count() > before + 5000, "the load to go on")
        cluster.kill(*ALL)
        assert load.poll() is None
        for peer in ALL if restored else ():
            shutil.rmtree(cluster.peers[peer]["dir"])
            shutil.copytree(tmp_path / f"p{peer}", cluster.peers[peer]["dir"])
        cluster.restart(*ALL)
        print(load.stdout.read())

    resumed = subprocess.run(argv, capture_output=True, text=True)
    print(resumed.stdout, resumed.stderr)
    assert resumed.returncode == 0 and cluster.rows(COUNT) == [[60_000, 60_000]]


@pytest.mark.parametrize("more", [0, 400_000])
def test_a_load_that_waits_for_input_throughout_a_restore_fails(start_cluster, tmp_path, more):
    """None of its requests meets the outage, and the backup knows nothing of it."""
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (n BIGINT, one INT)")
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*ALL)
    argv = [cluster.binary, "load", "t", "-", "--format", "csv", "--batch-rows", "20000", "--cluster", cluster.directory]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
        print("n,one\n" + lines(0, 400_000), end="", file=load.stdin, flush=True)
        eventually(lambda: cluster.rows(COUNT)[0][0] >= 200_000, "the first rows")
        time.sleep(1)
        cluster.kill(*ALL)
        put_back(cluster, tmp_path / "backup", ALL)
        cluster.restart(*ALL)
        said = load.communicate(lines(400_000, 400_000 + more))[0]
    assert load.returncode and "or restored" in said, said


def test_an_append_is_refused_unless_the_one_that_it_follows_is_kept(start_cluster):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (n BIGINT, one INT)")

    def append(keys):
        try:
            return cluster.request(f"/v1/tables/t/rows?{keys}", "n,one\n1,1\n", "text/csv")["rows"]
        except Refused as error:
            return error.code

    assert append("producer=a&sequence=1&follows=0") == "unknown_snapshot"
    assert append("producer=a&sequence=0") == 1
    assert [append("producer=a&sequence=5&follows=0") for _ in range(2)] == [1, 1]
    assert append("producer=a&sequence=7&follows=6") == "unknown_snapshot"
    assert append("follows=5") == "bad_request"
    assert cluster.rows(COUNT) == [[2, 1]]
