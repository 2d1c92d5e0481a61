"""Until version 5 is final there are no proofs of revocations, so `recover` takes one peer's word."""
import json
from pathlib import Path

from golden_cluster import FOURTH_RELEASE, Golden, tended

from cluster import PATIENCE, eventually, refused
from installation import within
from recovery.lost_end import LostEnd, await_proofs, files, forget_revocations


def test_one_peers_word_refuses_an_administrator_unless_that_peer_is_disbelieved(binary, tmp_path):
    with tended(Golden(binary, tmp_path, FOURTH_RELEASE)) as golden:
        golden.serve("activate")
        token = golden.request("/v1/tokens", json.dumps({"name": "leaver", "role": "admin"}))["token"]
        end = LostEnd(golden)
        golden.request("/v1/tokens/revoke", json.dumps({"name": "leaver"}))
        assert refused(golden.ask, "SELECT 1", token=token, peer=end.others[0]).code == "unauthorized"
        assert not files(golden, end.others[0], "revocations/*")
        end.stop(blackout=False)
        forget_revocations(golden, end.voters)
        recover = lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0], token=token)
        golden.command = lambda *_: eventually(recover, "a reply")

        assert refused(end.resume).code == "unauthorized"

        for peer in end.others:
            Path(golden.peers[end.stopped[0]]["dir"], f"disbelieve-p{peer}").touch()
        assert within(PATIENCE, recover)


def test_earlier_revocations_get_their_proofs_at_finalize(binary, tmp_path):
    with tended(Golden(binary, tmp_path, FOURTH_RELEASE)) as golden:
        golden.serve()
        for peer in golden.members:
            eventually(lambda peer=peer: golden.request("/metrics", peer=peer), "a view")
        reader = next(it["name"] for it in golden.request("/v1/tokens")["tokens"] if it["role"] == "read")
        golden.request("/v1/tokens/revoke", json.dumps({"name": reader}))
        golden.take("activate", "finalize")
        await_proofs(golden, golden.members)
