"""A RESUME EXPIRY that may have been sent before the clocks jumped does not confirm the jump."""
import contextlib

import psycopg
import pytest
from trash_helpers import TimeServer

from analyst import log_in
from cluster import eventually


def test_it_must_name_a_snapshot_that_has_the_hold(start_cluster, tmp_path):
    cluster = start_cluster()
    server = TimeServer(cluster, tmp_path)
    before = eventually(lambda: cluster.ask("SELECT 1", peer=0), "the peer to answer")["snapshot"]
    with contextlib.closing(log_in(cluster, peer=0)) as session:
        server.set("+30d")
        eventually(lambda: cluster.status()["expiry_held"], "the hold")
        for _ in range(2):
            pytest.raises(psycopg.errors.InvalidParameterValue, session.execute, "RESUME EXPIRY")
            pytest.raises(psycopg.errors.SerializationFailure, session.execute, f"RESUME EXPIRY AS OF {before}")
        assert cluster.status()["expiry_held"] == "clocks"
        session.execute(f"RESUME EXPIRY AS OF {cluster.ask('SELECT 1')['snapshot']}")
    assert cluster.status()["expiry_held"] is None
