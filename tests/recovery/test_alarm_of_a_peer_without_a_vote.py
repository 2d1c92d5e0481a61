"""Every peer shows the alarm for lost commits, in status and in its metrics, also once the peer that raised it is gone (bug 3009)."""
import re

from cluster import eventually
from operator_tools import copy_out, put_back
from recovery.lost_end import ask, files, start_patient


def alarms(cluster):
    metric = lambda peer: re.search(r"\nshardcount_catalog_lost_snapshot (\S+)", cluster.request("/metrics", peer=peer))[1]
    in_status = [cluster.status(peer=peer)["catalog"]["lost_snapshot"] for peer in cluster.healthy()]
    return {bool(it) for it in in_status} | {float(metric(peer)) > 0 for peer in cluster.healthy()}


def test_all_show_it_until_expiry_is_resumed(start_cluster, tmp_path):
    cluster = start_patient(start_cluster, peers=15)
    (witness,) = cluster.most_dispensable(1)
    others = [peer for peer in range(15) if peer != witness]
    with cluster.while_frozen(*range(15)):
        copy_out(cluster, tmp_path / "copies", others)
    for _ in range(5):
        cluster.deliver("t", "b,v\n1,1\n", peer=witness)
    noted = lambda: [note.read_bytes() for note in files(cluster, witness, "recovery/last-heard")]
    before = noted()
    eventually(lambda: cluster.deliver("t", "b,v\n1,1\n", peer=witness) and noted() != before, "it to note a lost entry", every=0.3)
    cluster.kill(*range(15))
    put_back(cluster, tmp_path / "copies", others)
    cluster.restart(*others)
    for _ in range(30):
        cluster.deliver("t", "b,v\n2,1\n")

    cluster.restart(witness)
    eventually(lambda: cluster.status()["expiry_held"] == "recover", "the catalog to be told of the loss")
    cluster.kill(witness)
    eventually(lambda: alarms(cluster) == {True}, "all to show it")
    assert "acknowledged and then lost" in cluster.command("status", ok=False)
    ask(cluster, "RESUME EXPIRY")
    eventually(lambda: alarms(cluster) == {False}, "it to end")
