"""`recover` reverts an activation, and keeps a `finalize` whose commit it gave up. Promise 196."""
import json

import pytest
from golden_cluster import RELEASES, Golden, tended

from cluster import eventually
from recovery.lost_end import LostEnd

OLD, NEW = 2, 3


def versions(golden):
    gate = eventually(lambda: golden.request("/v1/upgrade"), "the versions")
    return gate["active"], gate["floor"]


@pytest.mark.parametrize("is_finalized", [False, True])
def test_recover_leaves_the_version_that_is_final(binary, tmp_path_factory, is_finalized):
    def take(step):
        eventually(lambda: golden.request(f"/v1/upgrade/{step}", json.dumps({"version": NEW})), step)

    [release] = [it for it in RELEASES if it.name == "5a180357"]
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), release)) as golden:
        for peer in golden.peers:
            peer["argv"] = [golden.binary, "peer", "--config", peer["file"]]
        golden.launch(*golden.members)
        golden.await_serving()
        take("activate")
        end = LostEnd(golden)
        # The command would find that the certificates name the addresses of the capture.
        golden.command = lambda *_: eventually(lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a recovery")
        if is_finalized:
            take("finalize")
        assert versions(golden) == (NEW, NEW if is_finalized else OLD)
        end.recover()
        assert versions(golden) == ((NEW, NEW) if is_finalized else (OLD, OLD))
        golden.check_last_appends()
