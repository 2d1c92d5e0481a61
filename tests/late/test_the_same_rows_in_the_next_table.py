"""A table is dropped, made again, and given the same rows. Only what may be a late copy must be sent twice."""
import contextlib
import http.client
import json

import pytest

from cluster import CSV, PATIENCE, refused
from core_tools import attempt

CREATE = "CREATE TABLE {} (ts TIMESTAMP, v INT)"


def twice(cluster, table, load):
    for _ in range(2):
        cluster.ask(f"DROP TABLE IF EXISTS {table}")
        cluster.ask(CREATE.format(table))
        load()
    return cluster.rows(f"SELECT sum(v) FROM {table}")


def test_a_producer_sends_all_its_appends_again_and_only_the_first_twice(cluster):
    doubted = []

    def load():
        for n in 1, 2, 3:
            if attempt(cluster.append, "several", f"v\n{n}\n", producer="p", sequence=n, peer=0) == "overloaded":
                doubted.append(n)
                cluster.append("several", f"v\n{n}\n", producer="p", sequence=n, peer=0)

    assert (twice(cluster, "several", load), doubted) == ([[6]], [1])


def test_late_copies_of_all_appends_are_refused(cluster):
    def load():
        for n in 3, 1, 5, 2:
            attempt(cluster.append, "each", f"v\n{n}\n", producer="p", sequence=n, peer=0)

    assert twice(cluster, "each", load) == [[None]]


def test_an_append_without_a_producer_is_stored_at_once(cluster):
    assert twice(cluster, "nameless", lambda: cluster.append("nameless", "v\n1\n")) == [[1]]


def test_so_is_one_that_names_the_new_table(cluster):
    def load():
        cluster.request(f"/v1/tables/named/rows?producer=p&sequence=1&table_id={cluster.request('/v1/tables/named')['id']}", "v\n1\n", CSV)

    assert twice(cluster, "named", load) == [[1]]


def test_so_is_one_whose_connection_has_made_a_change_since_the_drop(cluster):
    def load():
        create = '{"sql": "CREATE TABLE IF NOT EXISTS dated (ts TIMESTAMP, v INT)"}'
        for path, body in ("/v1/sql", create), ("/v1/tables/dated/rows?producer=p&sequence=1", "v\n1\n"):
            link.request("POST", path, body, {"Authorization": f"Bearer {cluster.token}", "Content-Type": CSV})
            assert "error" not in json.load(link.getresponse())

    with contextlib.closing(http.client.HTTPConnection(cluster.peers[0]["http"], timeout=PATIENCE)) as link:
        assert twice(cluster, "dated", load) == [[1]]


@pytest.mark.parametrize("table, how", [("trashed", ""), ("purged", "PURGE")])
def test_a_copy_of_the_last_append_to_the_dropped_table_must_be_sent_again(cluster, table, how):
    def append():
        return cluster.append(table, "v\n1\n", producer="p", sequence=1, peer=0)

    cluster.ask(CREATE.format(table))
    append()
    cluster.ask(f"DROP TABLE {table} {how}")
    cluster.ask(CREATE.format(table))
    error = refused(append)
    assert error.code == "overloaded" and "table_id" in error.message
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[0]]
    assert append() == append()
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[1]]


def test_so_must_the_same_rows_in_other_bytes(cluster):
    cluster.ask(CREATE.format("respelt"))
    cluster.append("respelt", "v\n1\n", producer="p", sequence=1)
    cluster.ask("DROP TABLE respelt")
    cluster.ask(CREATE.format("respelt"))
    assert refused(cluster.append, "respelt", "v\r\n1\r\n", producer="p", sequence=1).code == "overloaded"


def test_a_producer_with_gaps_in_its_sequences_sends_only_its_first_append_twice(cluster):
    statuses = []

    def load():
        with contextlib.closing(http.client.HTTPConnection(cluster.peers[0]["http"], timeout=PATIENCE)) as link:
            def send(sequence):
                link.request("POST", f"/v1/tables/gaps/rows?producer=p&sequence={sequence}", "v\n1\n",
                             {"Authorization": f"Bearer {cluster.token}", "Content-Type": CSV})
                with link.getresponse() as reply:
                    reply.read()
                statuses.append(reply.status)
                return reply.status == 200

            assert all(send(sequence) or send(sequence) for sequence in (100, 200, 300))

    assert (twice(cluster, "gaps", load), statuses) == ([[3]], [200, 200, 200, 429, 200, 200, 200])
