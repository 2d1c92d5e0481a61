"""No part of a syslog message's text is taken for a header, or for another message. Bug 3030."""
from cluster import connect, eventually
from listening import Listener


def test_a_connections_first_message_of_many_lines_is_one_row(cluster):
    """Python's SysLogHandler ends each message with a NUL."""
    listener, traceback = Listener(cluster, "syslog_tcp"), "Traceback:" + "".join(f"\n  File module_{n}.py, in handle" for n in range(1500))
    with connect(listener.address) as sender:
        sender.sendall(f"<11>{traceback}\0<12>the end\0".encode())
    eventually(lambda: listener.rows("SELECT count(*) FROM t WHERE severity = 'warning'") == [[1]], "the last message")
    assert listener.rows("SELECT count(*), max(length(message)) FROM t") == [[2, len(traceback)]]


def test_a_number_at_the_start_of_the_text_is_no_zone(cluster):
    listener, texts = Listener(cluster, "syslog_udp"), ["+1500 packets dropped", "-12 dBm on port 3"]
    listener.send(*(f"<13>Jan  6 05:00:00 {text}".encode() for text in texts))
    assert listener.answer("SELECT message, max(host), max(ts) > now() - INTERVAL '1 hour' FROM t GROUP BY 1 ORDER BY 1") == [[it, None, True] for it in texts]
