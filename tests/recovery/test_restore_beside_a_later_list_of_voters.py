"""A directory that had `restore` and no copy counts among the four missing copies, so the restored cluster starts by itself."""
from cluster import eventually
from operator_tools import copy_out, put_back
from recovery.lost_end import start_patient, voters_now
from recovery.restoring import above_all, declare

ALL = range(30)


def test_its_peer_had_no_vote_and_knew_the_voters_of_a_recover(start_cluster, tmp_path):
    cluster = start_patient(start_cluster, peers=len(ALL))
    voters = voters_now(cluster)
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*set(ALL) - set(voters[4:]), wait=False)
    eventually(lambda: all(map(cluster.listens, cluster.healthy())), "the peers to start")
    cluster.command("recover", "--accept-loss", "--peer", cluster.peers[voters[0]]["http"])
    cluster.deliver("t", "b,v\n1,7\n")
    odd, after = next(peer for peer in cluster.healthy() if peer not in voters + voters_now(cluster)), above_all(cluster)
    cluster.kill(*cluster.healthy())
    put_back(cluster, tmp_path / "backup", set(ALL) - {odd})
    declare(cluster, ALL, after)
    cluster.restart(*ALL, wait=False)
    assert eventually(lambda: cluster.rows("SELECT count(*) FROM t", timeout_ms=2000), "an answer") == [[0]]
