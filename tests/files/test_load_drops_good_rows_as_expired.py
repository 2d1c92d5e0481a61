"""Times are closed while `load` has a chunk on its way. Only the rows with closed times may be left out."""
import contextlib
import http.client
import http.server
import subprocess
import threading
from datetime import date, timedelta

import pytest

from cluster import eventually


@contextlib.contextmanager
def proxy(address, before_first_append):
    """It changes nothing. It only fixes the moment at which the administrator acts."""
    first = threading.Lock()

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if "/rows" in self.path and body.count(b"\n") > 2 and first.acquire(blocking=False):
                before_first_append()
            with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as link:
                link.request(self.command, self.path, body or None, dict(self.headers))
                response = link.getresponse()
                reply = response.read()
            self.send_response(response.status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_GET = do_POST

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("spelling, lengthened", [
    pytest.param("%d/%m/%Y", True, id="local_dates"),
    pytest.param("%m/%d/%Y", True, id="us_dates"),
    pytest.param("%Y-%m-%d", True, id="control_iso_dates"),
    pytest.param("%d/%m/%Y", False, id="control_same_retention"),
])
def test_a_load_that_succeeds_has_stored_every_row_within_the_retention(cluster, tmp_path, request, spelling, lengthened):
    table, today = request.node.callspec.id, date.today()
    cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, port INT, bytes BIGINT)")
    cluster.deliver(table, f"ts,port,bytes\n{today - timedelta(days=200)},1,1\n")
    cluster.ask(f"ALTER TABLE {table} SET (retention = '90 days')")
    eventually(lambda: cluster.rows(f"SELECT count(*) FROM {table}") == [[0]], "the old row to expire")

    last_month = (today.replace(day=1) - timedelta(days=1)).replace(day=1)
    days = [today - timedelta(days=100)] + [last_month + timedelta(days=n // 32) for n in range(800)]
    (tmp_path / "in.csv").write_text("ts,port,bytes\n" + "".join(f"{day:{spelling}} 12:00:00,1,1\n" for day in days))
    changes = lengthened * [f"PURGE EXPIRED FROM {table}", f"ALTER TABLE {table} SET (retention = '365 days')"]
    lengthen = lambda: [cluster.ask(change) for change in changes]
    with proxy(cluster.peers[0]["http"], lengthen) as address:
        argv = [cluster.binary, "load", table, tmp_path / "in.csv", "--peer", address, "--token", cluster.token]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=30)
    assert done.returncode == 0, done.stderr
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[800]], done.stdout + done.stderr
