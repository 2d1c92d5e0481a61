"""Runs a copy of a stopped `dev` cluster, with any binary that can open it.

Copies have the same keys and ports, and would take each other's peers for their own. So each runs in a network
namespace of its own.
"""
import contextlib
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from cluster import Cluster, eventually

MARK = "SHARDCOUNT_OWN_NETWORK"


def isolate() -> None:
    """Starts this program again, in a network that has only a loopback."""
    if MARK not in os.environ:
        unshare = ["unshare", "--net", *["--map-root-user"] * (os.geteuid() != 0)]
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], os.environ | {MARK: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextlib.contextmanager
def running(original: Path, binary: Path, keep: Path | None, flags: list[str]) -> Iterator[Path]:
    """The cluster.json of the copy, once it has the binary's newest version and no rollup or mirror is pending."""
    with tempfile.TemporaryDirectory() as scratch:
        copy = (keep or Path(scratch) / "cluster").resolve()
        if not copy.exists():
            copy.parent.mkdir(parents=True, exist_ok=True)
            subprocess.run(["cp", "--archive", original, copy], check=True)
        peers = sum(path.name[1:].isdigit() for path in copy.glob("p*"))
        with Cluster(binary.resolve(), copy, peers, flags) as cluster:
            cluster.await_whole()
            for step in ("activate", "finalize"):
                versions = cluster.request("/v1/upgrade")
                if any(each["version"] > versions["floor"] for each in versions["binaries"]):
                    subprocess.run([binary.resolve(), "upgrade", "--cluster", copy, step], stdout=sys.stderr, check=True)
            for work in ("rollups", "mirrors"):
                eventually(lambda work=work: not cluster.status().get(work, {}).get("pending"), f"the {work}", every=0.5)
            yield copy / "cluster.json"
