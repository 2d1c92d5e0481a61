"""A flow that falls idle and goes on counts once, whichever listeners hear its ends. Bugs 3025 and 3300."""
import socket

from cluster import eventually
from listeners.datagrams import NOW, SRC_PORT, flows
from listeners.test_totals_that_wrap import ENDED, GB
from listeners.test_totals_that_wrap import report as narrow_report
from listeners.test_wraps_that_only_the_table_shows import OTHER, SUMS, await_rows, await_sums, two_listeners
from listening import PORT, UNSAMPLED, Listener

START, END, REASON, FLAGS, WIDE, NARROW = (152, 8), (153, 8), (136, 1), (6, 2), (85, 8), (85, 4)
IDLE, ACTIVE, CLOSED = 1, 2, 3
BEGAN = NOW - 4 * 3600


def report(port, minute, total, reason, field=WIDE, flags=2):
    return {SRC_PORT: port, START: BEGAN * 1000, END: (BEGAN + 60 * minute) * 1000, FLAGS: flags, field: total, REASON: reason}


def test_ends_that_are_dealt_to_two_listeners(cluster):
    """By port: in turn; hours apart, the later first; narrow, with flags that grow; a total that falls; two flows; two probes; no growth."""
    own = [report(1, 1, 1000, IDLE), report(1, 9, 1500, CLOSED), report(2, 200, 1400, CLOSED), report(3, 1, 1000, IDLE, NARROW),
           report(4, 1, 1000, IDLE), report(5, 1, 1000, CLOSED), report(6, 1, 1000, IDLE), report(7, 1, 1000, IDLE)]
    other = [report(1, 5, 1400, IDLE), report(2, 1, 1000, IDLE), report(3, 3, 1200, ACTIVE, NARROW, 18), report(3, 5, 1400, CLOSED, NARROW, 18),
             report(4, 5, 300, CLOSED), report(5, 5, 1400, CLOSED), report(6, 1, 1000, IDLE), report(7, 5, 1000, CLOSED)]
    with two_listeners(cluster) as (listener, send_to_other):
        listener.send(*(flows(10, record, sequence=n) for n, record in enumerate(own)))
        await_rows(listener, len(own))
        for n, record in enumerate(other):
            send_to_other(flows(10, record, sequence=n))
        await_rows(listener, len(own) + len(other))
    sums = [[1, 1500], [2, 1400], [3, 1400], [4, 1000], [5, 2400], [6, 2000], [7, 1000]]
    eventually(lambda: listener.rows(SUMS) == sums, f"the sums {sums}")


def test_what_one_listener_has_settled_stands(cluster):
    """Port 1 has wrapped before it falls idle, and two probes see parts of port 2. The others end at two listeners, and so wait for the sweep."""
    wrapped = [narrow_report(n, n * GB, IDLE if n == 5 else ACTIVE, port) for port in (1, 3) for n in range(1, 6)]
    with two_listeners(cluster) as (listener, send_to_other), listener.senders(["127.0.0.1"] * 2) as [probe, other_probe]:
        for n, record in enumerate([*wrapped, narrow_report(9, 6 * GB, CLOSED), report(2, 1, 1000, IDLE)]):
            probe(flows(10, record, sequence=n))
        other_probe(flows(10, report(2, 2, 700, IDLE)))
        await_rows(listener, 13)
        send_to_other(flows(10, report(4, 1, 1000, IDLE), sequence=0))
        probe(flows(10, report(4, 9, 1500, CLOSED), sequence=12))
        send_to_other(flows(10, narrow_report(9, 6 * GB, CLOSED, 3), sequence=1))
        await_rows(listener, 16)
    sums = [[1, 6 * GB], [2, 1700], [3, 6 * GB], [4, 1500]]
    eventually(lambda: listener.rows(SUMS) == sums, f"the sums {sums}")


def test_wraps_are_added_though_a_field_replaces_the_start(cluster):
    fields = {"153": "started"}
    listener = Listener(cluster, "netflow", fields=fields)
    other = {"protocol": "netflow", "listen": f"{listener.host}:{PORT + 1}", "allow": ["127.0.0.1"], "default_sampling": UNSAMPLED, "table": listener.table}
    cluster.reconfigure(OTHER, listeners=[other | {"fields": fields}])
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(flows(10, narrow_report(1, 3 * GB)), (listener.host, PORT + 1))
    listener.send(flows(10, narrow_report(2, 5 * GB, ENDED)))
    await_sums(listener, {1: 5 * GB})
