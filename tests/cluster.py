"""A cluster of real processes under `shardcount dev`, driven only through its public interface."""
import contextlib
import http.client
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

CSV, NDJSON = "text/csv", "application/x-ndjson"
ARROW, PARQUET = "application/vnd.apache.arrow.stream", "application/vnd.apache.parquet"
PATIENCE = 90  # seconds for anything that must happen in the end; no test measures speed
TRANSIENT = {"overloaded", "no_quorum", "timeout", "too_few_peers"}
# Flags for a cluster of over 14 peers whose test depends on which stripes its rows make, or on who holds them.
NO_DETOURS = ["--append-patience-seconds", 10]
# By docs/http.md, only the first kind must name a snapshot, and only the second may be taken for late, below version 4.
FINAL = r"(?is)\b(PURGE|RESUME\s+EXPIRY|SET\s*\(\s*retention)\b"
RETENTION = r"(?is)\s*ALTER\s+TABLE\b[^;]*\bSET\s*\(\s*retention\b[^;]*\)\s*"
UNDOES = r"(?is)\b(DROP\s+(TABLE|VIEW)|OR\s+REPLACE\s+VIEW|SET\s*\(\s*retention)\b(?!.*\bAS\s+OF\b)"


class Refused(Exception):
    """An error reply."""

    def __init__(self, status, error):
        super().__init__(f"{status} {error}")
        self.status, self.error, self.code, self.message = status, error, error["code"], error["message"]


def refused(request, *arguments, **options):
    """The error that a request must get."""
    try:
        reply = request(*arguments, **options)
    except Refused as error:
        return error
    raise AssertionError(f"expected an error, but got {reply}")


def eventually(condition, what, every=0.05):
    """Polls until the condition gives something true, and returns that. Transient errors count as false."""
    deadline, last = time.monotonic() + PATIENCE, None
    while time.monotonic() < deadline:
        try:
            if last := condition():
                return last
        except Refused as error:
            if error.code not in TRANSIENT:
                raise
            last = error
        except ConnectionError as error:
            last = error
        time.sleep(every)
    raise AssertionError(f"waited in vain for {what}; last saw {last!r}")


def own_address():
    """A loopback address on which no other test has any port."""
    return "127.{}.{}.{}".format(*(random.SystemRandom().randrange(1, 255) for _ in range(3)))


@contextlib.contextmanager
def program(*argv, **options):
    """Another program, which is ended on leaving, with its children."""
    with subprocess.Popen(list(map(str, argv)), stdin=subprocess.DEVNULL, start_new_session=True, **options) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def connect(address):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), PATIENCE)


class Cluster:
    """Peers are named by their index. A request goes to the next healthy peer, unless `peer=` names one."""

    def __init__(self, binary, directory, peers=14, flags=()):
        self.binary, self.directory = str(binary), Path(directory)
        self.argv = [self.binary, "dev", "--peers", str(peers), "--dir", str(directory), *map(str, flags)]
        self.dev, self.token, self.peers = None, None, []
        self.restarted, self.frozen, self.dead = {}, set(), set()
        self.turn = itertools.count()

    def __enter__(self):
        try:
            return self.start()
        except BaseException:
            self.stop()
            raise

    def __exit__(self, *_):
        self.stop()

    def start(self):
        description = self.directory / "cluster.json"
        description.unlink(missing_ok=True)
        self.dev = subprocess.Popen(self.argv, stdin=subprocess.DEVNULL)
        eventually(lambda: description.exists() or self.dev.poll() is not None, "cluster.json")
        assert self.dev.poll() is None, "`dev` gave up"
        content = json.loads(description.read_text())
        self.token, self.peers = content["token"], content["peers"]
        return self

    def stop(self):
        self.kill(*self.restarted)
        if self.dev:
            self.dev.terminate()
            self.dev.wait(PATIENCE)
        self.dev, self.frozen, self.dead = None, set(), set()

    # Faults

    def signal(self, peer, number):
        assert peer not in self.dead, "its pid may belong to another process by now"
        os.kill(self.peers[peer]["pid"], number)

    def freeze(self, *peers):
        for peer in peers:
            self.signal(peer, signal.SIGSTOP)
        self.frozen |= set(peers)
        # Its other threads run on until the first has had its turn on a core, which takes tens of milliseconds on a busy machine.
        state = lambda peer: Path(f"/proc/{self.peers[peer]['pid']}/stat").read_text().rsplit(") ", 1)[1][0]
        eventually(lambda: all(state(peer) in "TZ" for peer in peers), "the peers to stop", every=0.001)

    def thaw(self, *peers):
        for peer in peers:
            self.signal(peer, signal.SIGCONT)
        self.frozen -= set(peers)

    @contextlib.contextmanager
    def while_frozen(self, *peers):
        self.freeze(*peers)
        try:
            yield
        finally:
            self.thaw(*peers)

    def drag(self, peer, **slowness):
        """Makes a peer's disk and link this slow, in a cluster with the flag --drag."""
        file = Path(self.peers[peer]["drag"])
        file.with_suffix(".draft").write_text(json.dumps(slowness))
        file.with_suffix(".draft").replace(file)

    def make_timers_late(self, ms):
        """A peer judges how crowded its core is by how late its timers are. This slows no work."""
        for thread in (thread for peer in self.peers for thread in Path(f"/proc/{peer['pid']}/task").iterdir()):
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                Path(f"/proc/{thread.name}/timerslack_ns").write_text(str(ms * 10**6))

    def kill(self, *peers):
        for peer in peers:
            self.signal(peer, signal.SIGKILL)
        self.frozen -= set(peers)
        self.dead |= set(peers)
        for peer in peers:
            if peer in self.restarted:
                self.restarted.pop(peer).wait()
            eventually(lambda: not self.listens(peer), "a killed peer to let go of its ports")

    def restart(self, *peers, empty=False, wait=True):
        """Starts killed peers again, with an emptied disk if asked."""
        for peer in peers:
            if empty:
                shutil.rmtree(self.peers[peer]["dir"])
            self.restarted[peer] = subprocess.Popen(self.peers[peer]["argv"], stdin=subprocess.DEVNULL)
            self.peers[peer]["pid"] = self.restarted[peer].pid
            self.dead.remove(peer)
        for peer in peers if wait else ():
            eventually(lambda: self.ask("SELECT 1", peer=peer), "a restarted peer to answer")

    def reconfigure(self, peer, **keys):
        """Restarts a peer with these keys in its file."""
        self.kill(peer)
        argv = self.peers[peer]["argv"]
        file = Path(argv[argv.index("--config") + 1])
        file.write_text(json.dumps(json.loads(file.read_text()) | keys))
        self.restart(peer)

    def listens(self, peer):
        try:
            connect(self.peers[peer]["http"]).close()
        except ConnectionError:
            return False
        return True

    def memory_mib(self, peer, field):
        """A figure of the peer's process, such as VmHWM or RssAnon."""
        status = Path(f"/proc/{self.peers[peer]['pid']}/status").read_text()
        return int(status.split(f"{field}:")[1].split()[0]) / 1024

    def healthy(self):
        return [peer for peer in range(len(self.peers)) if peer not in self.frozen | self.dead]

    def most_dispensable(self, count, peers=None):
        """So many of these peers, or of all, as the catalog misses least: those without a vote first, and its leader last."""
        catalog = self.status()["catalog"]
        weight = lambda peer: (f"p{peer}" == catalog["leader"], f"p{peer}" in catalog["voters"])
        return sorted(self.healthy() if peers is None else peers, key=weight)[:count]

    def await_whole(self):
        """Waits until every peer is up and no stripe is degraded."""

        def whole():
            status = self.status()
            return status["peers"]["up"] == len(self.peers) and not status["stripes"]["degraded"]

        eventually(whole, "a whole cluster")

    # Requests

    def request(self, path, body=None, content_type="application/json", peer=None, token=..., patience=PATIENCE, headers=(), parse=True):
        """The reply's JSON, or its text if it is something else. Raises Refused."""
        if peer is None:
            healthy = self.healthy()
            peer = healthy[next(self.turn) % len(healthy)]
        token = self.token if token is ... else token
        headers = {"Content-Type": content_type} | ({} if token is None else {"Authorization": f"Bearer {token}"}) | dict(headers)
        body = body.encode() if isinstance(body, str) else body
        with contextlib.closing(http.client.HTTPConnection(self.peers[peer]["http"], timeout=patience)) as link:
            link.request("GET" if body is None else "POST", path, body, headers)
            response = link.getresponse()
            text = response.read().decode()
        if response.status != 200:
            raise Refused(response.status, json.loads(text)["error"])
        return json.loads(text) if parse and response.getheader("Content-Type") == "application/json" else text

    def ask(self, sql, snapshot=None, timeout_ms=PATIENCE * 1000 // 2, **options):
        keys = {"sql": sql, "timeout_ms": timeout_ms} | ({} if snapshot is None else {"snapshot": snapshot})
        return self.ask_with(keys, **options)

    def ask_with(self, keys, **options):
        """A change that is taken for a late one, or must name a snapshot, is sent once more, as its error says.

        A retention is dated at once, as by the shell, since the rows that an undated one hides would wait for a purge.
        """
        if re.fullmatch(RETENTION, keys["sql"]) and not keys.keys() & {"once", "snapshot"}:
            latest = self.request("/v1/sql", json.dumps(keys | {"sql": "SELECT 1"}), **options)["snapshot"]
            keys = keys | {"sql": f"{keys['sql']} AS OF {latest}"}
        try:
            return self.request("/v1/sql", json.dumps(keys), **options)
        except Refused as error:
            if "as_of" in error.error and re.search(FINAL, keys["sql"]):
                keys = keys | {"sql": f"{keys['sql']} AS OF {error.error['as_of']}"}
            elif "may have been held up on its way" not in error.message or "once" in keys or not re.search(UNDOES, keys["sql"]):
                raise
        return self.request("/v1/sql", json.dumps(keys), **options)

    def dated(self, sql):
        """The statement, for what there is now."""
        return f"{sql} AS OF {eventually(lambda: self.ask('SELECT 1'), 'a snapshot')['snapshot']}"

    def id_of(self, table):
        return self.request(f"/v1/tables/{table}")["id"]

    def rows(self, sql, **options):
        return self.ask(sql, **options)["rows"]

    def append(self, table, body, content_type=CSV, producer=None, sequence=None, table_id=None, **options):
        query = "" if producer is None else f"?producer={producer}&sequence={sequence}" + (f"&table_id={table_id}" if table_id else "")
        return self.request(f"/v1/tables/{table}/rows{query}", body, content_type, **options)

    def deliver(self, table, body, content_type=CSV, **options):
        """Appends as a careful producer does: again and again under one sequence, until acknowledged."""
        producer = os.urandom(8).hex()
        return eventually(lambda: self.append(table, body, content_type, producer, 1, **options), "an acknowledgement")

    def status(self, **options):
        return self.request("/v1/status", **options)

    def command(self, *arguments, ok=True, input=None):
        """All that a subcommand prints when it is run against this cluster."""
        argv = [self.binary, *map(str, arguments), "--cluster", self.directory]
        done = subprocess.run(argv, input=input, capture_output=True, text=True, timeout=PATIENCE)
        assert (done.returncode == 0) == ok, done.stdout + done.stderr
        return done.stdout + done.stderr
