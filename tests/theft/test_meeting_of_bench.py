"""Only machines with the same token join a run of `bench`."""
import json
import socket
import subprocess

from cluster import PATIENCE, eventually, program


def is_open(address):
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


def test_a_meeting_at_one_address_is_closed_at_the_others(cluster):
    with socket.create_server(("127.0.0.1", 0)) as spare:
        port = spare.getsockname()[1]
    with program(cluster.binary, "bench", "--cluster", cluster.directory, "--machines", 2, "--machine", 0, "--meet", f"127.0.0.1:{port}"):
        eventually(lambda: is_open(("127.0.0.1", port)), "the meeting")
        assert not is_open(("127.0.0.2", port))


def test_a_machine_with_another_token_is_turned_away_and_takes_no_place(cluster, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as spare:
        port = spare.getsockname()[1]
    whole = json.loads((cluster.directory / "cluster.json").read_text())

    def bench(machine, token):
        (file := tmp_path / f"{machine}.json").write_text(json.dumps(whole | {"token": token, "peers": whole["peers"][machine::2]}))
        return program(cluster.binary, "bench", "--cluster", file, "--machines", 2, "--machine", machine, "--meet", f"127.0.0.1:{port}",
                       "--rows", "10k", "--queries", 0, stderr=subprocess.PIPE, text=True)

    with bench(0, cluster.token) as leader:
        with bench(1, "the token of a stranger") as stranger:
            assert "all machines need the same token" in stranger.communicate(timeout=PATIENCE)[1]
        with bench(1, cluster.token):
            said = leader.communicate(timeout=PATIENCE)[1]
            assert leader.returncode == 0, said
