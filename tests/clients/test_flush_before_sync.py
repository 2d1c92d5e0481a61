"""An INSERT is the last of its pipeline also if a Flush comes before the Sync, as pg8000 always sends one."""
import pytest

from analyst import log_in


def insert_and_flush(link, table, flushes):
    link.enter_pipeline_mode()
    link.send_query_params(f"INSERT INTO {table} VALUES (1, $1)".encode(), [b"core-1"])
    for _ in range(flushes):
        link.send_flush_request()


@pytest.mark.parametrize("flushes", [0, 1, 3])
def test_an_insert_with_a_parameter(cluster, flushes):
    table = f"names{flushes}"
    cluster.ask(f"CREATE LOOKUP TABLE {table} (id INT, name VARCHAR)")
    with log_in(cluster) as session:
        link = session.pgconn
        insert_and_flush(link, table, flushes)
        link.pipeline_sync()
        error = link.get_result().error_message
        link.finish()
    assert not error
    assert cluster.rows(f"SELECT * FROM {table}") == [[1, "core-1"]]


@pytest.mark.parametrize("then", ["query", "waiting"])
def test_one_that_something_may_follow_is_still_refused(cluster, then):
    cluster.ask(f"CREATE LOOKUP TABLE {then} (id INT, name VARCHAR)")
    with log_in(cluster) as session:
        link = session.pgconn
        insert_and_flush(link, then, 1)
        if then == "query":
            link.send_query_params(b"SELECT 1 / 0", [])
            link.pipeline_sync()
        link.flush()
        error = link.get_result().error_message
        link.finish()
    assert b"nothing may follow" in error
    assert cluster.rows(f"SELECT * FROM {then}") == []
