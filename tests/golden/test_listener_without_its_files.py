"""The listener of version 3 has counted 1,000 bytes of a flow, at a rate of 10. Its files are lost during the upgrade, and then the flow ends."""
import json
import shutil
import time
from pathlib import Path

import pytest
from golden_cluster import Golden, running_total, tended

from cluster import eventually
from listeners.datagrams import INTERVAL, data, template


@pytest.mark.parametrize("steps", [["activate"], ["activate", "finalize"]], ids=lambda steps: steps[-1])
@pytest.mark.parametrize("listens_meanwhile", [True, False], ids=["listening", "away"])
def test_it_is_not_counted_again_and_a_later_flow_is(binary, tmp_path, steps, listens_meanwhile):
    with tended(Golden(binary, tmp_path, Path(__file__).parent / "80fad5c5")) as golden:
        peer, start = golden.facts["listener"]["peer"], golden.facts["listener"]["start"]
        file = golden.peers[peer]["file"]
        settings = file.read_text()
        if not listens_meanwhile:
            file.write_text(json.dumps(json.loads(settings) | {"listeners": []}))
        golden.serve()
        golden.take(*steps)
        time.sleep(8)
        later = int(time.time())
        golden.kill(peer)
        shutil.rmtree(golden.peers[peer]["dir"] / "listeners")
        file.write_text(settings)
        forgetting = {"prefix": "", "as_of": golden.answer("SELECT 1")["snapshot"]}
        if "finalize" in steps:
            eventually(lambda: golden.request("/v1/tables/flows/producers/forget", json.dumps(forgetting)), "the producers to be forgotten")
        golden.launch(peer)
        golden.await_serving()
        if not listens_meanwhile:
            # No listener has seen the upgrade, so the first one that starts gives it its date.
            time.sleep(8)
            later = int(time.time())
        old, new = (running_total(*flow) | {(136, 1): 3, INTERVAL: 10} for flow in [(start, 3000), (later, 7)])
        golden.export(peer, template(10, 301, old), data(301, old, new), sequence=2, sent=int(time.time()))
        eventually(lambda: golden.metric(peer, "listener_stored_total"), "the flows to be stored")
        assert golden.answer("SELECT count(*), sum(bytes), sum(reported_bytes) FROM flows")["rows"] == [[3, 10_070, 3007]]
