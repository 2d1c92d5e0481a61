"""Going back to copies as docs/recovery.md says, with `shardcount restore`."""
import json
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from cluster import PATIENCE, Cluster, eventually

MARGIN = 1_000_000


def file_of(cluster: Cluster, peer: int) -> Path:
    return cluster.directory / f"config/p{peer}.json"


def run_restore(cluster: Cluster, file: Path, after: int) -> subprocess.CompletedProcess[str]:
    argv = [cluster.binary, "restore", "--config", str(file), "--after", str(after)]
    return subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE, check=False)


def declare(cluster: Cluster, peers: Iterable[int], after: int) -> None:
    for peer in peers:
        done = run_restore(cluster, file_of(cluster, peer), after)
        assert done.returncode == 0, done.stderr


def above_all(cluster: Cluster) -> int:
    """A number for `--after`, while the cluster still answers."""
    return int(eventually(lambda: cluster.ask("SELECT 1"), "a snapshot")["snapshot"]) + MARGIN


def incarnation_file(cluster: Cluster, peer: int) -> Path:
    return Path(cluster.peers[peer]["dir"], "restore/incarnation")


def trial_of(cluster: Cluster, backup: Path, home: Path, address: str) -> Cluster:
    """Copies of all peers under `home`, which know each other at `address`. None has started."""
    trial, port = Cluster(cluster.binary, home), lambda peer, nth: f"{address}:{8000 + 3 * peer + nth}"
    (home / "config").mkdir(parents=True)
    for peer in range(len(cluster.peers)):
        directory, file = shutil.copytree(backup / f"p{peer}", home / f"p{peer}"), json.loads(file_of(cluster, peer).read_text())
        file |= {"http": port(peer, 0), "postgres": port(peer, 1), "dir": str(directory)}
        file["peer"] |= {"listen": port(peer, 2), "seeds": [[seed, port(seed, 2)] for seed, _ in file["peer"]["seeds"]]}
        file_of(trial, peer).write_text(json.dumps(file))
        trial.peers.append({"http": file["http"], "dir": file["dir"], "argv": [cluster.binary, "peer", "--config", file_of(trial, peer)]})
    trial.token, trial.dead = cluster.token, set(range(len(cluster.peers)))
    return trial
