"""Where `shardcount sql` takes a statement when a peer fails. Promise 219."""
import contextlib
import http.server
import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import PATIENCE


@contextlib.contextmanager
def hanging_up(cluster, sql, heard):
    """The address of a relay to p0 that hangs up on this statement, and notes it."""

    class Relay(http.server.BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if body and json.loads(body)["sql"] == sql:
                heard.append(sql)
                return
            reply = cluster.request(self.path, body or None, peer=0, parse=False)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(reply.encode())

        do_GET = do_POST = relay  # noqa: N815

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def shell(cluster, sql, addresses):
    argv = [cluster.binary, "sql", sql, "--format", "csv", "--token", cluster.token, "--peer", ",".join(addresses)]
    return subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE, check=False)


def test_a_query_passes_over_a_dead_peer_and_a_silent_one(cluster):
    dead, silent, _ = peers = cluster.most_dispensable(3)
    cluster.kill(dead)
    # Each shell begins at a random peer.
    with cluster.while_frozen(silent), ThreadPoolExecutor(12) as pool:
        printed = {done.stdout for done in pool.map(lambda _: shell(cluster, "SELECT 7 AS n", [cluster.peers[it]["http"] for it in peers]), range(12))}
    cluster.restart(dead)
    assert printed == {"n\n7\n"}


@pytest.mark.parametrize(("sql", "copies"), [("SELECT 7", 2), ("DROP TABLE t", 1)])
def test_a_query_is_given_up_after_two_peers_and_a_change_after_one(cluster, sql, copies):
    heard = []
    with contextlib.ExitStack() as stack:
        done = shell(cluster, sql, [stack.enter_context(hanging_up(cluster, sql, heard)) for _ in range(4)])
    assert (done.returncode, len(heard), "taken effect" in done.stderr) == (1, copies, copies == 1), done.stderr
