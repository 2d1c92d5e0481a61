"""Rows that were purged as expired after the kept snapshot stay expired, and do not count as lost."""
import datetime

import pytest

from cluster import NO_DETOURS, eventually
from installation import within
from operator_tools import PATIENT, LostEnd, outcome, run, status
from recovery.lost_end import files


def rows(days_ago):
    then = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days_ago)
    return "ts,n\n" + f"{then:%F %T},1\n" * 10


@pytest.mark.parametrize("dropped", [pytest.param(True, id="in-the-trash"), pytest.param(False, id="control")])
def test_the_rows_that_are_left_can_be_counted(start_cluster, dropped):
    cluster = start_cluster(flags=[*PATIENT, "--stripe-rows", 10])
    run(cluster, "CREATE TABLE flows (ts TIMESTAMP, n BIGINT)")
    cluster.deliver("flows", rows(100))
    cluster.deliver("flows", rows(1))
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "sealed stripes")
    if dropped:
        run(cluster, "DROP TABLE flows")
    end = LostEnd(cluster)
    if dropped:
        run(cluster, "UNDROP TABLE flows")
    run(cluster, "ALTER TABLE flows SET (retention = '30 days')")
    eventually(lambda: outcome(cluster, "SELECT count(*) FROM flows") == [[10]], "the old rows to expire")
    run(cluster, "PURGE EXPIRED FROM flows")
    eventually(lambda: all(len(files(cluster, peer, "fragments/*")) == 1 for peer in range(14)), "their fragments to go")

    end.recover()
    if dropped:
        run(cluster, "UNDROP TABLE flows")
    run(cluster, "RESUME EXPIRY")

    print(status(cluster)["stripes"])
    assert outcome(cluster, "SELECT count(*) FROM flows") == [[10]]


@pytest.mark.parametrize("is_gone", [pytest.param(True, id="a-peer-is-gone"), pytest.param(False, id="control")])
def test_no_stripe_stays_unreadable(start_cluster, is_gone):
    cluster = start_cluster(peers=20, flags=["--stripe-rows", 20, *NO_DETOURS])
    run(cluster, "CREATE TABLE flows (ts TIMESTAMP, n BIGINT)")
    cluster.deliver("flows", rows(100))
    end = LostEnd(cluster)
    cluster.deliver("flows", rows(100))
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "a sealed stripe")
    run(cluster, "ALTER TABLE flows SET (retention = '30 days')")
    eventually(lambda: outcome(cluster, "SELECT count(*) FROM flows") == [[0]], "the rows to expire")
    run(cluster, "PURGE EXPIRED FROM flows")
    eventually(lambda: not any(files(cluster, peer, "fragments/*") for peer in range(20)), "their fragments to go")
    if is_gone:
        cluster.kill(end.others[-1])

    end.recover()
    run(cluster, "RESUME EXPIRY")

    is_readable = within(20, lambda: not cluster.status()["stripes"]["unreadable"])
    is_drained = within(20, lambda: cluster.request(f"/v1/peers/p{end.others[-1]}/drain", "") == {"groups": 0, "stripes": 0, "votes": False})
    assert (is_readable, is_drained) == (True, True)


def test_nor_does_that_of_a_look_up_table(start_cluster):
    cluster = start_cluster(flags=[*PATIENT, "--stripe-rows", 10])
    run(cluster, "CREATE LOOKUP TABLE sites (k INT, name VARCHAR)")
    cluster.deliver("sites", "k,name\n" + "".join(f"{k},a\n" for k in range(10)))
    run(cluster, "ALTER TABLE sites ADD COLUMN closes_the_stripe INT")
    eventually(lambda: all(files(cluster, peer, "fragments/[0-9]*") for peer in range(14)), "a sealed stripe")
    end = LostEnd(cluster)
    run(cluster, "DROP TABLE sites PURGE")
    eventually(lambda: not any(files(cluster, peer, "fragments/*") for peer in range(14)), "its fragments to go")

    end.recover()

    assert outcome(cluster, "SELECT name FROM sites") == "unknown_table"
