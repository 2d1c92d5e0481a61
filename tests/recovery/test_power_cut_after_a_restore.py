"""A restored cluster that has acknowledged appends outlasts a loss of power (promises 2 and 109), however its copies were written."""
import shutil

from cluster import eventually
from disks import start_with_disks  # noqa: F401
from namespaces import sh
from recovery.lost_end import PATIENT, ask
from recovery.restoring import above_all, declare

EVERYONE = range(14)


def test_the_copies_outlast_a_power_cut(start_with_disks, tmp_path):  # noqa: F811
    cluster, disks = start_with_disks(flags=[*PATIENT, "--stripe-seconds", 3600])
    disks.give(*EVERYONE)
    ask(cluster, "CREATE TABLE t (ts TIMESTAMP, b INT, v INT)")
    cluster.deliver("t", "ts,b,v\n" + "".join(f"2026-01-01,1,{n}\n" for n in range(1000)))
    after = above_all(cluster)
    cluster.kill(*EVERYONE)
    for peer in EVERYONE:
        shutil.copytree(disks.place(peer), tmp_path / f"p{peer}")
        disks.replace(peer)
        sh("cp", "-a", f"{tmp_path}/p{peer}/.", disks.place(peer))
    declare(cluster, EVERYONE, after)
    cluster.restart(*EVERYONE)
    cluster.deliver("t", "ts,b,v\n2027-01-01,2,7\n")
    cluster.await_whole()
    counts = lambda: eventually(lambda: cluster.rows("SELECT b, count(*), sum(v) FROM t GROUP BY 1 ORDER BY 1"), "an answer")
    assert counts() == [[1, 1000, 499500], [2, 1, 7]]

    disks.cut_power(*EVERYONE)
    cluster.restart(*EVERYONE)
    since = "SELECT count(*) FROM t WHERE ts >= '2027-01-01'"
    assert eventually(lambda: cluster.rows(since), "an answer") == [[1]], "the row that no backup has"
    assert counts() == [[1, 1000, 499500], [2, 1, 7]]
