"""Appends get `stale_sequence` though they are retries, or are their producer's first to a new table."""
import contextlib
import http.client
import json

import pytest

from cluster import CSV, NDJSON

PEER = 13


def send_after(cluster, change, paused, path, body, content_type):
    """The request is sent after the change has been answered. A paused peer has missed the change."""
    with contextlib.closing(http.client.HTTPConnection(cluster.peers[PEER]["http"], timeout=60)) as link:
        with cluster.while_frozen(*[PEER] * paused):
            outcome = change()
            if not paused:
                cluster.ask("SELECT 1", peer=PEER)
            link.request("POST", path, body, {"Authorization": f"Bearer {cluster.token}", "Content-Type": content_type})
        return outcome, json.loads(link.getresponse().read())


@pytest.mark.parametrize("case", ["key_became_a_column", "control_no_new_column"])
def test_a_retry_with_an_ignored_key_gets_the_first_reply(cluster, case):
    cluster.ask(f"CREATE TABLE {case} (k INT, v INT)")
    path = f"/v1/tables/{case}/rows?ignore=*&producer=p&sequence=1"
    first = cluster.request(path, '{"k": 1, "v": 2, "x": 3}', NDJSON, peer=0)
    if "control" not in case:
        cluster.ask(f"ALTER TABLE {case} ADD x INT", peer=0)
    assert cluster.request(path, '{"v": 2, "k": 1, "x": 3}', NDJSON, peer=0) == first


@pytest.mark.parametrize("paused", [True, False], ids=["short_pause", "control"])
def test_a_retry_with_a_new_column_gets_the_first_reply_at_any_peer(cluster, paused):
    table, stale = f"added_{paused:d}", 0
    cluster.ask(f"CREATE TABLE {table} (k INT, v INT)", peer=PEER)
    for n in range(1, 21):
        def change(n=n):
            cluster.ask(f"ALTER TABLE {table} ADD c{n} INT", peer=0)
            return cluster.append(table, f"k,c{n}\n1,7\n", CSV, "p", n, peer=0)

        first, reply = send_after(cluster, change, paused, f"/v1/tables/{table}/rows?producer=p&sequence={n}", json.dumps({"k": 1, f"c{n}": 7}), NDJSON)
        stale += reply != first and reply["error"]["code"] == "stale_sequence"
        cluster.ask("SELECT 1", peer=PEER)
    assert stale == 0


@pytest.mark.parametrize("paused", [True, False], ids=["short_pause", "control"])
def test_a_new_table_does_not_count_by_the_one_that_was_renamed(cluster, paused):
    stale = 0
    for n in range(20):
        table = f"renamed_{paused:d}_{n}"
        cluster.ask(f"CREATE TABLE {table} (k INT, v INT)", peer=PEER)
        cluster.ask(f"ALTER TABLE {table} ADD x INT", peer=PEER)
        cluster.append(table, "k,v\n1,1\n", CSV, "p", 5, peer=PEER)
        statements = [f"DROP TABLE {table}", f"UNDROP TABLE {table} AS {table}_old", f"CREATE TABLE {table} (k INT, w INT)"]

        def change(table=table, statements=statements):
            for sql in statements:
                cluster.ask(sql, peer=0)
            cluster.append(f"{table}_old", "k,v\n1,1\n", CSV, "p", 9, peer=0)

        _, reply = send_after(cluster, change, paused, f"/v1/tables/{table}/rows?producer=p&sequence=6", "k,w\n2,2\n", CSV)
        stale += reply.get("error", {}).get("code") == "stale_sequence"
    assert stale == 0


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(peers=16)
