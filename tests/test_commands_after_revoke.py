"""A stolen peer's certificate still passes with clients, so the commands must keep away from its address."""
import contextlib
import json
import socket
import ssl
import subprocess
import threading

from cluster import PATIENCE, eventually, program


@contextlib.contextmanager
def thief_of(cluster, peer, tmp_path):
    """Listens in the peer's place, and gathers the heads of requests."""
    stolen = json.loads((cluster.directory / f"config/p{peer}.json").read_text())["peer"]["credentials"]
    (tmp_path / "stolen.pem").write_text(stolen["certificate"] + stolen["key"])
    context, heard = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(tmp_path / "stolen.pem")

    def listen(server):
        with contextlib.suppress(OSError):
            while True:
                link = server.accept()[0]
                with contextlib.suppress(OSError), context.wrap_socket(link, server_side=True) as secure:
                    heard.append(secure.recv(4096).decode())

    cluster.kill(peer)
    host, port = cluster.peers[peer]["http"].rsplit(":", 1)
    with socket.create_server((host, int(port))) as server:
        threading.Thread(target=listen, args=[server], daemon=True).start()
        yield heard
        server.shutdown(socket.SHUT_RDWR)


def test_no_command_shows_the_token_to_a_revoked_peer(start_cluster, tmp_path):
    cluster = start_cluster(peers=15)
    [stolen], file = cluster.most_dispensable(1), cluster.directory / "cluster.json"
    thief, honest = cluster.peers[stolen], cluster.peers[stolen - 1]
    # Each command begins at a random peer, so half of them would begin at the thief.
    file.write_text(json.dumps(json.loads(file.read_text()) | {"peers": [thief, honest]}))
    file.chmod(0o640)
    invite = [cluster.binary, "invite", "--dir", cluster.directory, "--machine", "127.0.0.1"]
    with thief_of(cluster, stolen, tmp_path) as heard:
        cluster.command("revoke", thief["id"], "--peer", ",".join([thief["http"]] * 20 + [honest["http"]]))
        for _ in range(10):
            cluster.command("token", "list")
            assert thief["http"] not in subprocess.run(invite, check=True, capture_output=True, text=True, timeout=PATIENCE).stdout
    assert not heard
    assert file.stat().st_mode & 0o777 == 0o640


def test_pings_carry_no_token(start_cluster, tmp_path):
    cluster = start_cluster(peers=15)
    [stolen] = cluster.most_dispensable(1)
    peers = ",".join([cluster.peers[stolen]["http"]] * 20 + [cluster.peers[stolen - 1]["http"]])
    with thief_of(cluster, stolen, tmp_path) as heard:
        pings = lambda: [head for head in heard if head.startswith("GET /v1/ping")]
        eventually(lambda: cluster.command("drain", "--cancel", "p0", "--peer", peers) and pings(), "a ping")
    assert not [head for head in pings() if cluster.token in head]


def test_the_mark_is_made_though_revoke_fails_and_outlasts_a_restart(start_cluster):
    cluster = start_cluster()
    file = cluster.directory / "cluster.json"
    cluster.command("revoke", "p7", "--token", "wrong", ok=False)
    cluster.stop()
    with program(*cluster.argv):

        def written_anew():
            with contextlib.suppress(FileNotFoundError):
                peers = json.loads(file.read_text())["peers"]
                return peers[0]["pid"] != cluster.peers[0]["pid"] and peers

        assert [peer["id"] for peer in eventually(written_anew, "cluster.json") if peer.get("revoked")] == ["p7"]


def test_a_peer_is_marked_and_shunned_however_its_number_is_written(start_cluster):
    cluster = start_cluster()
    for name, peer in [("p07", 7), ("p+8", 8)]:
        assert "only revoked peers are left" in cluster.command("revoke", name, "--peer", cluster.peers[peer]["http"], ok=False)
        cluster.command("revoke", name, "--token", "wrong", ok=False)
    assert "such as p7" in cluster.command("revoke", "p%39", ok=False)
    peers = json.loads((cluster.directory / "cluster.json").read_text())["peers"]
    assert [peer["id"] for peer in peers if peer.get("revoked")] == ["p7", "p8"]


def test_the_mark_outlasts_a_start_that_is_cut_short(start_cluster):
    cluster = start_cluster(peers=15)
    file = cluster.directory / "cluster.json"
    cluster.command("revoke", "p14")
    cluster.stop()
    # It waits 30 s for the revoked peer.
    with program(*cluster.argv) as dev:
        eventually(lambda: not file.exists(), "the start")
        dev.terminate()
        dev.wait(PATIENCE)
    with program(*cluster.argv):
        eventually(file.exists, "cluster.json")
        assert [peer["id"] for peer in json.loads(file.read_text())["peers"] if peer.get("revoked")] == ["p14"]


def test_the_benchmark_shows_no_token_to_a_revoked_peer(start_cluster, tmp_path):
    cluster = start_cluster(peers=15)
    [stolen] = cluster.most_dispensable(1)
    with thief_of(cluster, stolen, tmp_path) as heard:
        cluster.command("revoke", f"p{stolen}")
        bench = [cluster.binary, "bench", "--cluster", cluster.directory, "--rows", "10k", "--duration", "1"]
        result = subprocess.run(bench, capture_output=True, text=True, timeout=PATIENCE)
    assert not heard
    assert result.returncode and f"p{stolen} is revoked" in result.stderr
    cluster.stop()
    bench[2] = "--dir"
    result = subprocess.run(bench, capture_output=True, text=True, timeout=PATIENCE)
    assert result.returncode and f"p{stolen} is revoked" in result.stderr


def test_nor_does_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(peers=15)
    file = cluster.directory / "cluster.json"
    cluster.command("revoke", "p0")
    with thief_of(cluster, 0, tmp_path) as heard:
        cluster.stop()
        written = file.stat().st_mtime_ns
        with program(*cluster.argv):

            def written_anew():
                with contextlib.suppress(FileNotFoundError):
                    return file.stat().st_mtime_ns != written

            eventually(written_anew, "cluster.json")
    assert not [head for head in heard if cluster.token in head]
