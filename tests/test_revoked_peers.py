"""A revoked peer stays out, and `revoke` does what it says."""
from cluster import eventually, refused
from known_issues import open_bug
from test_lesser_and_revoked import greets
from test_lost_log import copy_logs, go_back_to, voters_of


def test_an_id_that_nobody_has_is_revoked_only_on_purpose(start_cluster):
    cluster = start_cluster()
    assert "there is no peer p99" in cluster.command("revoke", "p99", ok=False)
    cluster.command("revoke", "p99", "--unlisted")
    cluster.command("revoke", "p99")

    cluster.kill(13)
    cluster.command("revoke", "p13")
    assert "revoked" in refused(cluster.request, "/v1/peers/p13/undrain", "").message


def test_a_revocation_outlasts_a_recovery_that_gives_it_up(start_cluster, tmp_path):
    cluster = start_cluster(peers=16)
    voters = voters_of(cluster)
    stolen, absent, witness, *_ = [peer for peer in range(16) if peer not in voters]
    logs = copy_logs(cluster, voters[:4])
    cluster.kill(stolen, absent)
    cluster.command("revoke", f"p{stolen}")
    eventually(lambda: not greets(cluster, witness, stolen, tmp_path), "the revocation")
    go_back_to(cluster, voters, logs)
    cluster.restart(absent)
    eventually(lambda: not greets(cluster, absent, stolen, tmp_path), "a peer that had missed the revocation to hear of it")


@open_bug(53)
def test_a_peer_that_was_down_during_a_revocation_refuses_before_it_has_caught_up(start_cluster, tmp_path):
    cluster = start_cluster(peers=15)
    stolen, absent, *_ = [peer for peer in range(15) if peer not in voters_of(cluster)]
    cluster.kill(stolen, absent)
    cluster.command("revoke", f"p{stolen}")
    with cluster.while_frozen(*cluster.healthy()):
        cluster.restart(absent, wait=False)
        eventually(lambda: refused(cluster.request, "/v1/ready", peer=absent), "the peer to start")
        assert not greets(cluster, absent, stolen, tmp_path)
