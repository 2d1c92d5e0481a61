"""Peers with listeners may be stopped in any order, as for a backup. Bug 3015."""
from cluster import PATIENCE, connect, eventually
from listening import PEER, Listener


def test_a_listener_that_is_stopped_after_all_others_loses_no_record(start_cluster):
    cluster = start_cluster()
    listener = Listener(cluster, "syslog_tcp")
    cluster.kill(*range(PEER))
    with connect(listener.address) as sender:
        sender.sendall(b"".join(b"<14>app: record %d\n" % n for n in range(500)))
    last = cluster.restarted.pop(PEER)
    last.terminate()
    assert last.wait(PATIENCE) == 1, "its disk has the only copy"
    cluster.dead.add(PEER)
    cluster.restart(*range(PEER + 1))
    eventually(lambda: listener.rows("SELECT count(*), count(DISTINCT message) FROM t") == [[500, 500]], "every record, once")
