"""Peers that start while the catalog cannot commit leave the voters and the members alone, whatever their clients retry (bug 3041)."""
import re
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from core_tools import attempt

PEERS, FEEDERS = 28, 6
ROWS = "ts,a,b\n2027-01-04 09:00:00,1,1\n"


def has_sent_pieces(cluster, peer):
    metrics = eventually(lambda: cluster.request("/metrics", peer=peer), "the metrics")
    return bool(re.search(r'calls_total\{request="peer\.put_pieces', metrics))


def test_only_feeders_send_pieces_before_the_catalog_has_taken_their_join(start_cluster):
    cluster = start_cluster(peers=PEERS, flags=["--cell-size", PEERS // 2, "--grace-seconds", 900, "--vote-turn-seconds", 0])
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, a INT, b INT)")
    cluster.deliver("t", ROWS)
    catalog = eventually(lambda: (it := cluster.status()["catalog"])["complete"] and it, "all voters")
    voters = [int(voter[1:]) for voter in catalog["voters"]]
    others = [peer for peer in range(PEERS) if peer not in voters]

    with cluster.while_frozen(*voters[:5]):
        cluster.kill(*others)
        cluster.restart(*others, wait=False)

        def append(peer):
            eventually(lambda: cluster.request("/v1/ready", peer=peer) == {}, "a view")
            attempt(cluster.append, "t", ROWS, producer=f"switch-{peer}", sequence=1, peer=peer)

        with ThreadPoolExecutor(len(others)) as pool:
            list(pool.map(append, others))
        senders = [peer for peer in others if has_sent_pieces(cluster, peer)]

    for peer in others:
        eventually(lambda peer=peer: cluster.append("t", ROWS, producer=f"switch-{peer}", sequence=1, peer=peer), "an acknowledgement")
    assert eventually(lambda: cluster.rows("SELECT count(*) FROM t"), "an answer") == [[1 + len(others)]]
    assert len(senders) <= FEEDERS
