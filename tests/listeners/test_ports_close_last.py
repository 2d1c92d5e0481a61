"""A stopping peer takes datagrams for as long as it reads its connections. Bug 3304."""
import contextlib
import signal

from cluster import PATIENCE, connect, eventually
from listening import PEER, Listener, await_empty_spool


def test_a_datagram_that_comes_after_a_connection_was_told_to_end(start_cluster):
    cluster = start_cluster()
    listener = Listener(cluster, "syslog_udp")
    both = [{"protocol": it, "listen": listener.address, "allow": ["127.0.0.0/8"], "table": listener.table} for it in ("syslog_udp", "syslog_tcp")]
    cluster.reconfigure(PEER, listeners=both)
    with connect(listener.address) as stream:
        stream.sendall(b"<13>stream\n")
        eventually(lambda: listener.rows("SELECT count(*) FROM t") == [[1]], "the connection to be read")
        cluster.signal(PEER, signal.SIGTERM)
        assert stream.recv(1) == b""
        # The peer does not wait for a sender that stalls.
        with contextlib.suppress(OSError):
            for _ in range(5000):
                stream.sendall(b"<13>stream\n")
            listener.send(b"<13>datagram")
            stream.sendall(b"<13>later\n")
    cluster.restarted[PEER].wait(PATIENCE)
    cluster.dead.add(PEER)
    cluster.restart(PEER)
    await_empty_spool(cluster)
    stored = dict(eventually(lambda: listener.rows("SELECT message, count(*) FROM t GROUP BY 1"), "an answer"))
    assert "datagram" in stored or "later" not in stored
