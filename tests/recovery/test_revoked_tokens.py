"""A revocation that only another peer remembers outlasts `recover`, and takes no other token along."""
import json

from cluster import eventually, refused
from installation import within
from recovery.lost_end import PATIENT, LostEnd, await_proofs, files, forget_revocations


def test_only_the_revoked_token_is_lost_with_the_end_of_the_log(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    leaver, stayer = (cluster.request("/v1/tokens", json.dumps({"name": name, "role": "read"}))["token"] for name in ("leaver", "stayer"))
    end = LostEnd(cluster)
    cluster.request("/v1/tokens/revoke", json.dumps({"name": "leaver"}))
    noted = lambda: b"".join(file.read_bytes() for file in files(cluster, end.others[0], "catalog/tokens"))
    eventually(lambda: b"stayer" in (names := noted()) and b"leaver" not in names, "the list to be saved")

    end.recover(blackout=True)

    assert eventually(lambda: cluster.ask("SELECT 1", token=stayer), "a reply")["rows"] == [[1]]
    assert refused(eventually, lambda: cluster.ask("SELECT 1", token=leaver), "a reply").code == "unauthorized"


def test_a_peer_that_starts_after_the_recovery_repeats_a_revocation(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    cluster.request("/v1/tokens", json.dumps({"name": "leaver", "role": "read"}))
    end = LostEnd(cluster)
    cluster.request("/v1/tokens/revoke", json.dumps({"name": "leaver"}))
    cluster.request("/v1/tokens", json.dumps({"name": "later", "role": "read"}))
    eventually(lambda: any(b"later" in file.read_bytes() for file in files(cluster, end.others[0], "catalog/tokens")), "the list to be saved")
    await_proofs(cluster, end.others)
    cluster.kill(*end.others)
    end.stop(blackout=False)
    forget_revocations(cluster, end.voters)

    end.resume()
    cluster.restart(*end.others)

    assert within(10, lambda: "leaver" not in str(cluster.request("/v1/tokens")))


def test_a_recovery_by_an_administrator_whom_one_peer_knows_to_be_revoked_is_refused(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    token = cluster.request("/v1/tokens", json.dumps({"name": "leaver", "role": "admin"}))["token"]
    end = LostEnd(cluster)
    cluster.request("/v1/tokens/revoke", json.dumps({"name": "leaver"}))
    assert refused(cluster.ask, "SELECT 1", token=token, peer=end.others[0]).code == "unauthorized"
    await_proofs(cluster, end.others)
    end.stop(blackout=False)
    forget_revocations(cluster, end.voters)
    cluster.command = lambda *_: eventually(lambda: cluster.request("/v1/catalog/recover", "", peer=end.stopped[0], token=token), "a reply")

    assert refused(end.resume).code == "unauthorized"


def test_the_administrator_who_took_over_in_the_lost_end_can_recover(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    end, root = LostEnd(cluster), cluster.token
    cluster.token = cluster.request("/v1/tokens", json.dumps({"name": "heir", "role": "admin"}))["token"]
    cluster.request("/v1/tokens/revoke", json.dumps({"name": "root"}))
    cluster.request("/v1/tokens", json.dumps({"name": "later", "role": "read"}))
    has_it = lambda peer: any(b"later" in file.read_bytes() for file in files(cluster, peer, "recovery/tokens"))
    eventually(lambda: all(map(has_it, cluster.healthy())), "the lists to be saved")
    cluster.command = lambda *_: eventually(lambda: cluster.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a reply")

    end.recover(blackout=True)

    assert refused(eventually, lambda: cluster.ask("SELECT 1", token=root), "a reply").code == "unauthorized"
