"""What `recover` leaves behind: a hold on expiry (promise 35), counts of lost rows (191), and purged rows (190)."""
import datetime
import shutil
from pathlib import Path

import pytest

from cluster import eventually
from installation import within
from recovery.lost_end import PATIENT, LostEnd, ask, files, given_up, status

COUNT = "SELECT count(*) FROM t"
ago = lambda days: f"{datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days):%F %T}"


@pytest.mark.parametrize("order", [pytest.param(1, id="resumed-while-dropped"), pytest.param(-1, id="control-undropped-first")])
def test_rows_expire_once_expiry_is_resumed(start_cluster, order):
    cluster = start_cluster(peers=18, flags=PATIENT)
    ask(cluster, "CREATE TABLE t (ts TIMESTAMP, b INT)")
    ask(cluster, "ALTER TABLE t SET (retention = '30 days')")
    LostEnd(cluster).recover()
    cluster.deliver("t", f"ts,b\n{ago(100)},1\n{ago(1)},1\n")

    for sql in ["DROP TABLE t", *["RESUME EXPIRY", "UNDROP TABLE t"][::order]]:
        ask(cluster, sql)

    assert status(cluster)["expiry_held"] is None
    assert within(30, lambda: cluster.rows(COUNT) == [[1]]), (status(cluster)["retentions_held"], cluster.command("status"))


@pytest.mark.parametrize("emptied", [pytest.param(5, id="five-disks"), pytest.param(4, id="control-four-disks")])
def test_given_up_rows_are_in_the_trash_or_counted(start_cluster, emptied):
    cluster = start_cluster(peers=18, flags=PATIENT)
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    end = LostEnd(cluster)
    cluster.deliver("t", "a,b\n" + "1,2\n" * 50)
    members = [int(it["peer"][1:]) for it in ask(cluster, "SELECT sum(a) FROM t", trace=True)["stats"]["trace"]["decodings"][0]["replies"]]
    end.stop(blackout=True)
    for peer in [peer for peer in members if peer not in end.voters[1:5]][:emptied]:
        shutil.rmtree(cluster.peers[peer]["dir"])
        Path(cluster.peers[peer]["dir"], "catalog").mkdir(parents=True)
    end.resume()

    assert given_up(cluster) == [("t", 50)] or status(cluster)["salvage"]["unreadable_rows"] == 50


@pytest.mark.parametrize("full", [pytest.param(True, id="full-disks"), pytest.param(False, id="control")])
def test_purged_rows_leave_no_lost_range(start_cluster, full):
    cluster = start_cluster(flags=[*PATIENT, "--stripe-rows", 50, "--disk-mib", 200])
    ask(cluster, "CREATE TABLE t (ts TIMESTAMP, b INT)")
    for days in (100, 1):
        cluster.deliver("t", "ts,b\n" + f"{ago(days)},1\n" * 50)
    fragments = lambda: sum(len(files(cluster, peer, "fragments/[0-9]*")) for peer in range(14))
    eventually(lambda: fragments() == 28, "two sealed stripes")
    ballast = [Path(peer["dir"], "ballast") for peer in cluster.peers if full]
    cluster.kill(*range(14))
    for path in ballast:
        with open(path, "wb") as file:
            file.truncate(185 << 20)
    cluster.restart(*range(14))
    end = LostEnd(cluster)
    ask(cluster, "ALTER TABLE t SET (retention = '30 days')")
    eventually(lambda: cluster.rows(COUNT) == [[50]], "rows to expire")
    ask(cluster, "PURGE EXPIRED FROM t")
    eventually(lambda: fragments() == 14, "their fragments to be deleted")
    end.stop(blackout=True)
    for path in ballast:
        path.unlink()
    end.resume()

    assert ask(cluster, COUNT)["rows"] == [[50]]
