"""Faults during an upgrade and after it lose nothing that the released binary had stored."""
import signal

import pytest
from golden_cluster import FIRST_RELEASE, RELEASES, Golden, tended, version_of

from cluster import PATIENCE, eventually


@pytest.fixture(params=RELEASES, ids=lambda release: release.name)
def golden(request, binary, tmp_path_factory):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), request.param)) as cluster:
        yield cluster


def test_four_emptied_peers_are_repaired_and_then_stand_in_for_four_others(golden):
    cell = next(cell for cell in golden.facts["cells"] if golden.facts["draining"] not in cell)
    holders = sorted(cell, key=lambda peer: -len(golden.fragments(peer)))
    emptied, held = holders[:4], {file.name for file in golden.fragments(holders[0])}
    golden.empty(*emptied)
    golden.launch(*golden.members)
    golden.await_serving()
    eventually(lambda: not golden.status()["stripes"]["degraded"], "the repair")
    for stripe in held:
        eventually(lambda stripe=stripe: len(list(golden.directory.glob(f"data/*/fragments/{stripe}"))) >= 14, f"14 files of stripe {stripe}")
    golden.kill(*holders[4:8])
    golden.check_answers(rollups=False)


@pytest.mark.parametrize("golden", [FIRST_RELEASE], ids=[FIRST_RELEASE.name], indirect=True)  # No file of a later release is converted.
def test_crashes_in_the_middle_of_the_upgrade_lose_nothing(golden):
    """Each voter is killed just as it would put one of its converted files in place, and then all others are."""
    versions = lambda voter: [version_of(golden.peers[voter]["dir"] / "catalog" / name) for name in ("roster", "checkpoint", "log")]
    voters = golden.facts["voters"]
    old = versions(voters[0])
    doomed = dict(zip(voters, ["roster", "checkpoint", "log", "log"], strict=False))
    for voter, name in doomed.items():
        draft = golden.peers[voter]["dir"] / f"catalog/{name}.new"
        golden.launch(voter, under=("strace", "-Df", "-o", "/dev/null", "-P", draft, "-e", "trace=/^rename", "-e", "inject=/^rename:signal=KILL"))
    golden.launch(*(peer for peer in golden.members if peer not in doomed))
    for voter in doomed:
        assert golden.restarted[voter].wait(PATIENCE) == -signal.SIGKILL
        golden.forget(voter)
    golden.stop()
    converted = [[now != before for now, before in zip(versions(voter), old, strict=True)] for voter in doomed]
    assert converted == [[False, False, False], [True, False, False], [True, True, False], [True, True, False]]

    golden.launch(*golden.members)
    golden.await_serving()
    golden.check_answers()
    golden.check_last_appends()
