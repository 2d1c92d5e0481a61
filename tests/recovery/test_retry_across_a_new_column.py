"""Promise 84: a producer's retries count as one append, also if the table got a column between them."""
import contextlib
import http.client

import pytest

from cluster import CSV, eventually
from known_issues import open_bug
from recovery.lost_end import PATIENT, LostEnd, ask, files, given_up


@pytest.mark.parametrize("adds_column, has_forgotten", [(False, False), (True, False), pytest.param(True, True, marks=open_bug(1219, every_time=False))],
                         ids=["control", "column", "column_after_forgetting"])
def test_an_unanswered_attempt_is_not_restored_beside_its_retry(start_cluster, adds_column, has_forgotten):
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    eventually(lambda: cluster.append("t", "a,b\n0,0\n", producer="other", sequence=1), "a reply")
    if has_forgotten:
        cluster.command("forget-producers", "t", "--prefix", "other")
    end = LostEnd(cluster)
    writer, rows = end.others[0], "a,b\n1,1\n"
    logs = lambda: [[hash(file.read_bytes()) for file in files(cluster, peer, "log/*")] for peer in range(14)]
    before = logs()
    with cluster.while_frozen(end.voters[-1]), contextlib.closing(http.client.HTTPConnection(cluster.peers[writer]["http"])) as link:
        link.request("POST", "/v1/tables/t/rows?producer=p&sequence=1", rows, {"Authorization": f"Bearer {cluster.token}", "Content-Type": CSV})
        eventually(lambda: sum(old != new for old, new in zip(before, logs(), strict=True)) >= 12, "the pieces")
        cluster.kill(writer)
    cluster.restart(writer)
    if adds_column:
        ask(cluster, "ALTER TABLE t ADD COLUMN IF NOT EXISTS c INT")
    eventually(lambda: cluster.ask("SELECT count(*) FROM t", peer=writer), "the writer to catch up")
    eventually(lambda: cluster.append("t", rows, producer="p", sequence=1, peer=writer), "a reply")
    end.recover(blackout=True)
    assert given_up(cluster) == [("t", 1)]


def test_a_new_column_does_not_make_a_forgotten_producers_append_pass_for_a_retry(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    append = lambda: eventually(lambda: cluster.append("t", "a,b\n1,1\n", producer="p", sequence=1), "a reply")
    append()
    cluster.command("forget-producers", "t", "--prefix", "p")
    for column in "cd":
        ask(cluster, f"ALTER TABLE t ADD COLUMN IF NOT EXISTS {column} INT")
    end = LostEnd(cluster)
    append()
    end.recover(blackout=True)
    assert given_up(cluster) == [("t", 1)]
