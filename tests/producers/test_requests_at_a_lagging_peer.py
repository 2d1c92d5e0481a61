"""A peer that has missed a change of a table acts on the table as it is."""
import json

from cluster import CSV, eventually
from listening import Listener
from producers.test_retries_across_changes_of_a_table import PEER, send_after
from producers.test_rows_past_the_retention import aged


def test_requests_to_a_name_leave_the_producers_of_the_table_that_had_it(start_cluster):
    cluster = start_cluster(peers=16)
    for n in range(20):
        table = f"renamed_{n}"
        cluster.ask(f"CREATE TABLE {table} (k INT, v INT)", peer=PEER)
        first = cluster.append(table, "k,v\n1,1\n", CSV, "p", 5, peer=PEER)
        statements = [f"DROP TABLE {table}", f"UNDROP TABLE {table} AS {table}_old", f"CREATE TABLE {table} (k INT, v INT)"]
        change = lambda statements=statements: [cluster.ask(sql, peer=0) for sql in statements]
        forget = "producers/forget", json.dumps({"prefix": "p", "as_of": first["snapshot"]}), "application/json"
        path, *request = forget if n % 2 else ("rows?producer=p&sequence=9", "k,v\n", CSV)
        send_after(cluster, change, True, f"/v1/tables/{table}/{path}", *request)
        assert cluster.append(f"{table}_old", "k,v\n1,1\n", CSV, "p", 5, peer=0) == first


def test_expired_rows_are_counted_by_the_new_retention(start_cluster):
    cluster = start_cluster(peers=16)
    for table in (f"counted_{n}" for n in range(10)):
        cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, v INT)", peer=PEER)
        cluster.append(table, aged(100), peer=0)

        def change(table=table):
            cluster.ask(f"ALTER TABLE {table} SET (retention = '90 days')", peer=0)
            eventually(lambda: cluster.rows(f"SELECT count(*) FROM {table}", peer=0) == [[0]], "the horizon to move")

        path = "/v1/tables/{}/rows?table_id={}".format(table, cluster.request(f"/v1/tables/{table}")["id"])
        _, reply = send_after(cluster, change, True, path, aged(1, 95, 96), CSV)
        assert (reply["rows"], reply["expired"]) == (3, 2)


def test_a_listener_fills_a_column_that_was_just_added(cluster):
    listener = Listener(cluster, "syslog_udp", create=False)
    cluster.ask(f"CREATE TABLE {listener.table} (ts TIMESTAMP, message VARCHAR)")
    message = b"<13>Jan  6 08:00:00 sw1 app[7]: text"
    listener.send(message)
    listener.await_stored(1)
    for count, column in enumerate(["host", "app", "pid"], 2):
        with cluster.while_frozen(PEER):
            cluster.ask(f"ALTER TABLE {listener.table} ADD {column} VARCHAR", peer=0)
            listener.send(message)
        listener.await_stored(count)
        assert listener.rows(f"SELECT count({column}) FROM t") == [[1]]
