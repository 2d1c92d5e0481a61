"""Where votes go, and what `batches`, `revoke` and SIGTERM do. Promises 178, 179, 180 and 211."""
import os
import re
import signal
import socket

from analyst import log_in
from cluster import PATIENCE, eventually
from installation import Tally, install  # noqa: F401


def test_no_twelfth_of_the_addresses_in_a_row_keeps_over_three_votes(install):  # noqa: F811
    def is_spread():
        voters = set(cluster.voters())
        return len(voters) == 13 and all(len(voters & set(range(first, first + 5))) <= 3 for first in range(60))

    cluster = install(60)
    eventually(is_spread, "the votes to spread", every=0.5)


def test_batches_of_machines_are_refused_if_one_would_be_split(install):  # noqa: F811
    cluster = install(2, 7)
    cluster.command("batches", "--wait")
    assert "machine" in cluster.command("batches", "--wait", "--machines", ok=False)


def test_a_revoked_voter_loses_its_vote_and_its_fragments_with_no_grace(start_cluster):
    cluster = start_cluster(peers=16, flags=["--grace-seconds", 3600])
    tally = Tally(cluster)
    tally.add()
    name = next(voter for voter in cluster.status()["catalog"]["voters"] if cluster.request(f"/v1/peers/{voter}/undrain", "")["stripes"])
    cluster.command("revoke", name)
    cluster.dead.add(int(name[1:]))  # It runs on, and is not asked.
    eventually(lambda: name not in (status := cluster.status())["catalog"]["voters"] and not status["stripes"]["degraded"], "the repair")
    cluster.kill(*cluster.healthy()[:4])
    tally.check()


def test_a_stop_ends_a_session_after_its_statement_with_57p01(start_cluster):
    cluster = start_cluster()
    peer, other = cluster.most_dispensable(2)
    with (log_in(cluster, peer=peer, sslmode="disable", options="-c statement_timeout=0") as session,
          socket.socket(fileno=os.dup(session.fileno())) as link):
        session.pgconn.send_query(b"SELECT count(*) FROM generate_series(1, 9000000000000000000)")
        [query] = eventually(lambda: cluster.request("/v1/queries", peer=peer)["queries"], "the statement to run")
        cluster.signal(peer, signal.SIGTERM)
        eventually(lambda: not cluster.listens(peer), "the port to close")
        cluster.request(f"/v1/queries/{query['id']}/kill", "", peer=other)
        link.settimeout(PATIENCE)
        assert re.findall(rb"\0C(\w{5})\0", b"".join(iter(lambda: link.recv(4096), b""))) == [b"57014", b"57P01"]
        session.close()
