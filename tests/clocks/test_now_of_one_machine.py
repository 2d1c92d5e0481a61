"""Promise 32 and docs/sql.md (bugs 1035, 1004): "four wrong clocks cannot mislead it". Here one machine's is wrong, and six peers share it."""
import contextlib
import glob
import threading
import time

import pytest

from cluster import Refused, eventually
from installation import install  # noqa: F401

IN_1970 = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": f"{86400 - int(time.time()):+d}",
           "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
SQL = "SELECT sum(bytes), extract(year FROM now())::INT FROM traffic WHERE ts >= now() - INTERVAL '1 hour'"


@pytest.mark.parametrize("peers, pause", [(6, 0.7), (6, 0), (4, 0.7)], ids=["six_peers", "control_no_pause", "control_four_peers"])
def test_one_machines_clock_does_not_decide_now(install, monkeypatch, peers, pause):  # noqa: F811
    cluster = install(14)
    cluster.ask("CREATE TABLE traffic (ts TIMESTAMP, port INT, bytes BIGINT)")
    cluster.deliver("traffic", f"ts,port,bytes\n{int(time.time()) - 300},1,1\n{int(time.time()) - 5 * 86400},1,1000\n")
    machine = cluster.add_machine(peers=peers)
    cluster.kill(*machine)
    with monkeypatch.context() as booted:
        for name, value in IN_1970.items():
            booted.setenv(name, value)
        cluster.restart(*machine, wait=False)
    for peer in machine:
        eventually(lambda peer=peer: cluster.request("/v1/ready", peer=peer) == {}, "the peer")
    time.sleep(3)
    # The machine hears no other for 0.7 s.
    others = range(14 if pause else 0)
    cluster.freeze(*others)
    (thaw := threading.Timer(pause, cluster.thaw, others)).start()
    answers = []
    for _ in range(10):
        with contextlib.suppress(Refused):
            answers += cluster.rows(SQL, peer=machine[0])
        time.sleep(0.5)
    thaw.join()
    assert answers and answers == [[1, time.gmtime().tm_year]] * len(answers), answers
