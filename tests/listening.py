"""A listener on one peer of a cluster, and ways to send to it."""
import contextlib
import itertools
import re
import signal
import socket
import subprocess
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from cluster import PATIENCE, Cluster, eventually, own_address

PORT, PEER = 5514, 13
STRANGER = "127.255.255.254"
UNSAMPLED = {"127.0.0.0/8": 1}
NUMBERS = itertools.count()
Rows = list[list[Any]]


class Listener:
    """The only one of its peer, with a ready-made table under a new name. Exporters of NetFlow have a `default_sampling` of 1, unless one is given."""

    def __init__(self, cluster: Cluster, protocol: str, allow: Sequence[str] = ("127.0.0.1",), create: bool = True, **settings: object) -> None:
        self.cluster, self.protocol, self.host = cluster, protocol, own_address()
        self.address, self.kind = f"{self.host}:{PORT}", "syslog" if protocol.startswith("syslog") else "flows"
        self.table = f"{self.kind}{next(NUMBERS)}"
        if protocol == "netflow":
            settings.setdefault("default_sampling", UNSAMPLED)
        if create:
            self.create()
        cluster.reconfigure(PEER, listeners=[{"protocol": protocol, "listen": self.address, "allow": allow, "table": self.table, **settings}])

    def create(self) -> None:
        schema = subprocess.check_output([self.cluster.binary, "schema", self.kind], text=True)
        self.cluster.command("sql", input=schema.replace(self.kind, self.table))

    def send(self, *datagrams: bytes, source: str = "127.0.0.1") -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.bind((source, 0))
            for datagram in datagrams:
                sender.sendto(datagram, (self.host, PORT))

    def counts(self) -> dict[str, int]:
        """Those above 0: received, stored, and the drops by their reasons."""
        metrics = self.cluster.request("/metrics", peer=PEER)
        found = re.findall(r'^shardcount_listener_(\w+)_total\{.*?(?:reason="(\w+)")?\} (\d+)', metrics, re.MULTILINE)
        return {reason or name: int(count) for name, reason, count in found if int(count)}

    def await_stored(self, count: int, **drops: int) -> None:
        expected = {"received": count, "stored": count} | drops
        eventually(lambda: self.counts().get("stored", 0) >= count, f"{count} records to be stored")
        assert self.counts() == expected

    def rows(self, sql: str) -> Rows:
        rows: Rows = self.cluster.rows(re.sub(r"FROM t\b", f"FROM {self.table}", sql))
        return rows

    def settled(self) -> dict[str, int]:
        """The counts, once all that was sent is stored or dropped. A stranger's datagram shows when the earlier ones have been read."""
        if self.protocol != "syslog_tcp":
            strangers = self.counts().get("not_allowed", 0)
            self.send(b"", source=STRANGER)
            eventually(lambda: self.counts().get("not_allowed", 0) > strangers, "the listener to read all datagrams")

        def is_done(counts: dict[str, int]) -> bool:
            return counts.get("received", 0) == sum(counts.get(fate, 0) for fate in ("stored", "refused", "queue_full"))

        eventually(lambda: is_done(self.counts()), "every record to be stored or dropped")
        return {name: count for name, count in self.counts().items() if name != "not_allowed"}

    def answer(self, sql: str) -> Rows:
        """The counters are shown if the test fails."""
        print("the listener counted", self.settled())
        return self.rows(sql)

    @contextlib.contextmanager
    def senders(self, addresses: Sequence[str]) -> Iterator[list[Callable[[bytes], int]]]:
        """For each loopback address, a function that sends from one port of it."""
        with contextlib.ExitStack() as stack:
            sockets = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in addresses]
            for it, address in zip(sockets, addresses, strict=True):
                it.bind((address, 0))
                it.connect((self.host, PORT))
            yield [it.send for it in sockets]


def heard(cluster: Cluster, protocol: str, sql: str, *datagrams: bytes) -> Rows:
    """The answer once a new listener has had these."""
    listener = Listener(cluster, protocol)
    listener.send(*datagrams)
    return listener.answer(sql)


def documented(words: str) -> str:
    """The block of SQL in the listeners' manual that has these words, with `t` for the table that it reads."""
    manual = (Path(__file__).parent.parent / "docs/listeners.md").read_text()
    [block] = [it for it in re.findall(r"```sql\n(.*?)```", manual, re.DOTALL) if words in it]
    return str(block).replace("FROM flows", "FROM t")


def dropped(counts: dict[str, int]) -> int:
    return sum(count for name, count in counts.items() if name not in ("received", "stored", "deferred", "spooled"))


def spool_files(cluster: Cluster) -> list[Path]:
    return sorted(Path(cluster.peers[PEER]["dir"]).glob("spool/*"))


def shown_spool_files(cluster: Cluster) -> int:
    return sum(map(int, re.findall(r"^shardcount_listener_spool_files (\d+)", cluster.request("/metrics", peer=PEER), re.MULTILINE)))


def await_empty_spool(cluster: Cluster) -> None:
    eventually(lambda: not spool_files(cluster) and not shown_spool_files(cluster), "the spool to be empty")


def terminate(cluster: Cluster) -> int:
    """Sends SIGTERM to the listener's peer, and returns its exit status."""
    cluster.signal(PEER, signal.SIGTERM)
    cluster.thaw(PEER)
    status: int = cluster.restarted[PEER].wait(PATIENCE)
    del cluster.restarted[PEER]
    cluster.dead.add(PEER)
    return status
