"""A load that runs while the cluster goes back to its backups fails, or has every row once. So does its resumption (promise 70)."""
import re
import shutil
import subprocess
import time

import pytest

from cluster import eventually
from known_issues import open_bug

ALL, COUNT = range(14), "SELECT count(*), count(DISTINCT n) FROM t"
lines = lambda first, end: "".join(f"{n},1\n" for n in range(first, end))


@pytest.mark.parametrize("restored", [pytest.param(True, id="restored", marks=open_bug(1210, every_time=False)),
                                      pytest.param(False, id="control-only-restarted")])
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
    assert resumed.returncode == 0 or restored
    assert resumed.returncode or cluster.rows(COUNT) == [[60_000, 60_000]]
