"""On SIGTERM a peer commits all that its listeners have been sent."""
import json
import signal
import time
from pathlib import Path

from cluster import connect, eventually, program
from listening import PEER, Listener, terminate

COUNTS = "SELECT count(*), count(DISTINCT message) FROM t"


def test_the_queue_and_the_sockets_buffer_are_committed(cluster):
    listener = Listener(cluster, "syslog_udp")
    listener.send(*(b"<13>queued %d" % n for n in range(50)))
    eventually(lambda: listener.counts().get("received") == 50, "the messages to be read")
    cluster.freeze(PEER)
    listener.send(*(b"<13>unread %d" % n for n in range(50)))
    assert terminate(cluster) == 0
    cluster.restart(PEER)
    assert listener.rows(COUNTS) == [[100, 100]]


def test_connections_are_read_to_their_ends_even_if_they_were_not_yet_accepted(cluster):
    listener = Listener(cluster, "syslog_tcp")
    with connect(listener.address) as idle, connect(listener.address) as busy:
        busy.sendall(b"".join(b"<13>early %d\n" % n for n in range(30_000)))
        cluster.freeze(PEER)
        with connect(listener.address) as late:
            late.sendall(b"<13>late\n")
        assert terminate(cluster) == 0
        assert idle.recv(1) == b""
    cluster.restart(PEER)
    assert listener.rows(COUNTS) == [[30_001, 30_001]]


def test_rsyslog_loses_nothing_in_a_restart(cluster, tmp_path):
    listener, log = Listener(cluster, "syslog_tcp"), tmp_path / "app.log"
    recipe = (Path(__file__).parents[2] / "deploy/rsyslog.conf").read_text().replace("192.0.2.7", listener.host)
    (tmp_path / "rsyslog.conf").write_text(f'global(workDirectory="{tmp_path}") module(load="imfile") input(type="imfile" file="{log}" tag="app")\n{recipe}')
    with log.open("w", buffering=1) as lines, program("rsyslogd", "-n", "-f", tmp_path / "rsyslog.conf", "-i", "NONE"):
        written = []

        def write_until(condition):
            def write():
                for space in ["", " "] * 25:
                    written.append(lines.write(f"{space}line {len(written)}\n"))
                    time.sleep(0.001)
                return condition()

            eventually(write, "the next step of the restart", every=0)

        write_until(lambda: listener.counts().get("stored"))
        cluster.signal(PEER, signal.SIGTERM)
        write_until(lambda: cluster.restarted[PEER].poll() is not None)
        cluster.dead.add(PEER)
        cluster.restart(PEER)
        write_until(lambda: listener.counts().get("stored"))
        stored = "SELECT count(DISTINCT message) FROM t WHERE app = 'app' AND message LIKE 'line %'"
        eventually(lambda: listener.rows(stored) == [[len(written)]], f"all {len(written)} lines")


def test_a_peer_that_cannot_commit_stops_all_the_same_and_reports_failure(cluster):
    listener = Listener(cluster, "syslog_udp", create=False)
    listener.send(b"<13>for a table that is missing")
    assert terminate(cluster) == 1
    cluster.restart(PEER)


def test_dev_stops_the_peers_with_listeners_before_the_others(start_cluster):
    cluster = start_cluster()
    listener = Listener(cluster, "syslog_udp")
    cluster.stop()
    assert json.loads((cluster.directory / f"config/p{PEER}.json").read_text())["listeners"]
    cluster.start()
    listener.send(b"<13>first")
    listener.await_stored(1)
    listener.send(*(b"<13>last %d" % n for n in range(50)))
    cluster.stop()
    cluster.start()
    assert eventually(lambda: listener.rows(COUNTS), "an answer") == [[51, 51]]
