"""Bug 1464. http.md: "A peer that stops ends its PostgreSQL sessions with 57P01"."""
import os
import signal
import socket

from analyst import log_in


def test_a_stop_ends_an_idle_session_with_57p01(start_cluster):
    cluster = start_cluster()
    [peer] = cluster.most_dispensable(1)
    with log_in(cluster, peer=peer, sslmode="disable") as session, socket.socket(fileno=os.dup(session.fileno())) as link:
        cluster.signal(peer, signal.SIGTERM)
        link.settimeout(90)
        assert b"\0C57P01\0" in b"".join(iter(lambda: link.recv(4096), b""))
