"""Scenarios in which a listener's peer is stopped or killed."""
import re
import signal
import socket
import struct
import time

import feeds
import judge
from formats import flow_set
from nemesis import Nemesis
from peers import address
from restoring import answer, scenario

STOPPED, REMEMBERED = "91 a stopped listener", "92 a listener's memory"


def stop_with_a_queue(n: Nemesis, peer: str, number: int) -> bool:
    """Returns whether the peer claimed to have committed all. Every message of this round begins with the same three digits."""
    listener = feeds.Listener(n, peer)
    listener.sent = (100 + number) * 10_000
    listener.send(300)
    n.rng.choice((n.kill, n.pause, n.isolate))([voter for voter in n.voters() if voter != peer][:n.rng.randint(1, 3)])
    listener.send(3000)
    listener.socket.close()
    n.impair("stop", [peer])
    n.killed.add(peer)
    n.cluster.send([peer], signal.SIGTERM)
    n.run.require(STOPPED, f"{peer} to end", lambda: not n.cluster.alive(peer))
    status: int = n.cluster.processes[peer].returncode
    (rows, distinct), = answer(n, STOPPED, f"SELECT count(*), count(DISTINCT message) FROM syslog WHERE message LIKE 'message {100 + number}%'")["rows"]
    n.log("note", status=status, rows=rows)
    n.expect(STOPPED, "its status, and the rows and distinct rows", [status, rows, distinct], [1, distinct, distinct] if status else [0, 3300, 3300])
    n.mend()
    return status == 0


@scenario(22)
def stopped_listeners(n: Nemesis) -> None:
    """A listener's peer gets SIGTERM just as the leader fails. If it ends with status 0, each message that it was sent is stored once."""
    feeds.create_tables(n)
    peer, = n.some(1)
    clean = [stop_with_a_queue(n, peer, number) for number, _ in enumerate(n.rounds(at_least=3))]
    n.expect(STOPPED, "whether any stop committed all", any(clean), True)


@scenario(20)
def restarted_listeners(n: Nemesis) -> None:
    """An exporter sends its template and rate once, and then reports of flows that each end two rounds after they begin.

    The listener's peer is restarted between the rounds, while others fail.
    """
    rate, (peer,) = 100, n.some(1)
    for sql in re.sub(r"--.*", "", n.cluster.command("schema", "flows")).split(";")[:-1]:
        n.settle("/v1/sql", {"sql": sql})
    n.kill([peer])
    n.cluster.configure(peer, listeners=[{"protocol": "netflow", "listen": f"{address(peer)}:4739", "allow": ["127.0.0.0/8"]}])
    n.mend()
    # IPFIX: a flow's addresses, start, totals of bytes and packets, and the reason for the report; and an option with the rate of the whole domain.
    first = (flow_set(2, struct.pack("!14H", 256, 6, 8, 4, 12, 4, 150, 4, 85, 8, 86, 8, 136, 1))
             + flow_set(3, struct.pack("!7H", 257, 2, 1, 149, 4, 34, 4)) + flow_set(257, struct.pack("!II", 1, rate)))
    start, sent = int(time.time()) + 1, 0
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        for count, end in enumerate(n.rounds(signal.SIGTERM, signal.SIGKILL, at_least=5), 1):
            ages = range(1, min(count, 3) + 1)
            reports = (bytes([10, 0, 0, count - age, 10, 0, 1, 2]) + struct.pack("!IQQB", start, 1000 * age ** 2, age, 3 if age == 3 else 2) for age in ages)
            sets = first * (count == 1) + flow_set(256, b"".join(reports))
            udp.sendto(struct.pack("!HH3I", 10, 16 + len(sets), int(time.time()), sent + (count > 1), 1) + sets, (address(peer), 4739))
            sent, ended = sent + len(ages), max(count - 2, 0)
            feeds.count(n, REMEMBERED, "SELECT min(sampling), count(*), coalesce(sum(bytes), 0), coalesce(sum(packets), 0) FROM flows",
                        [rate, sent, rate * 9000 * ended, rate * 3 * ended])
            n.rest(3, 4)
            n.rng.choice((n.kill, n.pause))([voter for voter in n.voters() if voter != peer][:2])
            n.impair("stop", [peer])
            n.killed.add(peer)
            n.cluster.send([peer], end)
            n.run.require(judge.AVAILABLE, f"{peer} to end", lambda: not n.cluster.alive(peer))
            n.mend()
