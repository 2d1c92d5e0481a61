"""docs/sql.md on now(): two peers' clocks, which are no majority of the machines, mislead no sound peer."""
import glob
import json
import time
from pathlib import Path

import pytest

from cluster import eventually

BEHIND = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": "-400d",
          "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
SQL = "SELECT sum(bytes), extract(year FROM now())::INT FROM traffic WHERE ts >= now() - INTERVAL '1 hour'"


@pytest.mark.parametrize("small, dead", [(4, 2), (3, 0), (4, 0)], ids=["five_machines_two_dead", "four_machines", "control_five_machines"])
def test_two_wrong_clocks_mislead_no_sound_peer(start_cluster, monkeypatch, small, dead):
    peers = range(14 + small)
    cluster = start_cluster(peers=len(peers), flags=["--grace-seconds", 3600])
    cluster.ask("CREATE TABLE traffic (ts TIMESTAMP, port INT, bytes BIGINT)")
    cluster.deliver("traffic", f"ts,port,bytes\n{int(time.time()) - 300},1,1\n{int(time.time()) - 5 * 86400},1,1000\n")

    def start(*some):
        cluster.restart(*some, wait=False)
        for peer in some:
            eventually(lambda peer=peer: cluster.request("/v1/ready", peer=peer) == {}, "the peer")
        cluster.await_whole()
        time.sleep(3)

    cluster.kill(*peers)
    for peer in peers:
        argv = cluster.peers[peer]["argv"]
        file = Path(argv[argv.index("--config") + 1])
        content = json.loads(file.read_text())
        content["peer"]["domain"] = f"small{peer}" if peer >= 14 else "large"
        file.write_text(json.dumps(content))
    start(*peers)
    cluster.kill(14, 15)
    with monkeypatch.context() as booted:
        for name, value in BEHIND.items():
            booted.setenv(name, value)
        start(14, 15)
    cluster.kill(*range(16, 16 + dead))
    time.sleep(6 * dead)
    answers = [eventually(lambda peer=peer: cluster.rows(SQL, peer=peer), "an answer")[0] for peer in range(14)]
    assert answers == [[1, time.gmtime().tm_year]] * 14
