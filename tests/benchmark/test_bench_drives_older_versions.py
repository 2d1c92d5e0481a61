"""`bench` needs no request that the baseline, 5aca03b, lacks. f03f0682 takes all of those too."""
import contextlib
import http.client
import http.server
import json
import re
import subprocess
import threading

from cluster import PATIENCE

# The baseline ignores a ping's query.
PATHS = r"/v1/(ping|ping\?revoked|status|sql|tables/\w+/rows\?producer=[^&]+&sequence=\d+)"
KEYS = {"sql", "snapshot", "timeout_ms", "route", "rollups"}


@contextlib.contextmanager
def as_the_baseline(address, unknown):
    """The address of a proxy that refuses what the baseline does not know, and adds that to `unknown`."""

    class Proxy(http.server.BaseHTTPRequestHandler):
        def reply_to(self, body):
            strange = set(json.loads(body)) - KEYS if self.path == "/v1/sql" else set() if re.fullmatch(PATHS, self.path) else {self.path}
            if strange:
                unknown.update(strange)
                return 400, json.dumps({"error": {"code": "bad_request", "message": f"unknown field `{min(strange)}`"}}).encode()
            with contextlib.closing(http.client.HTTPConnection(address, timeout=PATIENCE)) as peer:
                peer.request(self.command, self.path, body, dict(self.headers))
                response = peer.getresponse()
                return response.status, response.read()

        def do_POST(self):
            status, reply = self.reply_to(self.rfile.read(int(self.headers.get("Content-Length", 0))))
            self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(reply), reply))

        do_GET, protocol_version = do_POST, "HTTP/1.1"

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        proxy.socket.listen(1024)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield f"127.0.0.1:{proxy.server_port}"
        proxy.shutdown()


def test_a_whole_run_needs_only_the_baselines_requests(cluster, tmp_path):
    unknown = set()
    with as_the_baseline(cluster.peers[0]["http"], unknown) as address:
        (tmp_path / "cluster.json").write_text(json.dumps({"token": cluster.token, "peers": [peer | {"http": address} for peer in cluster.peers]}))
        flags = "--rows 10k --queries 10 --append-rate 5".split()
        done = subprocess.run([cluster.binary, "bench", "--cluster", tmp_path, *flags], capture_output=True, text=True, timeout=600)
    assert unknown <= {"once"}
    assert done.returncode == 0 and "queries: 10 answered" in done.stdout, done.stdout + done.stderr
