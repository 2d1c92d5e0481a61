"""Promise 23: slow or dead peers can be ignored. Two of 16 peers have machines of their own, and all clocks are right."""
import json
from pathlib import Path

import pytest

from cluster import Refused, eventually


@pytest.mark.parametrize("fault", ["slow", "frozen", "control_one_slow"])
def test_two_small_machines_stop_no_query(start_cluster, fault):
    cluster = start_cluster(peers=16, flags=["--drag", "--grace-seconds", 3600])
    cluster.ask("CREATE TABLE t (a INT, b INT, c INT)")
    cluster.deliver("t", "a,b,c\n1,2,3\n")
    small = cluster.most_dispensable(2)
    cluster.kill(*range(16))
    for peer in range(16):
        argv = cluster.peers[peer]["argv"]
        file = Path(argv[argv.index("--config") + 1])
        content = json.loads(file.read_text())
        content["peer"]["domain"] = f"small{peer}" if peer in small else "large"
        file.write_text(json.dumps(content))
    cluster.restart(*range(16), wait=False)
    for peer in range(16):
        eventually(lambda peer=peer: cluster.request("/v1/ready", peer=peer) == {}, "the peer")
    cluster.await_whole()
    if fault == "frozen":
        cluster.freeze(*small)
    for peer in {"slow": small, "frozen": [], "control_one_slow": small[:1]}[fault]:
        cluster.drag(peer, round_trip_ms=3000)
    answers = []
    for peer in [peer for peer in range(16) if peer not in small][:8]:
        try:
            answers.append(cluster.rows("SELECT sum(a) FROM t", peer=peer))
        except Refused as error:
            answers.append(error.code)
    assert answers == [[[1]]] * 8
