"""A peer that hangs on its disk while it starts is marked down, and its fragments are rebuilt elsewhere."""
import os
from pathlib import Path

import pytest

from installation import within
from recovery.lost_end import ask, await_sealed, files, status


@pytest.mark.parametrize("how", ["hangs", "control"])
def test_its_stripes_are_repaired(start_cluster, how):
    cluster = start_cluster(peers=16, flags=["--grace-seconds", 5, "--stripe-rows", 10])
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n" + "1,2\n" * 10)
    await_sealed(cluster)
    holders = lambda: [peer for peer in range(16) if files(cluster, peer, "fragments/[0-9]*")]
    assert within(10, lambda: len(holders()) == 14)
    voters = [int(voter[1:]) for voter in status(cluster)["catalog"]["voters"]]
    [sick] = cluster.most_dispensable(1, [peer for peer in holders() if peer in voters and peer > 2])
    cluster.kill(sick)
    if how == "hangs":
        (file := Path(cluster.peers[sick]["dir"], "recovery/note")).unlink(missing_ok=True)
        os.mkfifo(file)  # A read that never returns.
        cluster.restart(sick, wait=False)
        cluster.frozen.add(sick)  # No request goes to it.
    is_repaired = within(45, lambda: len(set(holders()) - {sick}) == 14)
    now = status(cluster)
    print("\nSTATUS", sick, now["peers"], now["stripes"], now["catalog"])
    assert is_repaired
