"""`drain` does not call a peer spare that has the only copy of a fragment of another cell."""
import shutil
import time
from pathlib import Path

from cluster import eventually
from installation import within
from test_lost_log import copy_logs, voters_of
from test_peer_that_changes_cell import cell_of, order

PEERS = 32


def test_a_drain_waits_for_the_fragments_of_another_cell(start_cluster):
    cluster = start_cluster(peers=PEERS, flags=["--cell-size", PEERS // 2, "--grace-seconds", 900, "--mirrors", 0])  # mirrors could mend the loss
    directory = lambda peer: Path(cluster.peers[peer]["dir"])
    holders = lambda: {peer for peer in cluster.healthy() if any(directory(peer).glob("fragments/[0-9]*"))}
    eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
    cells, voters = [cell_of(cluster, peer) for peer in range(PEERS)], voters_of(cluster)
    far = [peer for peer in range(PEERS) if cells[peer] == cells[0]]
    mover = max(set(range(PEERS)) - set(far) - set(voters))

    def retire(peer):
        cluster.command("remove", f"p{peer}", "--peer", cluster.peers[0]["http"])
        cluster.kill(peer)
        shutil.rmtree(directory(peer))

    # The far cell has 14 peers and one stripe, so the next to join goes there.
    for peer in sorted(set(far) - set(voters))[-2:]:
        retire(peer)
        far.remove(peer)
    cluster.ask("CREATE TABLE t (k VARCHAR, g BIGINT, v BIGINT)")
    cluster.deliver("t", "k,g,v\n" + "a,1,1\n" * 100, peer=0)
    cluster.ask("ALTER TABLE t ADD COLUMN z INT")  # It closes the stripe.
    eventually(lambda: holders() == set(far), "14 sealed fragments")
    time.sleep(1)  # for every voter to note the last commit
    logs = copy_logs(cluster, voters[:4])

    # The mover comes back on a new disk, and takes the place of one of the stripe's members.
    retire(mover)
    cluster.restart(mover)
    assert cell_of(cluster, mover) == cells[0]
    retire(old := max(set(far) - set(voters)))
    assert mover in holders() and set(voters_of(cluster)) == set(voters)

    # Four members lose their disks, and the catalog goes back to before all that.
    lost = [peer for peer in far if peer not in [0, old, *voters[:4]]][:4]
    cluster.kill(*(stopped := sorted({*voters, *lost})))
    for peer in stopped:
        shutil.rmtree(directory(peer) if peer in lost else directory(peer) / "catalog")
    for file, content in logs.items():
        file.parent.mkdir(exist_ok=True)
        file.write_bytes(content)
    cluster.restart(*stopped, wait=False)
    eventually(lambda: cluster.request("/v1/catalog/recover", "{}", peer=voters[0]), "the recovery")
    eventually(lambda: cluster.status(peer=0)["catalog"]["complete"], "a catalog")
    assert len(holders()) == 10 and mover in holders()

    ended = lambda: not any(order(cluster, "drain", mover).values())
    assert not within(40, ended), "the drain has ended"
    with cluster.while_frozen(mover):
        assert not within(15, ended), "a pause has ended the drain"

    # The slot of the member that is gone goes to a new peer.
    spare = min(cluster.dead - {old, mover})
    cluster.restart(spare)
    order(cluster, "drain", old)
    assert within(60, lambda: cluster.rows("SELECT count(*) FROM t") == [[100]]), f"{len(holders())} fragments are left"
    eventually(ended, "the drain to end")
