"""A change that its sender has given up does not undo a later one, however late it arrives."""
import http.server
import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import PATIENCE, refused

DAY = 86400


def keep(table, days):
    return f"ALTER TABLE {table} SET (retention = '{days} days')"


def days_kept(cluster, table):
    return cluster.request(f"/v1/tables/{table}")["retention_seconds"] // DAY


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


def test_many_may_run_one_script_at_once(cluster):
    def set_up(peer):
        cluster.ask("CREATE TABLE IF NOT EXISTS common (ts TIMESTAMP, n INT)", peer=peer)
        cluster.ask(keep("common", 30), peer=peer)
        cluster.ask("CREATE OR REPLACE VIEW total AS SELECT sum(n) AS n FROM common", peer=peer)

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(set_up, range(12)))
    for peer in range(12):
        cluster.ask(keep("common", 40 + peer), peer=peer)
    assert days_kept(cluster, "common") == 51
