"""The stripes that a release stored come to be folded, with the same answers and with no fragment written again."""
import json

import pytest
from golden_cluster import STAGES, Golden, tended

from cluster import eventually


@pytest.mark.parametrize("stage", STAGES)
def test_old_stripes_are_folded_and_give_their_old_answers(binary, tmp_path, stage):
    release, steps = stage
    golden = Golden(binary, tmp_path, release)
    for peer in golden.peers:
        file = json.loads(peer["file"].read_text())
        file["peer"]["settings"]["loose_stripes"] = 0
        peer["file"].write_text(json.dumps(file))
    files = {file: file.stat().st_ino for peer in golden.members for file in golden.fragments(peer)}
    folded = lambda peer: golden.metric(peer, "folded_stripes") > golden.facts.get("folded", {}).get(str(peer), 0)
    with tended(golden):
        golden.serve(*steps)
        golden.check_answers()
        eventually(lambda: all(map(folded, golden.members)), "both cells to fold stripes")
        for keys in [{}, {"rollups": False}, {"route": "two_phase"}, {"route": "rebuilt"}]:
            golden.check_answers(**keys)
        for rollup in golden.exact_rollups():
            serves = lambda rollup=rollup: golden.rollups_for(rollup["sql"]) == [rollup["name"]] * 2
            eventually(serves, f"both cells to read {rollup['name']}")
        assert not [file for file, inode in files.items() if file.exists() and file.stat().st_ino != inode]
