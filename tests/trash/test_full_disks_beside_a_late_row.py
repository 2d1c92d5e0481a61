"""Promise 106: full disks purge the rows that expired because time passed."""
import os
import time

import pytest

from cluster import Refused, eventually
from installation import within
from known_issues import open_bug
from recovery.lost_end import ask, status
from trash.trash_helpers import in_trash, keep


@pytest.mark.parametrize("late", [False, pytest.param(True, marks=open_bug(1214))], ids=["control", "one_late_row"])
def test_full_disks_purge_aged_rows_beside_a_late_one(start_cluster, late):
    cluster = start_cluster(flags=["--disk-mib", 72, "--trash-seconds", 86_400, "--expiry-seconds", 1, "--stripe-rows", 5000])
    ask(cluster, "CREATE TABLE t (ts TIMESTAMP, a VARCHAR, b VARCHAR)")
    minute = time.time() // 60 * 60 - 120
    rows = lambda at, count: "ts\n" + f"{time.strftime('%F %T', time.gmtime(at))}\n" * count
    keep(cluster, "t", f"{int(time.time() - minute) + 5} seconds")
    cluster.deliver("t", rows(minute, 5000))
    eventually(lambda: in_trash(cluster, "t"), "the rows to expire")
    time.sleep(62)
    if late:
        cluster.deliver("t", rows(minute - 3600, 1))
    ask(cluster, "CREATE TABLE filler (a VARCHAR, b VARCHAR)")

    def fill():
        try:
            cluster.append("filler", "a,b\n" + "".join(f"{os.urandom(250).hex()},{os.urandom(250).hex()}\n" for _ in range(5000)))
        except Refused as error:
            assert error.code in ("too_few_peers", "overloaded", "timeout")
        return sum(entry["rows"] for entry in in_trash(cluster, "t")) < 100

    assert within(60, fill), str((status(cluster)["trash"], status(cluster)["peers"]["full"]))
