"""A cluster that a released binary left on its disks, started by whichever binary is under test."""
import contextlib
import ctypes
import json
import re
import shutil
import socket
import subprocess
import tarfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster import Cluster, Refused, eventually, own_address
from listeners.datagrams import DST, FLOW, SRC, Record, Set, message
from versions.upgrading import BINARIES, NEEDS, NEWEST

RELEASES = sorted(archive.parent for archive in Path(__file__).parent.glob("*/cluster.tar.xz"))
# Where clusters are captured. No test listens there, so copies that run side by side cannot find each other.
CAPTURE_NETWORK = "127.255.255"
# The bytes that open each of a peer's files, and name its owner.
STAMP = 24
# It has no trash, volumes, zones, replaced tables or listeners' files, and its rollups round their quotients.
FIRST_RELEASE = Path(__file__).parent / "f03f0682"
SECOND_RELEASE, THIRD_RELEASE = Path(__file__).parent / "5a180357", Path(__file__).parent / "80fad5c5"
FOURTH_RELEASE = Path(__file__).parent / "b1d9199f"
# Their clusters are migrated to the newest version before they serve.
MIGRATED = [FIRST_RELEASE, SECOND_RELEASE]
# The versions at which the others open.
VERSIONS = {THIRD_RELEASE: 3, FOURTH_RELEASE: 4}
# Each release's cluster as it opens, and after the steps of an upgrade if it needs those.
STAGES = [pytest.param((release, steps), id="-".join([release.name, *steps[-1:]]))
          for release in RELEASES for steps in ([], ["activate", "finalize"]) if not steps or release not in MIGRATED]
# As long as version 3 is not final, the binary of 80fad5c5 behaves as version 2.
PREVIOUS_BINARY, needs_previous_binary = BINARIES[3], NEEDS[3]
FLOWS_PORT = 4739


class PeersOnDisk(Cluster):
    """The peers that `init` wrote into `config/`, each a process of its own, with its directory under `data/`."""

    def __init__(self, binary: Path, directory: Path, network: str) -> None:
        super().__init__(binary, directory)
        (directory / "logs").mkdir(exist_ok=True)
        for file in [directory / "cluster.json", *directory.glob("config/*.json")]:
            file.write_text(re.sub(re.escape(CAPTURE_NETWORK) + r"(\.\d+:)", network + r"\1", file.read_text()))
        description = json.loads((self.directory / "cluster.json").read_text())
        self.token, self.peers = description["token"], description["peers"]
        for peer in self.peers:
            peer["dir"], peer["file"] = directory / "data" / peer["id"], directory / f"config/{peer['id']}.json"
            peer["file"].write_text(json.dumps(json.loads(peer["file"].read_text()) | {"dir": str(peer["dir"])}))
        self.dead = set(range(len(self.peers)))

    def log(self, peer: int) -> Path:
        return self.directory / f"logs/p{peer}.log"

    def launch(self, *peers: int, under: tuple[str, ...] = ()) -> None:
        for peer in peers:
            argv = [*under, self.binary, "peer", "--config", self.peers[peer]["file"]]
            with self.log(peer).open("a") as log:
                self.restarted[peer] = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stderr=log)
            self.peers[peer]["pid"] = self.restarted[peer].pid
            self.dead.remove(peer)

    def forget(self, peer: int) -> None:
        """For a peer that has ended by itself."""
        del self.restarted[peer]
        self.dead.add(peer)

    def stop(self) -> None:
        self.kill(*(peer for peer, process in self.restarted.items() if process.poll() is None))

    def empty(self, *peers: int, part: str = "") -> None:
        for peer in peers:
            shutil.rmtree(self.peers[peer]["dir"] / part)

    def fragments(self, peer: int) -> list[Path]:
        return sorted(self.peers[peer]["dir"].glob("fragments/[0-9]*"))

    def await_serving(self) -> None:
        for peer in self.healthy():
            eventually(lambda peer=peer: self.request("/v1/ready", peer=peer) == {} and self.ask("SELECT 1", peer=peer), f"p{peer} to be ready")

        def complete() -> bool:
            status = self.status()
            return status["peers"]["up"] == len(self.healthy()) and status["catalog"]["complete"] and not status["stripes"]["unreadable"]

        eventually(complete, "all peers to be up")

    def answer(self, sql: str, **keys: Any) -> dict[str, Any]:
        """The reply, or the code of an error that says that the rows are gone."""
        try:
            return eventually(lambda: self.request("/v1/sql", json.dumps({"sql": sql} | keys)), sql)
        except Refused as error:
            if error.code not in ("unknown_table", "unknown_snapshot", "range_unavailable"):
                raise
            return {"error": error.code}

    def rollups_for(self, sql: str) -> list[str]:
        """The rollup that each cell reads for a query."""
        return re.findall(r"by rollup (\w+)", str(self.answer(f"EXPLAIN ANALYZE {sql}")))

    def metric(self, peer: int, name: str) -> float:
        return float(re.search(rf"^shardcount_{name}\b.* (\S+)$", self.request("/metrics", peer=peer), re.MULTILINE)[1])

    def trash(self) -> list[list[Any]]:
        return sorted([it["id"], it["cause"], it["rows"]] for it in eventually(self.status, "status")["trash"])

    def zones(self) -> dict[str, int]:
        return {zone["name"]: zone["peers"] for zone in eventually(self.status, "status")["zones"]}

    def host(self, peer: int) -> str:
        return self.peers[peer]["http"].split(":")[0]

    def export(self, peer: int, *sets: Set, sequence: int, sent: int) -> None:
        """Sends IPFIX to a peer's listener. An exporter is known by its address and port, so all copies of the cluster share those."""
        with socket.socket(type=socket.SOCK_DGRAM) as exporter:
            exporter.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            exporter.bind((f"{CAPTURE_NETWORK}.250", FLOWS_PORT))
            exporter.sendto(message(10, 1, *sets, sequence=sequence, sent=sent), (self.host(peer), FLOWS_PORT))


@contextlib.contextmanager
def tended(cluster: PeersOnDisk) -> Iterator[PeersOnDisk]:
    """No peer may panic, the logs are shown after a failure, and the files are removed in any case."""
    try:
        yield cluster
    finally:
        cluster.stop()
        logs = {log.stem: log.read_text() for log in sorted(cluster.directory.glob("logs/*.log"))}
        print(*(f"{name}: {line}" for name, text in logs.items() for line in text.splitlines()[-8:]), sep="\n")
        shutil.rmtree(cluster.directory)
    assert not [name for name, text in logs.items() if " panicked at " in text]


class Golden(PeersOnDisk):
    """A copy of a release's cluster, with no peer started yet. `facts` is what the capture noted of it."""

    def __init__(self, binary: Path, directory: Path, release: Path) -> None:
        with tarfile.open(release / "cluster.tar.xz") as archive:
            archive.extractall(directory, filter="data")
        super().__init__(binary, directory, own_address().rsplit(".", 1)[0])
        self.facts = json.loads((release / "facts.json").read_text())
        self.members = self.facts["running"]
        self.release = release
        for peer in self.members:
            # A listener's files are named after its table and its address, which has changed.
            stem = xxh3(f"flows {self.host(peer)}:{FLOWS_PORT}".encode())
            for file in list(self.peers[peer]["dir"].glob("listeners/*")):
                file.rename(file.with_stem(f"{stem:016x}"))

    def serve(self, *steps: str) -> None:
        """Starts the peers that were running, and takes these steps of an upgrade."""
        for peer in self.peers:
            peer["argv"] = [self.binary, "peer", "--config", peer["file"]]
        self.launch(*self.members)
        self.await_serving()
        self.take(*steps)

    def take(self, *steps: str) -> None:
        for step in steps:
            eventually(lambda step=step: self.request(f"/v1/upgrade/{step}", json.dumps({"version": NEWEST})), step)

    def gate(self) -> tuple[int, int]:
        """The active version, and the final one."""
        versions = eventually(lambda: self.request("/v1/upgrade"), "the versions")
        return versions["active"], versions["floor"]

    def switch_to(self, binary: Path | str) -> None:
        """With one stop of all peers."""
        self.stop()
        self.binary = binary
        self.serve()

    def check_answers(self, **keys: Any) -> None:
        """Asks all that was asked before the kill, each at its snapshot."""
        for asked in self.facts["answers"]:
            reply = self.answer(asked["sql"], snapshot=asked["snapshot"], **keys)
            assert reply.get("error") == asked.get("error"), (asked["sql"], asked["snapshot"], reply)
            assert reply.get("rows") == alike(asked.get("rows")), (asked["sql"], asked["snapshot"])

    def check_last_appends(self) -> None:
        """The producer that was at work sends its unacknowledged append again. Then each of its appends is there once."""
        last = self.facts["acknowledged"] + 1
        eventually(lambda: self.append("in_flight", f"sequence\n{last}\n", producer="last", sequence=last), "a reply")
        assert self.answer("SELECT count(*), count(DISTINCT sequence), max(sequence) FROM in_flight")["rows"] == [[last] * 3]

    def exact_rollups(self) -> list[dict[str, str]]:
        """The sheets of the others hold rounded quotients, which need not serve a version that divides exactly."""
        return [rollup for rollup in self.facts["rollups"] if self.release != FIRST_RELEASE or not rollup["name"].startswith("quotients")]


def running_total(start: int, total: int) -> Record:
    """A report of one flow, which began at this second and has had so many bytes since."""
    return {SRC: FLOW[SRC], DST: FLOW[DST], (150, 4): start, (85, 8): total}


def xxh3(content: bytes) -> int:
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype = ctypes.c_uint64
    return function(content, ctypes.c_size_t(len(content)))


def without_counts_of_expired(trash: list[list[Any]]) -> list[list[Any]]:
    """Versions up to 4 list too few expired rows."""
    return [entry[:2] if entry[1] == "expired" else entry for entry in trash]


def version_of(catalog_file: Path) -> int:
    return catalog_file.read_bytes()[STAMP + 12]


def alike(rows: Any) -> Any:
    """Doubles may differ in their last digits, and nothing else may."""
    return rows and [[pytest.approx(value, rel=1e-12) if isinstance(value, float) else value for value in row] for row in rows]
