"""A table is dropped, made again, and given rows. An append that may be a late copy is refused, and told what to send."""
import json

import pytest

from cluster import CSV, eventually, refused
from core_tools import attempt

CREATE = "CREATE TABLE {} (ts TIMESTAMP, v INT)"


def remake(cluster, table, how=""):
    cluster.ask(f"DROP TABLE IF EXISTS {table} {how}")
    cluster.ask(CREATE.format(table))


def twice(cluster, table, load):
    for _ in range(2):
        remake(cluster, table)
        load()
    return cluster.rows(f"SELECT sum(v) FROM {table}")


@pytest.mark.parametrize(("table", "how"), [("trashed", ""), ("purged", "PURGE")])
def test_no_copy_of_any_append_gets_in_however_often_it_comes(cluster, table, how):
    remake(cluster, table)
    for sequence in 1, 2, 300:
        cluster.append(table, "v\n1\n", producer="p", sequence=sequence)
    for _ in range(2):
        remake(cluster, table, how)
        for sequence, body in [(300, "v\n1\n"), (300, "v\r\n1\r\n"), (1, "v\n1\n"), (2, "v\n1\n"), (7, "v\n")] * 2:
            error = refused(cluster.append, table, body, producer="p", sequence=sequence)
            assert (error.code, error.error["latest"], "table_id" in error.message) == ("stale_sequence", 300, True)
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[0]]
    assert cluster.append(table, "v\n1\n", producer="p", sequence=301) == cluster.append(table, "v\n1\n", producer="p", sequence=301)
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[1]]


def test_an_append_without_a_producer_is_stored_at_once(cluster):
    assert twice(cluster, "nameless", lambda: cluster.append("nameless", "v\n1\n")) == [[1]]


def test_so_is_one_of_a_new_producer(cluster):
    assert twice(cluster, "newcomer", lambda: cluster.deliver("newcomer", "v\n1\n")) == [[1]]


def test_so_are_those_that_name_the_new_table(cluster):
    def load():
        for sequence in 1, 2, 300:
            cluster.request(f"/v1/tables/named/rows?producer=p&sequence={sequence}&table_id={cluster.id_of('named')}", "v\n1\n", CSV)

    assert twice(cluster, "named", load) == [[3]]


def test_so_is_the_same_file_by_load(cluster, tmp_path):
    (file := tmp_path / "rows.csv").write_text("v\n1\n2\n")
    assert twice(cluster, "loaded", lambda: cluster.command("load", "loaded", file)) == [[3]]


def test_an_insert_with_a_producer_needs_a_ticket_or_a_later_sequence(cluster):
    insert = "INSERT INTO inserted PRODUCER 'job' SEQUENCE 1 VALUES (NULL, 1)"
    assert twice(cluster, "inserted", lambda: attempt(cluster.ask, insert)) == [[None]]
    assert refused(cluster.ask, insert).code == "stale_sequence"
    cluster.command("sql", insert)
    cluster.ask(insert.replace("SEQUENCE 1", "SEQUENCE 2"))
    assert cluster.rows("SELECT sum(v) FROM inserted") == [[2]]


@pytest.mark.parametrize("table", ["with_a_table", "with_none"])
def test_an_administrator_frees_a_dropped_tables_producers(cluster, table):
    def forget(as_of):
        return cluster.request(f"/v1/tables/{table}/producers/forget", json.dumps({"prefix": "job", "as_of": as_of}))["forgotten"]

    remake(cluster, table)
    for producer in "job", "other":
        before_the_drop = cluster.append(table, "v\n1\n", producer=producer, sequence=1)["snapshot"]
    cluster.ask(f"DROP TABLE {table} PURGE")
    if table == "with_a_table":
        cluster.ask(CREATE.format(table))
    assert forget(before_the_drop) == 0
    assert "1" in cluster.command("forget-producers", table, "--prefix", "job")
    remake(cluster, table)
    assert cluster.append(table, "v\n1\n", producer="job", sequence=1)["rows"] == 1
    assert refused(cluster.append, table, "v\n1\n", producer="other", sequence=1).code == "stale_sequence"


def test_the_sequences_outlast_a_blackout_and_new_voters_disks(start_cluster):
    cluster = start_cluster()
    remake(cluster, "t")
    cluster.append("t", "v\n1\n", producer="p", sequence=4)
    remake(cluster, "t", "PURGE")
    for peers, empty in (range(14), False), (range(4), True), (range(4, 8), True), (range(8, 12), True), (range(12, 14), True):
        cluster.kill(*peers)
        cluster.restart(*peers, empty=empty)
        cluster.await_whole()
    assert refused(eventually, lambda: cluster.append("t", "v\n1\n", producer="p", sequence=4), "a verdict").error["latest"] == 4
