"""`recover` takes a revoked administrator's token only where the catalog itself would, for want of another (bug 3061)."""
import json
import shutil
from pathlib import Path

from cluster import eventually, refused
from operator_tools import copy_out, put_back
from recovery.lost_end import PATIENT, LostEnd, await_proofs, files
from recovery.restoring import above_all, declare

ALL = range(14)


def hand_over(cluster):
    """Returns the founding token, which is then revoked."""
    root = cluster.token
    cluster.token = cluster.request("/v1/tokens", json.dumps({"name": "heir", "role": "admin"}))["token"]
    cluster.request("/v1/tokens/revoke", json.dumps({"name": "root"}))
    await_proofs(cluster, ALL)
    return root


def test_the_founding_token_that_a_restore_brought_back_can_recover(start_cluster, tmp_path):
    cluster = start_cluster(flags=PATIENT)
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*ALL)
    root, after = hand_over(cluster), above_all(cluster)
    cluster.kill(*ALL)
    for peer in ALL:
        shutil.copytree(Path(cluster.peers[peer]["dir"], "revocations"), tmp_path / f"backup/p{peer}/revocations")
    put_back(cluster, tmp_path / "backup", ALL)
    declare(cluster, ALL, after)
    cluster.token = root
    cluster.restart(*ALL)
    eventually(lambda: cluster.status()["catalog"]["robust"], "all voters")

    LostEnd(cluster).recover(blackout=True)

    assert eventually(lambda: cluster.rows("SELECT 1"), "an answer") == [[1]]


def test_one_that_was_revoked_in_the_lost_end_cannot_though_only_another_peer_knows_the_heir(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    end = LostEnd(cluster)
    root = hand_over(cluster)
    eventually(lambda: cluster.ask("SELECT 1", peer=end.others[0]), "the latest view")
    end.stop(blackout=False)
    for voter in end.voters:
        for file in files(cluster, voter, "recovery/*tokens"):
            file.unlink()
    cluster.command = lambda *_: eventually(lambda: cluster.request("/v1/catalog/recover", "", peer=end.stopped[0], token=root), "a reply")

    assert "every administrator's token known here has been revoked" in refused(end.resume).message
