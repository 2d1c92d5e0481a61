"""The clusters that earlier releases left are backups too."""
import pytest
from golden_cluster import RELEASES, Golden, tended

from recovery.restoring import declare, file_of, run_restore

AFTER = 200_000_000_000_000


@pytest.mark.parametrize("release", RELEASES, ids=lambda release: release.name)
def test_a_restore_of_its_copies_answers_as_it_did_and_goes_on_above_the_number(binary, tmp_path_factory, release):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), release)) as golden:
        assert any("too low" in run_restore(golden, file_of(golden, peer), 1).stderr for peer in golden.members)
        golden.empty(*golden.members[:2])
        declare(golden, golden.members, AFTER)
        golden.launch(*golden.members)
        golden.await_serving()
        assert golden.answer("SELECT 1")["snapshot"] > AFTER
        golden.check_answers()
        golden.check_last_appends()
