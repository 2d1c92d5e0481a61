"""Promise 84: a producer's retries count as one append, also if the table got a column between them."""
import contextlib
import http.client
import json

import pytest

from cluster import CSV, eventually
from recovery.lost_end import PATIENT, LostEnd, ask, files, given_up


def leave_unanswered(cluster, end, path, body, content_type):
    """The request's pieces are stored, and its writer is killed before it commits them. Gives that peer, which runs again."""
    writer = end.others[0]
    logs = lambda: [[hash(file.read_bytes()) for file in files(cluster, peer, "log/*")] for peer in range(14)]
    before = logs()
    with cluster.while_frozen(end.voters[-1]), contextlib.closing(http.client.HTTPConnection(cluster.peers[writer]["http"])) as link:
        link.request("POST", path, body, {"Authorization": f"Bearer {cluster.token}", "Content-Type": content_type})
        eventually(lambda: sum(old != new for old, new in zip(before, logs(), strict=True)) >= 12, "the pieces")
        cluster.kill(writer)
    cluster.restart(writer)
    return writer


@pytest.mark.parametrize("adds_column, has_forgotten", [(False, False), (True, False), (True, True)],
                         ids=["control", "column", "column_after_forgetting"])
def test_an_unanswered_attempt_is_not_restored_beside_its_retry(start_cluster, adds_column, has_forgotten):
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    eventually(lambda: cluster.append("t", "a,b\n0,0\n", producer="other", sequence=1), "a reply")
    if has_forgotten:
        cluster.command("forget-producers", "t", "--prefix", "other")
    end = LostEnd(cluster)
    rows = "a,b\n1,1\n"
    writer = leave_unanswered(cluster, end, "/v1/tables/t/rows?producer=p&sequence=1", rows, CSV)
    if adds_column:
        ask(cluster, "ALTER TABLE t ADD COLUMN IF NOT EXISTS c INT")
    eventually(lambda: cluster.ask("SELECT count(*) FROM t", peer=writer), "the writer to catch up")
    eventually(lambda: cluster.append("t", rows, producer="p", sequence=1, peer=writer), "a reply")
    end.recover(blackout=True)
    assert given_up(cluster) == [("t", 1)]


def test_nor_is_that_of_an_insert_whose_query_gives_other_rows_by_then(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    for table in "t", "source":
        ask(cluster, f"CREATE TABLE {table} (a INT, b INT)")
    end, sql = LostEnd(cluster), "INSERT INTO t PRODUCER 'p' SEQUENCE 1 SELECT 7, count(*) FROM source"
    leave_unanswered(cluster, end, "/v1/sql", json.dumps({"sql": sql}), "application/json")
    cluster.deliver("source", "a,b\n1,1\n")
    ask(cluster, sql)
    end.recover(blackout=True)
    assert ("t", 1) in given_up(cluster)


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
