"""A dead voter is replaced, and the catalog keeps a leader, also if that voter was the last one with room on its disk."""
from pathlib import Path

import core_tools
from cluster import eventually

PEERS, RESERVE_MIB = 15, 64


def test_a_dead_leader_is_replaced_among_full_peers(start_cluster):
    cluster = start_cluster(peers=PEERS, flags=["--disk-mib", RESERVE_MIB + 8])
    leader = lambda: int(eventually(lambda: cluster.status()["catalog"]["leader"], "a leader")[1:])
    for peer in cluster.most_dispensable(PEERS - 1):
        cluster.kill(peer)
        # It stands for rows. A peer measures its files only at its start.
        Path(cluster.peers[peer]["dir"], "filler").write_bytes(bytes(10 << 20))
        core_tools.start(cluster, peer)
        eventually(lambda peer=peer: cluster.ask("SELECT 1", peer=peer), "a restarted peer to answer")
    eventually(lambda: len((it := cluster.status())["peers"]["full"]) == PEERS - 1 and it["catalog"]["complete"], "full peers")
    eventually(lambda: f"p{leader()}" not in cluster.status()["peers"]["full"], "the peer with room to lead")

    cluster.kill(dead := leader())
    eventually(lambda: f"p{dead}" not in cluster.status()["catalog"]["voters"], "the dead voter to be replaced", every=0.5)
