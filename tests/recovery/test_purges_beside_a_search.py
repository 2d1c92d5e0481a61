"""`PURGE TRASH` spares the given-up rows while the search or the alarm is open, and frees the rest (bug 3003)."""
from cluster import eventually, refused
from recovery.lost_end import LostEnd, ask, await_search, forget, given_up, start_patient, status


def send(cluster):
    for batch in range(3):
        cluster.deliver("t", "b,v\n" + f"{batch},1\n" * 10)


def drop_a_table(cluster):
    ask(cluster, "CREATE TABLE IF NOT EXISTS staging (n INT, m INT)")
    ask(cluster, "DROP TABLE IF EXISTS staging")


def purge_as_a_job_does(cluster):
    """Returns the statement, for a late copy."""
    eventually(lambda: given_up(cluster) == [("t", 30)], "the rows to be found")
    assert "TABLE t ID" in refused(ask, cluster, "PURGE TABLE t").message
    ask(cluster, purge := cluster.dated("PURGE TRASH"))
    assert given_up(cluster) == [("t", 30)]
    assert "dropped" not in [entry["cause"] for entry in status(cluster)["trash"]]
    return purge


def check_late_copy(cluster, purge):
    ask(cluster, purge)
    assert status(cluster)["salvage"]
    ask(cluster, "UNDROP TABLE t AS lost")
    assert ask(cluster, "SELECT count(*) FROM lost")["rows"] == [[30]]


def test_while_a_peer_is_silent(start_cluster):
    cluster = start_patient(start_cluster)
    drop_a_table(cluster)
    end = LostEnd(cluster)
    send(cluster)
    cluster.kill(end.others[0])
    end.recover()
    purge = purge_as_a_job_does(cluster)
    cluster.restart(end.others[0])
    await_search(cluster)
    check_late_copy(cluster, purge)


def test_during_the_alarm(start_cluster, tmp_path):
    cluster = start_patient(start_cluster, peers=14)
    drop_a_table(cluster)
    forget(cluster, tmp_path, lambda: send(cluster))
    cluster.restart(*cluster.dead)
    eventually(lambda: cluster.status()["catalog"]["lost_snapshot"], "the alarm")
    await_search(cluster)
    purge = purge_as_a_job_does(cluster)
    ask(cluster, "RESUME EXPIRY")
    check_late_copy(cluster, purge)
