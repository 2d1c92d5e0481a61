"""The stripes that a release stored come to be folded once the upgrade is final, with the same answers and with no fragment written again."""
import json

import pytest
from golden_cluster import RELEASES, Golden, tended

from cluster import eventually
from installation import within


@pytest.mark.parametrize("release", RELEASES, ids=lambda release: release.name)
def test_old_stripes_are_folded_and_give_their_old_answers(binary, tmp_path, release):
    golden = Golden(binary, tmp_path, release)
    for peer in golden.peers:
        file = json.loads(peer["file"].read_text())
        file["peer"]["settings"]["loose_stripes"] = 0
        peer["file"].write_text(json.dumps(file))
    files = {file: file.stat().st_ino for peer in golden.members for file in golden.fragments(peer)}
    folded = lambda peer: golden.metric(peer, "folded_stripes") > golden.facts.get("folded", {}).get(str(peer), 0)
    with tended(golden):
        golden.launch(*golden.members)
        golden.await_serving()
        golden.check_answers()
        assert not within(5, lambda: any(map(folded, golden.members))), "before finalize, a fold keeps one byte of a name"
        assert not any(map(folded, golden.members))
        for step in "activate", "finalize":
            eventually(lambda step=step: golden.request(f"/v1/upgrade/{step}", json.dumps({"version": 3})), step)
        eventually(lambda: all(map(folded, golden.members)), "both cells to fold stripes")
        for keys in [{}, {"rollups": False}, {"route": "two_phase"}, {"route": "rebuilt"}]:
            golden.check_answers(**keys)
        for rollup in golden.exact_rollups():
            serves = lambda rollup=rollup: golden.rollups_for(rollup["sql"]) == [rollup["name"]] * 2
            eventually(serves, f"both cells to read {rollup['name']}")
        assert not [file for file, inode in files.items() if file.exists() and file.stat().st_ino != inode]
