"""A scenario in which listeners cannot commit, and every peer loses power."""
import contextlib
import itertools
import re
import shutil
import socket
import threading
import time
from datetime import datetime

import feeds
import judge
from nemesis import Nemesis
from outages import cut_power, give_disks
from peers import address
from restoring import answer, scenario

from audit.cluster import poll, request
from audit.history import field

SPOOL = "244 a listener's records outlast an outage"
PORT, ON_DISK_SECONDS, BURST = 5514, 2, 20


def listener_metric(n: Nemesis, peer: str, name: str) -> int | None:
    page = request(n.cluster.peers[peer]["http"], n.cluster.token, "/metrics").get("body")
    found = re.findall(rf"^shardcount_listener_{name}(?:\{{.*\}})? (\d+)", str(page), re.MULTILINE)
    return sum(map(int, found)) if found else None


class Switch:
    """Sends numbered messages over one connection, 400 a second, until the listener's peer ends. It is that process's only sender."""

    def __init__(self, n: Nemesis, peer: str, name: str) -> None:
        self.n, self.peer, self.name = n, peer, name
        self.sent, self.owed, self.began, self.ended = 0, 0, time.time(), 0.0
        n.run.require(SPOOL, f"{peer} to listen", lambda: listener_metric(n, peer, "received_total") is not None)
        self.earlier = listener_metric(n, peer, "received_total") or 0  # What its last run left counts too.
        self.thread = threading.Thread(target=self.send, args=[socket.create_connection((address(peer), PORT), 60)], daemon=True)
        self.thread.start()

    def send(self, link: socket.socket) -> None:
        with link, contextlib.suppress(OSError):
            while True:
                self.sent += BURST
                link.sendall("".join(f"<13>1 - {self.name} app - - - {number:08}\n" for number in range(self.sent - BURST, self.sent)).encode())
                time.sleep(0.05)

    def note_received(self) -> None:
        self.owed = self.n.run.require(judge.UNTESTED, f"{self.peer} to receive",
                                       lambda: max(0, (listener_metric(self.n, self.peer, "received_total") or 0) - self.earlier))

    def end(self) -> None:
        self.ended = time.time()
        self.thread.join()
        self.n.log("switch", name=self.name, peer=self.peer, sent=self.sent, owed=self.owed)

    def check(self) -> None:
        """Each message that is owed is there, none is there twice or was never sent, and all have the time at which they came."""
        def stored() -> list[object]:
            (owed, repeats, unsent, first, last), = answer(self.n, SPOOL, sql)["rows"]
            times = [datetime.fromisoformat(it).timestamp() for it in (first, last) if it]
            return [owed, repeats, unsent, [it for it in times if not self.began - 1 <= it <= self.ended + 1]]

        sql = (f"SELECT count(*) FILTER (WHERE message < '{self.owed:08}'), count(*) - count(DISTINCT message), "
               f"count(*) FILTER (WHERE message >= '{self.sent:08}'), min(ts), max(ts) FROM syslog WHERE host = '{self.name}'")
        poll(lambda: stored()[0] == self.owed, 10, every=0.5)
        self.n.expect(SPOOL, f"owed, repeated and unsent messages of {self.name}, and wrong times", stored(), [self.owed, 0, 0, []])


class Fleet:
    def __init__(self, n: Nemesis, peers: list[str]) -> None:
        self.n, self.peers, self.names = n, peers, (f"switch{count}" for count in itertools.count())
        self.sending: list[Switch] = []
        self.done: list[Switch] = []

    def connect(self) -> None:
        self.sending = [Switch(self.n, peer, next(self.names)) for peer in self.peers]

    def black_out(self) -> None:
        """The switches go on sending. What the listeners had received two seconds before is owed."""
        for switch in self.sending:
            switch.note_received()
        time.sleep(ON_DISK_SECONDS)
        cut_power(self.n, self.n.everyone())
        for switch in self.sending:
            switch.end()
        self.done, self.sending = self.done + self.sending, []

    def check(self) -> None:
        self.n.each(self.peers, SPOOL, "to empty its spool", lambda peer: listener_metric(self.n, peer, "spool_files") == 0)
        for switch in self.done:
            switch.check()


@scenario(20, prepare=give_disks)
def spools(n: Nemesis) -> None:
    """Three listeners are cut off, and all peers lose power: again while those run alone, as they catch up, and in calm. Then one gets an older disk."""
    feeds.create_tables(n)
    fleet = Fleet(n, peers := n.voters()[:1] + n.some(2, but=n.voters()))
    n.kill(peers)
    for peer in peers:
        n.cluster.configure(peer, listeners=[{"protocol": "syslog_tcp", "listen": f"{address(peer)}:{PORT}", "allow": ["127.0.0.0/8"]}])
    n.mend(repaired=True)
    for cut in n.rounds(n.isolate, n.cut_somehow, at_least=2):
        fleet.connect()
        n.rest(2, 4)
        cut(peers)
        n.rest(4, 7)
        fleet.black_out()
        n.cluster.save_disk(copied := n.rng.choice(peers))
        n.heal_network()

        n.start(peers)
        fleet.connect()
        n.rest(2, 4)
        n.expect(judge.UNTESTED, "the listeners that run alone and have no spool", [it for it in peers if not listener_metric(n, it, "spool_files")], [])
        fleet.black_out()

        n.wipe(lost := n.rng.sample(n.everyone(peers), 4))
        n.drag(n.everyone(), sync_ms=100)
        n.start(n.everyone(lost))
        n.run.require(SPOOL, "a listener to begin catching up", lambda: any(listener_metric(n, it, "stored_total") for it in peers))
        n.rest(0, 0.5)
        cut_power(n, n.everyone())
        n.mend(repaired=True)

        fleet.connect()
        n.rest(0.5, 2)
        fleet.black_out()
        n.mend(repaired=True)
        fleet.check()

        n.wipe([copied])
        shutil.copytree(n.cluster.home / f"{copied}.old", n.cluster.directory(copied), dirs_exist_ok=True)
        n.kill(peers)
        n.mend(repaired=True)
        fleet.check()
        n.status(lambda status: not field(status, "listeners", "behind") and not field(status, "listeners", "unheard"), SPOOL, "no listener to be behind")
    n.log("note", sent=sum(switch.sent for switch in fleet.done), owed=sum(switch.owed for switch in fleet.done))
