"""A load of which a restore gives up fewer than eight appends can still be finished, with every row once (promise 70, docs/recovery.md)."""
import re
import subprocess
import time

import pytest

from cluster import eventually
from operator_tools import copy_out, put_back

ALL, COUNT, BATCH, CHUNKS = range(14), "SELECT count(*), count(DISTINCT n) FROM t", 5000, 50
lines = lambda first, end: "".join(f"{n},{'x' * 200}\n" for n in range(first * BATCH, end * BATCH))


@pytest.mark.parametrize("restored", [True, False], ids=["restored", "control"])
@pytest.mark.parametrize("backup", ["during_the_load", "before_the_load"])
def test_the_loaders_advice_stores_every_row_once(start_cluster, tmp_path, backup, restored):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (n BIGINT, pad VARCHAR)")
    argv = [cluster.binary, "load", "t", "-", "--format", "csv", "--batch-rows", str(BATCH), "--cluster", cluster.directory]
    count = lambda: eventually(lambda: cluster.rows(COUNT), "an answer")[0]
    chunks = lambda: [it[0] for it in cluster.rows(f"SELECT n / {BATCH} AS c, count(*) FROM t GROUP BY c ORDER BY c")]

    def blackout(step):
        cluster.kill(*ALL)
        step(cluster, tmp_path / "backup", ALL)
        cluster.restart(*ALL)

    def feed(text):
        before = count()
        print(text, end="", file=load.stdin, flush=True)
        eventually(lambda: count() > before, "more rows")
        time.sleep(2)
        print("stored:", chunks())

    if backup == "before_the_load":
        blackout(copy_out)
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
        if backup == "during_the_load":
            feed("n,pad\n" + lines(0, 17))
            blackout(copy_out)
            feed(lines(17, sent := 20))
        else:
            feed("n,pad\n" + lines(0, sent := 7))
        blackout(put_back if restored else lambda *_: None)
        said = load.communicate(lines(sent, CHUNKS))[0]
    print(said, "stored:", chunks())
    again = lambda *more: subprocess.run([*argv, *more], input="n,pad\n" + lines(0, CHUNKS), capture_output=True, text=True)
    done = again("--resume", re.search(r"--resume (\S+\w)", said)[1])
    print("resumed:", done.stdout, done.stderr)
    if "knows of no load" in done.stderr:
        assert "load again if the table no longer knows of it" in said
        done = again()
    assert (done.returncode, count()) == (0, [CHUNKS * BATCH] * 2), done.stderr
