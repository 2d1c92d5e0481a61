"""What the tests of recovery share: a catalog that goes back to an earlier log, and the rows that this gives up."""
import shutil
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import Any

from cluster import Cluster, eventually

PATIENT = ["--grace-seconds", 3600]


def ask(cluster: Cluster, sql: str, **keys: Any) -> Any:
    return eventually(lambda: cluster.ask_with({"sql": sql} | keys), "an answer")


def status(cluster: Cluster) -> Any:
    return eventually(cluster.status, "the status")


def voters_now(cluster: Cluster) -> list[int]:
    return [int(voter[1:]) for voter in status(cluster)["catalog"]["voters"]]


def cells_now(cluster: Cluster) -> list[list[int]]:
    return [[int(peer["id"][1:]) for peer in cell["peers"]] for cell in cluster.request("/v1/map")["cells"]]


def files(cluster: Cluster, peer: int, pattern: str) -> list[Path]:
    return list(Path(cluster.peers[peer]["dir"]).glob(pattern))


def start_patient(start_cluster: Callable[..., Cluster], *flags: Any, peers: int = 18) -> Cluster:
    cluster = start_cluster(peers=peers, flags=[*PATIENT, *flags])
    ask(cluster, "CREATE TABLE t (ts TIMESTAMP, b INT, v INT)")
    eventually(lambda: cluster.status()["catalog"]["robust"], "all voters")
    return cluster


def logged_receipts(cluster: Cluster, peer: int) -> Iterator[tuple[Path, int, int]]:
    """The file, offset and length of each record in the peer's log that has receipts."""
    head, version_of_receipts = 20, 64
    for segment in files(cluster, peer, "log/*"):
        try:
            content, marker = segment.read_bytes(), bytes.fromhex(segment.name.split("-")[1])
        except FileNotFoundError:  # A running peer has deleted it since.
            continue
        start = content.find(marker)
        while 0 <= start < len(content) - head:
            if content[start + head] == version_of_receipts:
                yield segment, start, head + int.from_bytes(content[start + 8:start + 12], "little")
            start = content.find(marker, start + 1)


def keepers_of_receipts(cluster: Cluster) -> list[int]:
    """Those that have synced one for a writer."""
    return [peer for peer in range(len(cluster.peers)) if any(logged_receipts(cluster, peer))]


def lose_receipts(cluster: Cluster, peers: Iterable[int], directories: Iterable[str] = ()) -> None:
    """Their disks lose every receipt, and these directories too."""
    for peer in peers:
        for segment, start, length in list(logged_receipts(cluster, peer)):
            with segment.open("r+b") as file:
                file.seek(start)
                file.write(bytes(length))
        for directory in "receipts", *directories:
            shutil.rmtree(Path(cluster.peers[peer]["dir"], directory), ignore_errors=True)


def forget_revocations(cluster: Cluster, peers: Iterable[int]) -> None:
    """Their disks lose all that tells of revoked tokens, but for `catalog/`."""
    for peer in peers:
        for file in files(cluster, peer, "recovery/*tokens") + files(cluster, peer, "revocations/*"):
            file.unlink()


def await_proofs(cluster: Cluster, peers: Iterable[int], count: int = 1) -> None:
    """A revocation is answered without a peer that has stalled."""
    for peer in peers:
        def has_them(peer: int = peer) -> bool:
            return sum(not file.suffix for file in files(cluster, peer, "revocations/*")) >= count

        eventually(has_them, f"p{peer} to have the proofs of revocations")


def forget(cluster: Cluster, shelf: Path, work: Callable[[], object], mindful: Collection[int] = ()) -> None:
    """Leaves all peers off. Only the logs of the `mindful` have `work`, and the power cut took every note of it that no client waited for."""
    everyone = cluster.healthy()
    catalogs = {peer: Path(cluster.peers[peer]["dir"], "catalog") for peer in everyone if peer not in mindful}
    time.sleep(1)
    with cluster.while_frozen(*everyone):
        for peer, catalog in catalogs.items():
            shutil.copytree(catalog, shelf / str(peer))
    work()
    cluster.kill(*everyone)
    for peer in everyone:
        for note in files(cluster, peer, "recovery/last-heard") + files(cluster, peer, "receipts/*"):
            note.unlink()
    for peer, catalog in catalogs.items():
        shutil.rmtree(catalog)
        shutil.copytree(shelf / str(peer), catalog)


def recover_without_logs(cluster: Cluster, lost: list[int], restarted: list[int]) -> str:
    """The peers `lost` lose their catalogs, and the first of those `restarted` recovers. Returns what the command prints."""
    for peer in lost:
        shutil.rmtree(Path(cluster.peers[peer]["dir"], "catalog"))
    cluster.restart(*restarted, wait=False)
    eventually(lambda: all(map(cluster.listens, restarted)), "the peers to start")
    return str(cluster.command("recover", "--accept-loss", "--peer", cluster.peers[restarted[0]]["http"]))


def start_without_its_log(cluster: Cluster, peer: int, shelf: Path) -> None:
    """A purge ends the search for given-up rows only when no peer is silent. The log stays as it is, for `put_log_back`."""
    Path(cluster.peers[peer]["dir"], "catalog").rename(shelf / "catalog")
    cluster.restart(peer)
    await_search(cluster)


def put_log_back(cluster: Cluster, peer: int, shelf: Path) -> None:
    shutil.rmtree(catalog := Path(cluster.peers[peer]["dir"], "catalog"))
    (shelf / "catalog").rename(catalog)


class LostEnd:
    """Everything that is committed from now on will be given up."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.voters = cluster, voters_now(cluster)
        self.others = [peer for peer in cluster.healthy() if peer not in self.voters]
        # The first view tells the voters that all before it is committed, and they note that before they take the second.
        for number in range(2):
            self.mark(f"mark_{status(cluster)['snapshot']}_{number}")
        with cluster.while_frozen(*self.voters[1:5]):
            self.logs = {file: file.read_bytes() for peer in self.voters[1:5] for file in files(cluster, peer, "catalog/*")}

    def mark(self, name: str) -> None:
        ask(self.cluster, f"CREATE OR REPLACE VIEW {name} AS SELECT 1 AS one")
        logs = [log for peer in self.voters[1:5] for log in files(self.cluster, peer, "catalog/log")]
        eventually(lambda: all(name.encode() in log.read_bytes() for log in logs), "the voters to have it")

    def stop(self, blackout: bool) -> None:
        self.stopped = self.voters[1:] + self.voters[:1] + [peer for peer in self.others if blackout and peer in self.cluster.healthy()]
        self.cluster.kill(*self.stopped)

    def resume(self) -> str:
        """Only four old logs are left of the catalogs of the peers that were stopped."""
        for file, content in self.logs.items():
            file.write_bytes(content)
        printed = recover_without_logs(self.cluster, self.stopped[4:], self.stopped)
        await_search(self.cluster, is_first=True)
        return printed

    def recover(self, blackout: bool = False) -> str:
        self.stop(blackout)
        return self.resume()


def await_search(cluster: Cluster, is_first: bool = False) -> None:
    """Waits until every peer that runs has been searched for given-up rows. An earlier search may have covered the others."""

    def is_done() -> bool:
        now = cluster.status()
        salvage = now["catalog"]["writable"] and now["salvage"]
        listed = {peer for cell in cells_now(cluster) for peer in cell}
        leaving = {int(peer[1:]) for peer in now["peers"]["draining"]}
        silent = len(cluster.dead & listed - leaving)
        return bool(salvage) and not salvage["cells_searching"] and salvage["silent_peers"] in (silent, silent if is_first else 0)

    eventually(is_done, "the search for given-up rows")


def given_up(cluster: Cluster) -> list[tuple[str, int]]:
    """Each table of given-up rows in the trash, with their number."""
    return sorted((entry["table"], entry["rows"]) for entry in status(cluster)["trash"] if entry["cause"] == "given_up")


def uncertain(cluster: Cluster) -> list[Any]:
    """The entries of the trash whose rows may never have been committed."""
    return [entry for entry in status(cluster)["trash"] if entry["cause"] == "uncertain"]


def await_sealed(cluster: Cluster, but: int = 0) -> None:
    eventually(lambda: cluster.status()["stripes"]["unsealed"] <= but, "the stripes to be sealed")


def by_every_route(cluster: Cluster, sql: str) -> Any:
    answers = [ask(cluster, sql, **keys)["rows"] for keys in ({}, {"route": "two_phase"}, {"route": "rebuilt"})]
    assert answers[0] == answers[1] == answers[2], answers
    return answers[0]
