"""`recover` reverts an activation, and keeps a `finalize` whose commit it gave up. Promise 196."""
import pytest
from golden_cluster import NEWEST, VERSIONS, Golden, tended

from cluster import eventually
from recovery.lost_end import LostEnd


@pytest.mark.parametrize("release", VERSIONS, ids=lambda release: release.name)
@pytest.mark.parametrize("is_finalized", [False, True])
def test_recover_leaves_the_version_that_is_final(binary, tmp_path_factory, release, is_finalized):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), release)) as golden:
        golden.serve("activate")
        end = LostEnd(golden)
        # The command would find that the certificates name the addresses of the capture.
        golden.command = lambda *_: eventually(lambda: golden.request("/v1/catalog/recover", "", peer=end.stopped[0]), "a recovery")
        if is_finalized:
            golden.take("finalize")
        assert golden.gate() == (NEWEST, NEWEST if is_finalized else VERSIONS[release])
        end.recover()
        assert golden.gate() == ((NEWEST, NEWEST) if is_finalized else (VERSIONS[release],) * 2)
        golden.check_last_appends()
