"""A RESUME EXPIRY that may have been sent before the clocks jumped does not confirm the jump."""
import contextlib

import psycopg
import pytest
from trash_helpers import TimeServer

from analyst import log_in
from cluster import eventually


def test_it_must_be_sent_again(start_cluster, tmp_path):
    cluster = start_cluster()
    server = TimeServer(cluster, tmp_path)
    eventually(lambda: cluster.ask("SELECT 1", peer=0), "the peer to answer")
    with contextlib.closing(log_in(cluster, peer=0)) as session:
        server.set("+30d")
        eventually(lambda: cluster.status()["expiry_held"], "the hold")
        with pytest.raises(psycopg.errors.SerializationFailure):
            session.execute("RESUME EXPIRY")
        assert cluster.status()["expiry_held"] == "clocks"
        session.execute("RESUME EXPIRY")
    assert cluster.status()["expiry_held"] is None
