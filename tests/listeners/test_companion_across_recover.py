"""A companion's counts are stored once, and none is lost, also if `recover` gives up earlier appends of their listener. Bug 3302."""
from cluster import eventually
from listeners.test_companion_tables import full_table_whose_companion_must_wait, reports
from listening import PEER, await_empty_spool, spool_files
from recovery.lost_end import PATIENT, LostEnd, ask, given_up


def stored(cluster, table, rows):
    eventually(lambda: cluster.rows(f"SELECT count(*) FROM {table}") == [[rows]], f"{rows} rows")


def start(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    eventually(lambda: cluster.status()["catalog"]["robust"], "all voters")
    listener, exporter = full_table_whose_companion_must_wait(cluster)
    exporter.send(1)
    stored(cluster, listener.table, 2)
    return cluster, listener, exporter


def test_the_count_of_an_append_that_failed_in_the_outage_is_stored_once(start_cluster):
    cluster, listener, exporter = start(start_cluster)
    ask(cluster, f"DROP TABLE {listener.table}_reported")
    await_empty_spool(cluster)
    end = LostEnd(cluster)
    exporter.send(1)
    stored(cluster, listener.table, 4)
    await_empty_spool(cluster)
    # The outage begins: with 13 peers no append works.
    cluster.kill(end.voters[-1])
    exporter.send(1)
    eventually(lambda: len(spool_files(cluster)) >= 2, "the counts and the rows to be written")
    eventually(lambda: [it["records"] for it in cluster.status(peer=PEER)["listeners"]["behind"]] == [2], "both rows to be written")
    cluster.kill(*cluster.healthy())
    end.stopped = end.voters[1:] + end.voters[:1] + end.others
    end.resume()
    await_empty_spool(cluster)
    assert listener.rows("SELECT count(*) FROM t") == [[4]]
    assert reports(listener) == [exporter.sent[0], exporter.sent[-1]]


def test_the_counts_of_given_up_flows_reach_the_companion(start_cluster):
    cluster, listener, exporter = start(start_cluster)
    end = LostEnd(cluster)
    for rows in 4, 6:
        exporter.send(1)
        stored(cluster, listener.table, rows)
    end.recover(blackout=True)
    eventually(lambda: given_up(cluster) == [(listener.table, 4)], "the given-up rows")
    ask(cluster, f"DROP TABLE {listener.table}_reported")
    await_empty_spool(cluster)
    assert reports(listener) == exporter.sent
