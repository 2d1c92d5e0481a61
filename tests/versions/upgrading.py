"""For tests that begin with a running cluster of version 3, whose binary `SHARDCOUNT_VERSION_3` names."""
import os
from collections.abc import Iterable
from pathlib import Path

import pytest

from cluster import Cluster, eventually

OLD_BINARY = os.environ.get("SHARDCOUNT_VERSION_3")
needs_old_binary = pytest.mark.skipif(not OLD_BINARY, reason="SHARDCOUNT_VERSION_3 must name the binary of 80fad5c5")


def upgrade(cluster: Cluster, binary: Path, peers: Iterable[int]) -> None:
    """Restarts these peers with that binary, one by one."""
    for peer in peers:
        cluster.kill(peer)
        cluster.peers[peer]["argv"][0] = str(binary)
        cluster.restart(peer)
        eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
