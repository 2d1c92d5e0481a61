"""A change that its sender has given up does not undo a later one, however late it arrives."""
import contextlib
import http.client
import http.server
import json
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from analyst import log_in
from cluster import PATIENCE, Refused, eventually, refused

DAY = 86400
TABLE = "CREATE TABLE {0} (ts TIMESTAMP, n INT)"
VIEW = "CREATE VIEW {0}_v AS SELECT n FROM {0}"
ROLLUP = "CREATE ROLLUP {0}_r AS SELECT n, count(*) FROM {0} GROUP BY n"
COLUMN = "ALTER TABLE {0} ADD COLUMN x INT"


def keep(table, days):
    return f"ALTER TABLE {table} SET (retention = '{days} days')"


def days_kept(cluster, table):
    return cluster.request(f"/v1/tables/{table}")["retention_seconds"] // DAY


def ask_once(cluster, sql, peer):
    """`Cluster.ask` would hide a refusal of a change that is taken for a late one."""
    return cluster.request("/v1/sql", json.dumps({"sql": sql, "timeout_ms": PATIENCE * 1000 // 2}), peer=peer)


def held_back(cluster, sql):
    """The request in which `shardcount sql` sends a change. It is not passed on, and gets no reply."""
    held = []

    class Link(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"])).decode()
            if json.loads(body)["sql"] != "SELECT 1":
                return held.append(body)
            reply = json.dumps(cluster.request(self.path, body)).encode()
            self.send_response(200)
            self.send_header("Content-Length", len(reply))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(reply)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Link) as link:
        threading.Thread(target=link.serve_forever, daemon=True).start()
        argv = [cluster.binary, "sql", sql, "--token", cluster.token, "--peer", f"127.0.0.1:{link.server_port}"]
        assert subprocess.run(argv, capture_output=True, timeout=PATIENCE).returncode != 0
        link.shutdown()
    request, = held
    return request


def test_a_late_retention_does_not_replace_a_later_one(cluster):
    cluster.ask("CREATE TABLE aging (ts TIMESTAMP, n INT)")
    late = held_back(cluster, keep("aging", 1))
    cluster.ask(keep("aging", 90))
    assert refused(cluster.request, "/v1/sql", late, peer=1).code == "overloaded"
    assert days_kept(cluster, "aging") == 90
    cluster.ask(keep("aging", 2), peer=2)
    assert days_kept(cluster, "aging") == 2


@pytest.mark.parametrize("name, late, later", [
    ("remade", "DROP TABLE {0}", ["DROP TABLE {0}", "CREATE TABLE {0} (ts TIMESTAMP, n INT)"]),
    ("wanted", "DROP TABLE {0}", ["CREATE TABLE IF NOT EXISTS {0} (ts TIMESTAMP, n INT)"]),
    ("next", keep("{0}", 1), ["DROP TABLE {0}", "CREATE TABLE {0} (ts TIMESTAMP, n INT)"]),
    ("viewed", "CREATE OR REPLACE VIEW v AS SELECT min(n) AS n FROM {0}", ["CREATE VIEW v AS SELECT max(n) AS n FROM {0}"]),
])
def test_a_late_statement_is_refused(cluster, name, late, later):
    cluster.ask(f"CREATE TABLE {name}_t (ts TIMESTAMP, n INT)")
    late = {"sql": late.format(f"{name}_t"), "once": {"id": sum(name.encode()), "after": cluster.ask("SELECT 1")["snapshot"]}}
    for sql in later:
        cluster.ask(sql.format(f"{name}_t"))
    assert refused(cluster.request, "/v1/sql", json.dumps(late), peer=1).code == "overloaded"
    assert cluster.rows(f"SELECT count(*) FROM {name}_t") == [[0]]


@pytest.mark.parametrize("name, before, late, later", [
    ("drop_after_retention", [TABLE], "DROP TABLE {0}", [keep("{0}", 90)]),
    ("drop_after_column", [TABLE], "DROP TABLE {0}", [COLUMN]),
    ("drop_after_rollup", [TABLE], "DROP TABLE {0}", [ROLLUP]),
    ("cascade_after_view", [TABLE], "DROP TABLE {0} CASCADE", [VIEW]),
    ("drop_after_no_rollup", [TABLE, ROLLUP], "DROP TABLE {0}", ["DROP ROLLUP {0}_r"]),
    ("drop_after_no_view", [TABLE, VIEW], "DROP TABLE {0} CASCADE", ["DROP VIEW {0}_v"]),
    ("drop_after_moved_view", [TABLE, VIEW], "DROP TABLE {0} CASCADE", ["CREATE OR REPLACE VIEW {0}_v AS SELECT CAST(1 AS INT) AS n"]),
    ("drop_after_same_column", [TABLE, COLUMN], "DROP TABLE {0}", ["ALTER TABLE {0} ADD COLUMN IF NOT EXISTS x INT"]),
    ("column_in_next_table", [TABLE], COLUMN, ["DROP TABLE {0}", TABLE]),
    ("rollup_of_next_table", [TABLE], ROLLUP, ["DROP TABLE {0}", TABLE]),
    ("view_of_next_table", [TABLE], VIEW, ["DROP TABLE {0}", TABLE]),
    ("table_after_drop", [], TABLE, ["DROP TABLE IF EXISTS {0}"]),
    ("view_after_drop", [TABLE], VIEW, ["DROP VIEW IF EXISTS {0}_v"]),
    ("rollup_after_drop", [TABLE], ROLLUP, ["DROP ROLLUP IF EXISTS {0}_r"]),
    ("view_after_cascade", [TABLE, VIEW, "CREATE TABLE {0}_other (n INT, m INT)"], "CREATE OR REPLACE VIEW {0}_v AS SELECT n FROM {0}_other", ["DROP TABLE {0} CASCADE"]),
])
def test_so_is_one_that_a_change_of_another_kind_has_overtaken(cluster, name, before, late, later):
    for sql in before:
        cluster.ask(sql.format(name))
    request = held_back(cluster, late.format(name))
    for sql in later:
        cluster.ask(sql.format(name))
    assert refused(cluster.request, "/v1/sql", request).code == "overloaded"
    cluster.ask(late.format(name))


def test_changes_without_a_ticket_that_waited_at_a_paused_peer_undo_nothing(start_cluster):
    cluster = start_cluster(peers=18)
    paused, = cluster.most_dispensable(1)
    for table in (tables := ["by_http", "by_postgres"]):
        cluster.ask(TABLE.format(table), peer=paused)
    link = http.client.HTTPConnection(cluster.peers[paused]["http"], timeout=PATIENCE)
    with contextlib.closing(link), contextlib.closing(log_in(cluster, peer=paused)) as session:
        with cluster.while_frozen(paused):
            link.request("POST", "/v1/sql", json.dumps({"sql": keep("by_http", 1)}), {"Authorization": f"Bearer {cluster.token}"})
            session.pgconn.send_query(keep("by_postgres", 1).encode())
            session.pgconn.flush()
            time.sleep(2)
            for table in tables:
                eventually(lambda: cluster.ask(keep(table, 90)), "the later retention")
        link.getresponse()
        session.pgconn.get_result()
    eventually(lambda: cluster.ask("SELECT 1", peer=paused), "the peer to catch up")
    assert [cluster.request(f"/v1/tables/{table}", peer=paused)["retention_seconds"] // DAY for table in tables] == [90, 90]
    eventually(lambda: cluster.ask(keep("by_http", 2), peer=paused), "a new change at that peer")


def test_nor_does_an_order_whose_body_ends_well_after_a_pause(start_cluster):
    cluster = start_cluster(peers=18)
    paused, = cluster.most_dispensable(1)
    cluster.ask(TABLE.format("t"), peer=paused)
    path, body = "/v1/tables/t/producers/forget", json.dumps({"prefix": "sender", "as_of": cluster.ask("SELECT 1")["snapshot"]}).encode()
    append = lambda: cluster.append("t", "ts,n\n2027-01-01 00:00:00,5\n", producer="sender", sequence=1)
    with contextlib.closing(http.client.HTTPConnection(cluster.peers[paused]["http"], timeout=PATIENCE)) as link:
        link.request("POST", path, None, {"Authorization": f"Bearer {cluster.token}", "Content-Length": len(body), "Expect": "100-continue"})
        assert link.sock.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 100"
        with cluster.while_frozen(paused):
            time.sleep(3)
            eventually(lambda: cluster.request(path, body), "the order, sent again")
            first = eventually(append, "an acknowledgement")
        time.sleep(1)
        link.send(body)
        link.getresponse()
    assert eventually(append, "the retry") == first
    assert cluster.rows("SELECT count(*) FROM t") == [[1]]


def test_nor_does_one_without_a_ticket_that_is_held_up_on_its_way(cluster):
    cluster.ask(TABLE.format("delayed"))
    with contextlib.closing(http.client.HTTPConnection(cluster.peers[0]["http"], timeout=PATIENCE)) as link:
        link.connect()
        cluster.ask(keep("delayed", 90))
        link.request("POST", "/v1/sql", json.dumps({"sql": keep("delayed", 1)}), {"Authorization": f"Bearer {cluster.token}"})
        link.getresponse()
    cluster.ask("SELECT 1", peer=0)
    assert cluster.request("/v1/tables/delayed", peer=0)["retention_seconds"] == 90 * DAY


def test_many_may_run_one_script_at_once(cluster):
    def set_up(peer):
        ask_once(cluster, "CREATE TABLE IF NOT EXISTS common (ts TIMESTAMP, n INT)", peer=peer)
        ask_once(cluster, keep("common", 30), peer=peer)
        ask_once(cluster, "CREATE OR REPLACE VIEW total AS SELECT sum(n) AS n FROM common", peer=peer)

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(set_up, range(12)))
    for peer in range(12):
        ask_once(cluster, keep("common", 40 + peer), peer=peer)
    assert days_kept(cluster, "common") == 51


def test_a_drop_may_name_the_snapshot_that_its_table_was_made_at(cluster):
    made = cluster.ask("CREATE TABLE brief (ts TIMESTAMP, site VARCHAR, bytes BIGINT, x DOUBLE)")["snapshot"]
    cluster.request("/v1/sql", json.dumps({"sql": "DROP TABLE brief", "once": {"id": 285, "after": made}}))


def test_a_peer_that_has_just_woken_adds_to_a_table_that_was_made_meanwhile(start_cluster):
    cluster = start_cluster(peers=18)
    paused, = cluster.most_dispensable(1)
    with cluster.while_frozen(paused):
        eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (ts TIMESTAMP, a INT, b INT, c INT)"), "a table")
        time.sleep(2)
    for statement in "CREATE ROLLUP r AS SELECT a, sum(b) FROM t GROUP BY a", "ALTER TABLE t ADD COLUMN d INT":
        try:
            ask_once(cluster, statement, peer=paused)
        except Refused as error:
            assert error.code in ("no_quorum", "timeout"), error


def test_once_it_has_answered_a_query_it_drops_such_a_table_too(start_cluster):
    cluster = start_cluster(peers=18)
    paused, = cluster.most_dispensable(1)
    with cluster.while_frozen(paused):
        eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (a INT, b INT)"), "a table")
        time.sleep(2)
    eventually(lambda: cluster.ask("SELECT count(*) FROM t", peer=paused), "an answer")
    ask_once(cluster, "DROP TABLE t", peer=paused)
