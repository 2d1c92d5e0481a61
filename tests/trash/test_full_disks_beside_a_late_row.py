"""Promise 106: full disks purge the rows that expired because time passed."""
import os
import time

import pytest

from cluster import Refused, eventually
from installation import within
from known_issues import BugShown, open_bug, shows_the_bug
from recovery.lost_end import PATIENT, LostEnd, ask, status
from trash.trash_helpers import in_trash, keep


def add_filler(cluster):
    try:
        cluster.append("filler", "a,b\n" + "".join(f"{os.urandom(250).hex()},{os.urandom(250).hex()}\n" for _ in range(5000)))
    except Refused as error:
        assert error.code in ("too_few_peers", "overloaded", "timeout")


def rows(at, count):
    return "ts\n" + f"{time.strftime('%F %T', time.gmtime(at))}\n" * count


def test_full_disks_spare_a_row_that_arrived_just_past_its_retention(start_cluster):
    """Its table has had no row to expire, so the horizon moves only afterwards."""
    cluster = start_cluster(flags=["--disk-mib", 72, "--trash-seconds", 86_400, "--expiry-seconds", 1, "--stripe-rows", 5000])
    for table in "aged", "late", "filler":
        ask(cluster, f"CREATE TABLE {table} (ts TIMESTAMP, a VARCHAR, b VARCHAR)")
    minute = time.time() // 60 * 60 - 120
    keep(cluster, "late", "30 days")
    keep(cluster, "aged", f"{int(time.time() - minute) + 5} seconds")
    cluster.deliver("aged", rows(minute, 5000))
    eventually(lambda: in_trash(cluster, "aged"), "the rows to expire")
    assert cluster.deliver("late", rows(((time.time() - 300) // 86_400 - 30.5) * 86_400, 1))["expired"] == 1
    eventually(lambda: in_trash(cluster, "late"), "the late row to expire")

    assert within(120, lambda: add_filler(cluster) or not in_trash(cluster, "aged"))
    assert not within(8, lambda: add_filler(cluster) or not in_trash(cluster, "late"))
    keep(cluster, "late", "60 days")
    assert ask(cluster, "SELECT count(*) FROM late")["rows"] == [[1]]


def test_and_one_that_arrived_so_while_expiry_was_held(start_cluster):
    cluster = start_cluster(flags=[*PATIENT, "--disk-mib", 72, "--trash-seconds", 86_400, "--expiry-seconds", 1, "--stripe-rows", 5000])
    for table in "late", "filler":
        ask(cluster, f"CREATE TABLE {table} (ts TIMESTAMP, a VARCHAR, b VARCHAR)")
    keep(cluster, "late", "30 days")
    time.sleep(35)
    LostEnd(cluster).recover()
    cluster.deliver("late", rows(((time.time() - 300) // 86_400 - 30.5) * 86_400, 1))
    ask(cluster, "RESUME EXPIRY")
    eventually(lambda: in_trash(cluster, "late"), "the late row to expire")

    assert within(120, lambda: add_filler(cluster) or status(cluster)["peers"]["full"])
    assert not within(15, lambda: add_filler(cluster) or not in_trash(cluster, "late"))
    keep(cluster, "late", "60 days")
    assert ask(cluster, "SELECT count(*) FROM late")["rows"] == [[1]]


@pytest.mark.parametrize("late", [False, pytest.param(True, marks=open_bug(1214, raises=BugShown))], ids=["control", "one_late_row"])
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
        add_filler(cluster)
        return sum(entry["rows"] for entry in in_trash(cluster, "t")) < 100

    with shows_the_bug():
        assert within(60, fill), str((status(cluster)["trash"], status(cluster)["peers"]["full"]))
