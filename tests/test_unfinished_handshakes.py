"""Strangers that begin TLS handshakes and never finish them do not take a peer past its memory."""
import contextlib
import resource
import struct
import time

from cluster import connect, eventually
from test_memory import within_the_limit

ASKS_FOR_TLS = struct.pack("!ii", 8, 80877103)
# Most of a hello of 65,000 bytes, in records of 16,000.
HELLO = b"".join(b"\x16\x03\x01\x3e\x80" + start.ljust(16_000, b"\0") for start in (b"\x01\0\xfd\xe8", b"", b"", b""))


def test_a_crowd_of_long_hellos_at_both_ports(start_cluster):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    cluster = start_cluster()
    with within_the_limit(cluster), contextlib.ExitStack() as stack:
        for port in ("http", "postgres") * 2048:
            with contextlib.suppress(ConnectionError):
                link = stack.enter_context(connect(cluster.peers[0][port]))
                if port == "postgres":
                    link.sendall(ASKS_FOR_TLS)
                    link.recv(1)
                link.sendall(HELLO)
        time.sleep(1)
        eventually(lambda: cluster.ask("SELECT 1", peer=0), "an answer")
