"""Promises 68 and 91: a stop commits the message that a connection's framing still holds."""
import socket
import time

import pytest

from listening import PEER, PORT, Listener, terminate

ONE, TWO = b"<13>Jan  6 08:00:00 sw1 app: one", b"<13>Jan  6 08:00:00 sw1 app: two"


@pytest.mark.parametrize("closes", [False, True], ids=["sender_stays", "control_sender_closes"])
@pytest.mark.parametrize("text", [ONE + b"\n" + TWO, ONE + b"\0" + TWO + b"\n"], ids=["last_line_without_an_end", "newline_after_a_nul"])
def test_a_stop_commits_all_that_was_read(cluster, text, closes):
    listener = Listener(cluster, "syslog_tcp")
    with socket.create_connection((listener.host, PORT)) as link:
        link.sendall(text)
        time.sleep(2)
        if closes:
            link.shutdown(socket.SHUT_WR)
        status = terminate(cluster)
    cluster.restart(PEER)
    assert status == 0 and listener.rows("SELECT count(*) FROM t") == [[2]]
