"""Missing wraps are added once and only to the table that counted the flow, however many flows look alike."""
import random
import socket
import time

from cluster import eventually
from listeners.datagrams import DST, flows
from listeners.test_totals_that_wrap import END, ENDED, GB, PACKETS, THEN, report
from listeners.test_wraps_that_only_the_table_shows import OTHER, SPAN, await_rows, await_sums, two_listeners
from listening import PEER, PORT, UNSAMPLED, Listener

COPIED = "ts, started, exporter, sampling, src_ip, dst_ip, bytes, reported_as, wrap_key, wrap_check, wrap_note"


def split_flow(listener, send_to_other, port):
    """Returns once the leader has corrected a flow of 5 GB."""
    send_to_other(flows(10, report(1, 3 * GB, port=port), sequence=port))
    listener.send(flows(10, report(2, 5 * GB, ENDED, port=port), sequence=port))
    eventually(lambda: listener.rows(f"SELECT sum(bytes) FROM t WHERE src_port = {port}") == [[5 * GB]], "the correction")


def test_a_copy_of_the_rows_is_left_as_it_is(cluster):
    with two_listeners(cluster) as (listener, send_to_other):
        split_flow(listener, send_to_other, 1)
        cluster.ask(f"CREATE TABLE records AS SELECT DISTINCT {COPIED} FROM {listener.table} WHERE reported_as <> 'wraps'")
        # By the third, the leader has made a whole round of all tables.
        for port in (2, 3, 4):
            split_flow(listener, send_to_other, port)
    assert cluster.rows("SELECT count(*), sum(bytes) FROM records") == [[2, 5 * GB - SPAN]]


def test_a_correction_that_a_client_stores_again_is_taken_back(cluster):
    with two_listeners(cluster) as (listener, send_to_other):
        split_flow(listener, send_to_other, 1)
    cluster.ask(f"INSERT INTO {listener.table} ({COPIED}) SELECT DISTINCT {COPIED} FROM {listener.table} WHERE reported_as = 'wraps'")
    eventually(lambda: listener.rows("SELECT count(*), sum(bytes) FROM t") == [[5, 5 * GB]], "the copy to be taken back")


def test_a_last_record_whose_packets_have_wrapped_to_a_few(cluster):
    """The flow has 2**32 + 1,000 packets of 1,000 bytes. The first listener hears it until an hour before its end."""
    whole = (SPAN + 1000) * 1000
    totals = [*range(4 * GB, whole, 4 * GB), whole]
    records = [report(0, total) | {END: (THEN + n) * 1000, PACKETS: total // 1000 % SPAN} for n, total in enumerate(totals[:-1], 1)]
    with two_listeners(cluster) as (listener, send_to_other):
        for first in range(0, len(records), 25):
            send_to_other(flows(10, *records[first:first + 25], sequence=first))
            time.sleep(0.005)
        await_rows(listener, len(records))
        split_flow(listener, send_to_other, 2)
    listener.send(flows(10, report(100, whole, ENDED) | {PACKETS: 1000}, sequence=9))
    await_sums(listener, {1: whole, 2: 5 * GB})
    assert listener.rows("SELECT sum(packets) FROM t WHERE src_port = 1") == [[SPAN + 1000]]


def test_thousands_of_flows_that_differ_only_in_their_addresses(cluster):
    """They are reported at one moment, so neither their keys nor their times part them into pages."""
    count, wrapping = 6000, set(random.Random(2281).sample(range(6000), 40))
    running = [report(1, 3 * GB if n in wrapping else 1000) | {DST: n} for n in range(count)]
    ended = [report(2, 5 * GB if n in wrapping else 2000, ENDED) | {DST: n} for n in range(count)]
    with two_listeners(cluster) as (listener, send_to_other):
        for records, send, peer in ((running, send_to_other, OTHER), (ended, listener.send, PEER)):
            for first in range(0, count, 500):
                for at in range(first, first + 500, 25):
                    send(flows(10, *records[at:at + 25], sequence=at))
                received = f"}} {first + 500}\n"
                eventually(lambda peer=peer, received=received: received in cluster.request("/metrics", peer=peer), "the listener to read")
        await_rows(listener, 2 * count)
    await_sums(listener, {1: len(wrapping) * 5 * GB + (count - len(wrapping)) * 2000})


def test_columns_of_the_operators_own_in_place_of_addresses_and_counts(cluster):
    """One listener stores no destination, and the other takes `bytes` from an element that does not wrap."""
    listener = Listener(cluster, "netflow", columns={"dst_ip": "hidden"})
    other = {"protocol": "netflow", "listen": f"{listener.host}:{PORT + 1}", "allow": ["127.0.0.1"], "default_sampling": UNSAMPLED, "table": listener.table}
    cluster.reconfigure(OTHER, listeners=[other | {"columns": {"dst_ip": "hidden"}, "fields": {"352": "bytes"}}])
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        send_to_other = lambda datagram: sender.sendto(datagram, (listener.host, PORT + 1))
        send_to_other(flows(10, report(1, 3 * GB) | {DST: 7}))
        listener.send(flows(10, report(2, 5 * GB, ENDED), report(1, 3 * GB, port=2)))
        send_to_other(flows(10, report(2, 5 * GB, ENDED, port=2) | {(352, 8): 6 * GB}, number=301, sequence=1))
        await_rows(listener, 4)
        for port in (3, 4):
            split_flow(listener, send_to_other, port)
    await_sums(listener, {1: 5 * GB - SPAN, 2: 6 * GB, 3: 5 * GB, 4: 5 * GB})
