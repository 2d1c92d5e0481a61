"""For tests that begin with a running cluster of version 3 or 4, whose binaries `SHARDCOUNT_VERSION_3` and `_4` name."""
import os
from collections.abc import Iterable
from pathlib import Path

import pytest

from cluster import Cluster, eventually

NEWEST = 5
COMMITS = {3: "80fad5c5", 4: "b1d9199f"}
BINARIES = {version: os.environ.get(f"SHARDCOUNT_VERSION_{version}") for version in COMMITS}
NEEDS = {version: pytest.mark.skipif(not BINARIES[version], reason=f"SHARDCOUNT_VERSION_{version} must name the binary of {commit}")
         for version, commit in COMMITS.items()}
from_each_old_binary = pytest.mark.parametrize("old_binary", [pytest.param(BINARIES[it], marks=NEEDS[it], id=COMMITS[it]) for it in COMMITS])
# For what only version 3 lacks.
OLD_BINARY, needs_old_binary = BINARIES[3], NEEDS[3]


def upgrade(cluster: Cluster, binary: Path, peers: Iterable[int]) -> None:
    """Restarts these peers with that binary, one by one."""
    for peer in peers:
        cluster.kill(peer)
        cluster.peers[peer]["argv"][0] = str(binary)
        cluster.restart(peer)
        eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
