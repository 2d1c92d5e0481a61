"""Promise 23: appends go round four slow machines, however many peers each has."""
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from core_tools import attempt

MACHINES, PEERS, SLOW = 18, 36, (2, 10, 12, 16)


@pytest.mark.own_cores(4)
def test_appends_go_round_four_machines_with_slow_disks(start_cluster):
    cluster = start_cluster(peers=PEERS, flags=["--drag", "--grace-seconds", 3600, "--stripe-rows", 100])
    cluster.kill(*range(PEERS))
    for peer in range(PEERS):
        argv = cluster.peers[peer]["argv"]
        file = Path(argv[argv.index("--config") + 1])
        content = json.loads(file.read_text())
        content["peer"]["domain"] = f"machine{peer % MACHINES}"
        file.write_text(json.dumps(content))
    cluster.restart(*range(PEERS))
    cluster.await_whole()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    for _ in range(30):
        cluster.deliver("t", "a,b\n" + "1,2\n" * 100)
    print(cluster.status()["groups"], "groups")
    for peer in [peer for peer in range(PEERS) if peer % MACHINES in SLOW]:
        cluster.drag(peer, sync_ms=2000)

    def append(peer):
        time.sleep(0.5)
        began, reply = time.monotonic(), attempt(cluster.append, "t", "a,b\n1,2\n", peer=peer)
        return time.monotonic() - began, reply if isinstance(reply, str) else "ok"

    with ThreadPoolExecutor(PEERS) as pool:
        writers = [peer for peer in range(PEERS) if peer % MACHINES not in SLOW]
        outcomes = sorted(sum(pool.map(lambda peer: [append(peer) for _ in range(10)], writers), []))
    print(outcomes[len(outcomes) // 2], outcomes[len(outcomes) * 3 // 4], outcomes[-1])
    assert {code for _, code in outcomes} == {"ok"}
    assert outcomes[len(outcomes) * 3 // 4][0] < 2
