"""The clusters that earlier releases left are backups too."""
import pytest
from golden_cluster import FOURTH_RELEASE, NEWEST, RELEASES, THIRD_RELEASE, Golden, tended

from operator_tools import copy_out, put_back
from recovery.restoring import declare, file_of, run_restore
from versions.upgrading import BINARIES, NEEDS

AFTER = 200_000_000_000_000
COUNT, ROW = "SELECT count(*) FROM later", "a,b\n1,1\n"


@pytest.mark.parametrize("release", RELEASES, ids=lambda release: release.name)
def test_a_restore_of_its_copies_answers_as_it_did_and_goes_on_above_the_number(binary, tmp_path_factory, release):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), release)) as golden:
        too_low = golden.facts.get("restored_after", 0) + 1
        assert any("too low" in run_restore(golden, file_of(golden, peer), too_low).stderr for peer in golden.members)
        golden.empty(*golden.members[:2])
        declare(golden, golden.members, AFTER)
        golden.launch(*golden.members)
        golden.await_serving()
        assert golden.answer("SELECT 1")["snapshot"] > AFTER
        assert golden.gate() == (NEWEST, NEWEST)
        golden.check_answers()
        golden.check_last_appends()


def test_no_snapshot_just_after_copies_of_running_peers_at_floor_3_gets_a_second_answer(binary, tmp_path_factory):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), THIRD_RELEASE)) as golden:
        golden.serve()
        golden.answer("CREATE TABLE IF NOT EXISTS later (a INT, b INT)")
        kept = golden.deliver("later", ROW)["snapshot"]
        assert golden.gate() == (3, 3)
        with golden.while_frozen(*golden.members):
            copy_out(golden, golden.directory / "backup", golden.members)
        abandoned = [golden.deliver("later", ROW)["snapshot"] for _ in range(40)]
        golden.kill(*golden.members)
        put_back(golden, golden.directory / "backup", golden.members)
        declare(golden, golden.members, abandoned[-1] + 1)
        golden.serve()
        assert min(golden.deliver("later", ROW)["snapshot"] for _ in range(60)) > abandoned[-1]
        assert golden.answer(COUNT, snapshot=kept)["rows"] == [[1]]
        assert {golden.answer(COUNT, snapshot=it).get("error") for it in range(abandoned[0], abandoned[-1] + 1)} == {"unknown_snapshot"}
        assert golden.gate() == (NEWEST, NEWEST)
        golden.check_answers()


@NEEDS[4]
def test_a_restore_that_version_4_declared_goes_on_with_this_binary(binary, tmp_path):
    with tended(Golden(BINARIES[4], tmp_path, FOURTH_RELEASE)) as golden:
        declare(golden, golden.members, AFTER)
        golden.switch_to(binary)
        assert golden.gate() == (NEWEST, NEWEST) and golden.answer("SELECT 1")["snapshot"] > AFTER
        golden.check_answers()
