"""A revocation outlasts its log for as long as one peer has its proof, and no peer can make one up (bug 3061)."""
import json
import shutil
import struct
from pathlib import Path

from cluster import eventually, refused
from installation import within
from operator_tools import copy_out, put_back
from recovery.lost_end import PATIENT, LostEnd, ask, await_proofs, await_search, files, forget_revocations, status
from recovery.restoring import above_all, declare

ALL, OWNER_BYTES = range(14), 24


def grant(cluster, name, role="read"):
    return cluster.request("/v1/tokens", json.dumps({"name": name, "role": role}))["token"]


def revoke(cluster, name):
    cluster.request("/v1/tokens/revoke", json.dumps({"name": name}))


def names(cluster):
    return [it["name"] for it in eventually(lambda: cluster.request("/v1/tokens"), "the tokens")["tokens"]]


def answer(cluster, token, **keys):
    return eventually(lambda: cluster.rows("SELECT 1", token=token, **keys), "a reply")


def path(cluster, peer, name):
    return Path(cluster.peers[peer]["dir"], name)


def await_list(cluster, peer, name, has_it):
    saved = path(cluster, peer, "catalog/tokens")
    eventually(lambda: saved.exists() and (name.encode() in saved.read_bytes()) == has_it, "the list to be saved")


def test_a_disk_that_returns_after_the_recovery_has_ended_revokes_the_token_again(start_cluster, tmp_path):
    cluster = start_cluster(flags=PATIENT)
    token = grant(cluster, "leaver", "admin")
    end = LostEnd(cluster)
    [late] = end.others
    await_list(cluster, late, "leaver", True)
    revoke(cluster, "leaver")
    await_list(cluster, late, "leaver", False)
    await_proofs(cluster, [late])
    end.stop(blackout=True)
    copy_out(cluster, tmp_path / "shelf", [late])
    shutil.rmtree(tmp_path / f"shelf/p{late}/catalog")
    forget_revocations(cluster, ALL)
    end.resume()
    await_search(cluster)
    ask(cluster, "RESUME EXPIRY")
    ask(cluster, "PURGE TRASH")
    eventually(lambda: status(cluster)["salvage"] is None, "the recovery to end")
    assert "leaver" in names(cluster)

    cluster.kill(late)
    put_back(cluster, tmp_path / "shelf", [late])
    cluster.restart(late)

    eventually(lambda: "leaver" not in names(cluster), "the revocation")
    assert refused(answer, cluster, token, peer=end.voters[0]).code == "unauthorized"


def test_one_peers_word_revokes_neither_a_token_nor_a_peer(start_cluster, tmp_path):
    """The liar's files name both. That of the tokens is from a history which all peers then forget."""
    cluster = start_cluster(flags=PATIENT)
    token = grant(cluster, "analyst")
    for peer in ALL:
        await_list(cluster, peer, "analyst", True)
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*ALL)
    revoke(cluster, "analyst")
    lists = {peer: path(cluster, peer, "recovery/revoked-tokens") for peer in ALL}
    eventually(lambda: all(file.exists() for file in lists.values()), "the revocation to be noted")
    lies = {peer: file.read_bytes() for peer, file in lists.items()}
    cluster.kill(*ALL)
    put_back(cluster, tmp_path / "backup", ALL)
    cluster.restart(*ALL)
    end = LostEnd(cluster)
    [liar], victim = end.others, end.voters[-1]
    cluster.kill(liar)
    lists[liar].write_bytes(lies[liar])
    path(cluster, liar, "revoked-v1").write_bytes(lies[liar][:OWNER_BYTES] + struct.pack("<Ii", victim, ~victim))
    end.recover()

    cluster.restart(liar)

    assert not within(8, lambda: "analyst" not in names(cluster) or f"p{victim}" in status(cluster)["peers"]["draining"])
    assert answer(cluster, token, peer=liar) == [[1]]


def test_a_restore_that_keeps_the_proofs_serves_no_token_that_was_revoked_since_the_backup(start_cluster, tmp_path):
    """Four directories lack the proofs. The heir is not in the backup, so the founding token stays until there is another."""
    cluster = start_cluster(flags=PATIENT)
    root, leaver, stayer = cluster.token, grant(cluster, "leaver", "admin"), grant(cluster, "stayer")
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*ALL)
    revoke(cluster, "leaver")
    cluster.token = grant(cluster, "heir", "admin")
    revoke(cluster, "root")
    after = above_all(cluster)
    await_proofs(cluster, ALL, count=2)
    cluster.kill(*ALL)
    for peer in ALL[4:]:
        shutil.copytree(path(cluster, peer, "revocations"), tmp_path / f"backup/p{peer}/revocations")
    put_back(cluster, tmp_path / "backup", ALL)
    declare(cluster, ALL, after)
    cluster.token = stayer
    cluster.restart(*ALL, wait=False)
    eventually(lambda: all(map(cluster.listens, ALL)), "the peers to start")

    assert refused(answer, cluster, leaver, peer=0).code == "unauthorized"
    assert [answer(cluster, stayer, peer=peer) for peer in ALL] == [[[1]]] * len(ALL)

    cluster.token = root
    cluster.token = eventually(lambda: grant(cluster, "next", "admin"), "a token")
    eventually(lambda: names(cluster) == ["next", "stayer"], "the last revocation")


def test_a_token_that_is_revoked_at_once_is_proven_to_most_peers_before_the_answer(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    grant(cluster, "slip")
    revoke(cluster, "slip")
    cluster.kill(*ALL)
    assert sum(any(not file.suffix for file in files(cluster, peer, "revocations/*")) for peer in ALL) > len(ALL) / 2
