"""Who is let in and who is kept out, on a running cluster."""
import contextlib
import http.client
import json
import signal
import socket
import ssl
import struct
import subprocess
import time

import pytest
from cluster import PATIENCE, Refused, connect, eventually

ROWS = "n,word\n" + "".join(f"{n},w{n}\n" for n in range(100))
TOTAL = "SELECT count(*), sum(n) FROM guarded"


@pytest.fixture(scope="module")
def guarded(cluster):
    cluster.ask("CREATE TABLE guarded (n BIGINT, word VARCHAR)")
    cluster.deliver("guarded", ROWS)
    return cluster


@pytest.fixture
def strict(start_cluster):
    return start_cluster(flags=["--plaintext", "never"])


def command(cluster, *words, check=True):
    environment = {"SHARDCOUNT_CLUSTER": str(cluster.directory), "SHARDCOUNT_TOKEN": cluster.token}
    done = subprocess.run([cluster.binary, *map(str, words)], env=environment, capture_output=True, text=True,
                          timeout=PATIENCE)
    assert (done.returncode == 0) == check, done.stderr
    return (done.stdout if check else done.stderr).strip()


def code_of(request, *arguments, **options):
    try:
        request(*arguments, **options)
    except Refused as refusal:
        return refusal.code
    return "ok"


def trusting(cluster):
    return ssl.create_default_context(cafile=cluster.directory / "config/authority.pem")


def test_each_role_may_do_its_own_work_and_no_other(guarded):
    guarded.ask("CREATE TABLE roles (n BIGINT, word VARCHAR)")
    for role, expected in [("read", "ok forbidden forbidden forbidden forbidden"),
                           ("append", "forbidden ok forbidden forbidden forbidden"),
                           ("admin", "ok ok ok ok ok")]:
        token = command(guarded, "token", "create", f"some-{role}", "--role", role)
        got = [code_of(guarded.ask, TOTAL, token=token),
               code_of(guarded.append, "roles", ROWS, token=token),
               code_of(guarded.ask, "DROP TABLE IF EXISTS nothing", token=token),
               code_of(guarded.request, "/v1/tokens", json.dumps({"name": "mine", "role": "admin"}), token=token),
               code_of(guarded.request, "/v1/tokens", token=token)]
        assert got == expected.split(), role
    assert guarded.rows("SELECT count(*) FROM roles") == [[200]]


def test_a_revoked_token_is_refused_at_once_even_by_a_peer_that_slept_through_it(guarded):
    token = command(guarded, "token", "create", "leaver", "--role", "read")
    assert {code_of(guarded.ask, TOTAL, token=token, peer=peer) for peer in guarded.healthy()} == {"ok"}
    with guarded.while_frozen(13):
        guarded.request("/v1/tokens/revoke", json.dumps({"name": "leaver"}))
    assert {code_of(guarded.ask, TOTAL, token=token, peer=peer) for peer in guarded.healthy()[::-1]} == {"unauthorized"}
    assert "leaver" not in command(guarded, "token", "list")


@pytest.mark.parametrize("query", ["", "?producer=late&sequence=1"])
def test_an_append_that_a_peer_let_in_is_not_committed_after_its_token_was_revoked(guarded, query):
    """A peer that has yet to hear of the revocation is in the same position."""
    token = command(guarded, "token", "create", "latecomer", "--role", "append")
    with connect(guarded.peers[5]["http"]) as link:
        link.sendall(f"POST /v1/tables/guarded/rows{query} HTTP/1.1\r\nHost: peer\r\nAuthorization: Bearer {token}\r\n"
                     f"Content-Type: text/csv\r\nContent-Length: {len(ROWS)}\r\nExpect: 100-continue\r\n\r\n".encode())
        assert link.recv(4096).startswith(b"HTTP/1.1 100")
        command(guarded, "token", "revoke", "latecomer")
        link.sendall(ROWS.encode())
        assert link.recv(4096).startswith(b"HTTP/1.1 401")
    assert guarded.rows(TOTAL) == [[100, 4950]]


def test_no_file_of_a_peer_holds_a_token_or_the_authoritys_key(guarded):
    key = json.loads((guarded.directory / "config/authority.json").read_text())["key"].splitlines()[2]
    secrets = [guarded.token, command(guarded, "token", "create", "kept", "--role", "admin"), key]
    files = [path for pattern in ("p*/**/*", "config/p*.json", "logs/*") for path in guarded.directory.glob(pattern)]
    assert len(files) > 3 * len(guarded.peers)
    for path in files:
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            assert not any(secret.encode() in path.read_bytes() for secret in secrets), path


def test_http_speaks_tls_and_takes_no_token_in_the_clear_if_told_so(strict):
    def status(link):
        with contextlib.closing(link):
            link.request("GET", "/v1/status", headers={"Authorization": f"Bearer {strict.token}"})
            return link.getresponse().status

    address = strict.peers[0]["http"]
    assert status(http.client.HTTPSConnection(address, context=trusting(strict))) == 200
    assert status(http.client.HTTPConnection(address)) == 400
    assert code_of(strict.request, "/", token=None) == "bad_request", "the console would ask for a token in the clear"
    with pytest.raises(ssl.SSLCertVerificationError):
        status(http.client.HTTPSConnection(address))


def test_postgres_asks_for_a_password_only_over_tls_if_told_so(strict):
    def first_reply(tls):
        link = connect(strict.peers[0]["postgres"])
        if tls:
            link.sendall(struct.pack("!II", 8, 80877103))
            assert link.recv(1) == b"S"
            link = trusting(strict).wrap_socket(link, server_hostname="127.0.0.1")
        with link:
            startup = struct.pack("!I", 3 << 16) + b"user\0admin\0database\0shardcount\0\0"
            link.sendall(struct.pack("!I", len(startup) + 4) + startup)
            return link.recv(1)

    assert (first_reply(tls=True), first_reply(tls=False)) == (b"R", b"E")


def test_the_peers_port_answers_nothing_to_one_without_a_certificate(guarded):
    address = json.loads((guarded.directory / "config/p0.json").read_text())["peer"]["listen"]
    with trusting(guarded).wrap_socket(connect(address), server_hostname="127.0.0.1") as link:
        with pytest.raises((ssl.SSLError, ConnectionError)):
            link.sendall(b"SHRD\1\3\1\1\0")
            link.recv(1)
    assert guarded.rows(TOTAL) == [[100, 4950]]


@pytest.mark.parametrize("sql", [
    "SELECT count(*) FROM '/etc/passwd'",
    "SELECT count(*) FROM read_csv('/etc/passwd')",
    "CREATE EXTERNAL TABLE stolen STORED AS CSV LOCATION '/etc/passwd'",
    "COPY (SELECT count(*) FROM guarded) TO '{out}'",
    "SET datafusion.runtime.temp_directory = '{out}'",
])
def test_sql_reaches_no_file(guarded, tmp_path, sql):
    assert code_of(guarded.ask, sql.format(out=tmp_path / "out.csv")) in {"bad_sql", "unsupported", "unknown_table"}
    assert not list(tmp_path.iterdir())


def invite(cluster, seconds):
    with socket.create_server(("127.0.0.3", 0)) as free:
        port = free.getsockname()[1] // 4
    return command(cluster, "invite", "--dir", cluster.directory, "--machine", "127.0.0.3", "--first-port", port,
                   "--peers", 2, "--expires-in", seconds)


def test_an_expired_or_altered_join_token_admits_nobody(guarded, tmp_path):
    expiring = invite(guarded, 1)
    time.sleep(2)
    for token in (expiring, invite(guarded, 600).replace("@", "@x", 1)):
        assert "expired" in command(guarded, "join", token, "--dir", tmp_path, check=False)
    assert not (tmp_path / "config").exists()


def test_newcomers_join_once_and_take_over_from_a_revoked_peer(start_cluster, tmp_path):
    guarded = start_cluster(flags=["--grace-seconds", 1])
    guarded.ask("CREATE TABLE guarded (n BIGINT, word VARCHAR)")
    guarded.deliver("guarded", ROWS)
    token = invite(guarded, 600)
    machine = subprocess.Popen([guarded.binary, "join", token, "--dir", tmp_path / "new"])
    try:
        eventually(lambda: guarded.status()["peers"]["up"] == 16, "the newcomers")
        assert "used" in command(guarded, "join", token, "--dir", tmp_path / "again", check=False)

        command(guarded, "revoke", "p5")
        guarded.kill(5)
        guarded.restart(5, empty=True, wait=False)
        eventually(lambda: guarded.listens(5), "the stolen peer to start")
        guarded.dead.add(5)
        eventually(lambda: (now := guarded.status())["peers"]["up"] == 15 and not now["stripes"]["degraded"], "repair")
        assert code_of(guarded.ask, TOTAL, peer=5, timeout_ms=2000) in {"no_quorum", "timeout"}
        guarded.dead.remove(5)
        guarded.kill(5, 0, 1, 2, 3)
        assert eventually(lambda: guarded.rows(TOTAL), "an answer") == [[100, 4950]]
    finally:
        machine.send_signal(signal.SIGTERM)
        machine.wait(PATIENCE)


def test_the_root_token_can_be_revoked_but_not_the_last_administrators(start_cluster):
    cluster = start_cluster()
    assert "last administrator" in command(cluster, "token", "revoke", "root", check=False)
    root, cluster.token = cluster.token, command(cluster, "token", "create", "heir", "--role", "admin")
    command(cluster, "token", "revoke", "root")
    assert code_of(cluster.ask, "SELECT 1", token=root) == "unauthorized"
    assert command(cluster, "token", "list").split() == ["admin", "heir"]
