"""A listener's next run tells how many records its peer's crash took from the queue. These listeners have no spool, so records stay there."""
import re
import shutil
import socket
import time
from pathlib import Path

import pytest

from cluster import eventually, own_address
from listening import PEER, PORT, Listener, terminate
from test_bad_disks_and_paused_voters import roll_back_the_catalog, voters_of


def left_uncommitted(cluster, peer=PEER):
    return re.findall(r"^shardcount_listener_left_uncommitted\{.*\} (\d+)", cluster.request("/metrics", peer=peer), re.MULTILINE)


@pytest.mark.parametrize("has_table, lost", [(False, "30"), (True, "0")], ids=["queued", "control_committed"])
def test_records_that_a_crash_takes_from_the_queue_are_counted(cluster, has_table, lost):
    listener = Listener(cluster, "syslog_udp", create=has_table, spool_mib=0)
    listener.send(*30 * [b"<13>Jan  6 08:00:00 sw1 app: text"])
    eventually(lambda: listener.counts().get("stored" if has_table else "received") == 30, "all messages")
    time.sleep(3)
    cluster.kill(PEER)
    cluster.restart(PEER)
    assert left_uncommitted(cluster) == [lost]
    assert terminate(cluster) == 0
    cluster.restart(PEER)
    assert left_uncommitted(cluster) == ["0"]


def test_so_are_those_of_a_peer_that_starts_afresh(start_cluster, tmp_path):
    """Every voter's catalog goes back while the listener's peer is paused, and has seen later commits."""
    cluster, address = start_cluster(peers=15), (own_address(), PORT)
    voters = voters_of(cluster)
    onlooker = max(set(range(15)) - set(voters))
    others = [peer for peer in range(15) if peer != onlooker]
    cluster.reconfigure(onlooker, listeners=[{"protocol": "syslog_tcp", "listen": "{}:{}".format(*address), "allow": ["127.0.0.0/8"], "spool_mib": 0}])
    for peer in voters:
        with cluster.while_frozen(peer):
            shutil.copytree(Path(cluster.peers[peer]["dir"], "catalog"), tmp_path / f"{peer}/catalog")
    cluster.ask("CREATE TABLE lost (a INT, b INT)", peer=onlooker)
    with socket.create_connection(address) as link:
        link.sendall(30 * b"<13>Jan  6 08:00:00 sw1 app: text\n")
    time.sleep(3)
    with cluster.while_frozen(onlooker):
        cluster.kill(*others)
        for peer in voters:
            roll_back_the_catalog(Path(cluster.peers[peer]["dir"]), tmp_path / str(peer))
        cluster.restart(*others)
    eventually(lambda: left_uncommitted(cluster, onlooker) == ["30"], "the count of its lost records")
