"""The listener of version 3 has counted 1,000 bytes of a flow, at a rate of 10. Its files are lost during the upgrade, and then the flow ends."""
import json
import shutil
import time
from pathlib import Path

import pytest
from golden_cluster import Golden, running_total, tended

from cluster import eventually
from known_issues import open_bug
from listeners.datagrams import INTERVAL, data, template


@pytest.mark.parametrize("steps", [["activate"], pytest.param(["activate", "finalize"], marks=open_bug(1704))], ids=lambda steps: steps[-1])
def test_it_is_not_counted_again(binary, tmp_path, steps):
    with tended(Golden(binary, tmp_path, Path(__file__).parent / "80fad5c5")) as golden:
        peer, start = golden.facts["listener"]["peer"], golden.facts["listener"]["start"]
        golden.launch(*golden.members)
        golden.await_serving()
        for step in steps:
            eventually(lambda step=step: golden.request(f"/v1/upgrade/{step}", json.dumps({"version": 4})), step)
        golden.stop()
        shutil.rmtree(golden.peers[peer]["dir"] / "listeners")
        golden.launch(*golden.members)
        golden.await_serving()
        time.sleep(3)
        last = running_total(start, 3000) | {(136, 1): 3, INTERVAL: 10}
        golden.export(peer, template(10, 301, last), data(301, last), sequence=2, sent=int(time.time()))
        eventually(lambda: golden.metric(peer, "listener_stored_total"), "the flow to be stored")
        assert golden.answer("SELECT count(*), sum(bytes) FROM flows")["rows"] == [[2, 10_000]]
