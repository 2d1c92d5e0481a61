"""A peer that was replaced and comes back is given a slot again, and that move costs no slack."""
from pathlib import Path

import pytest

from cluster import eventually
from test_repair import Table, await_settled


def stripes_at(cluster, peer):
    return {file.name for file in Path(cluster.peers[peer]["dir"]).glob("fragments/*") if file.name.isdigit()}


@pytest.mark.parametrize("lost", ["giver", "taker"])
def test_a_returned_peer_takes_its_slot_back_and_either_end_may_be_lost(start_cluster, lost):
    cluster = start_cluster(peers=28, flags=["--grace-seconds", 3, "--stripe-rows", 150])
    table, taker = Table(cluster).fill(40), 27
    eventually(lambda: table.fill(5) and len(stripes_at(cluster, taker)) >= 20, "both homes to fill")
    await_settled(cluster, "sealing", lambda status: not status["stripes"]["unsealed"])
    stripes = stripes_at(cluster, taker)
    outsiders = [peer for peer in range(28) if not stripes & stripes_at(cluster, peer)]
    fellows = [peer for peer in range(taker) if peer not in outsiders]

    cluster.kill(taker)
    [giver] = eventually(lambda: [peer for peer in outsiders if stripes <= stripes_at(cluster, peer)], "a substitute")
    await_settled(cluster, "repair")
    cluster.restart(taker, empty=True)
    eventually(lambda: stripes_at(cluster, taker), "relief to begin")
    cluster.kill(giver if lost == "giver" else taker, *fellows[:3])
    table.check()
    cluster.restart(*cluster.dead, empty=True)
    cluster.await_whole()
    cluster.kill(*fellows[3:7])
    table.check()
