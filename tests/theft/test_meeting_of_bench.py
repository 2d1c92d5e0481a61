"""`bench` asks for no proof from the machines that join it."""
import socket

from cluster import eventually, program
from known_issues import open_bug


def is_open(address):
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


@open_bug(1105)
def test_a_meeting_at_one_address_is_closed_at_the_others(cluster):
    with socket.create_server(("127.0.0.1", 0)) as spare:
        port = spare.getsockname()[1]
    with program(cluster.binary, "bench", "--cluster", cluster.directory, "--machines", 2, "--machine", 0, "--meet", f"127.0.0.1:{port}"):
        eventually(lambda: is_open(("127.0.0.1", port)), "the meeting")
        assert not is_open(("127.0.0.2", port))
