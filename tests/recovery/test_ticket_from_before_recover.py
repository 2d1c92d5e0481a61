"""`no_quorum` tells a client to send again, so it is no answer to a ticket that can never be judged."""
from cluster import refused
from recovery.lost_end import PATIENT, LostEnd, ask


def test_it_is_refused_for_good_and_changes_nothing(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    ticket = {"id": 7, "after": ask(cluster, "CREATE TABLE t (k INT, v INT)")["snapshot"]}
    LostEnd(cluster).recover()
    cluster.await_whole()
    assert refused(cluster.ask_with, {"sql": "DROP TABLE t", "once": ticket}).code == "timeout"
    assert ask(cluster, "SELECT count(*) FROM t")["rows"] == [[0]]
