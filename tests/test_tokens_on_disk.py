"""A peer that restarts while the catalog is down goes by the list of tokens on its disk."""
import json
from pathlib import Path

from cluster import eventually, refused


def test_a_revocation_is_saved_though_the_first_write_fails(start_cluster):
    cluster, peer = start_cluster(), 13
    file, log = Path(cluster.peers[peer]["dir"], "catalog/tokens"), cluster.directory / f"logs/p{peer}.log"
    token = cluster.request("/v1/tokens", json.dumps({"name": "analyst", "role": "read"}))["token"]
    before = eventually(lambda: file.exists() and b"analyst" in (saved := file.read_bytes()) and saved, "the token to be saved")
    (draft := file.with_suffix(".new")).mkdir()
    cluster.request("/v1/tokens/revoke", json.dumps({"name": "analyst"}))
    eventually(lambda: "cannot save the list of tokens" in log.read_text(), "the write to fail")
    draft.rmdir()
    eventually(lambda: file.read_bytes() != before, "another write")
    cluster.kill(*cluster.healthy())
    cluster.restart(peer, wait=False)
    eventually(lambda: cluster.listens(peer), "the peer to start")
    assert cluster.request("/metrics", peer=peer)
    # It cannot tell a revoked token from one that was made since.
    assert refused(cluster.request, "/metrics", peer=peer, token=token).code == "no_quorum"
