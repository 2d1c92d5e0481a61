"""Promise 32 (bugs 1035, 1004). A machine with no battery boots with the time of its shutdown, as systemd-timesyncd and fake-hwclock restore it."""
import glob
import json
import socket
import subprocess
import time

import pytest

from cluster import eventually, own_address
from core_tools import config_of

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
BLACKOUT = 6 * 3600


@pytest.mark.parametrize("lag", [0, 60], ids=["stood_still", "control_a_minute_more_behind"])
def test_after_a_blackout(start_cluster, lag):
    cluster, address = start_cluster(), (own_address(), 5514)
    cluster.command("sql", input=subprocess.check_output([cluster.binary, "schema", "syslog"], text=True))
    time.sleep(8)
    # In an idle cluster, the next change is a tick.
    before = cluster.ask("SELECT count(*) FROM syslog")["snapshot"]
    eventually(lambda: cluster.ask("SELECT count(*) FROM syslog")["snapshot"] > before, "a tick", every=0.3)
    stopped = time.time()
    cluster.kill(*range(14))
    file, keys = config_of(cluster, 13), {"protocol": "syslog_tcp", "listen": "{}:{}".format(*address), "allow": ["127.0.0.0/8"]}
    file.write_text(json.dumps(json.loads(file.read_text()) | {"listeners": [keys]}))
    for peer in range(14):
        offset = round(stopped - time.time()) - lag if peer == 13 else BLACKOUT
        cluster.peers[peer]["argv"][:0] = ["env", f"LD_PRELOAD={FAKETIME[0]}", f"FAKETIME={offset:+d}", "FAKETIME_DONT_FAKE_MONOTONIC=1",
                                           "NO_FAKE_STAT=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]
    cluster.restart(*range(14), wait=False)
    errors, sent, end = [], 0, time.monotonic() + 10
    with eventually(lambda: socket.create_connection(address), "the port") as link:
        while time.monotonic() < end:
            link.sendall(b"<13>Jan  4 09:15:00 sw7 app: up\n")
            sent += 1
            [[now]] = eventually(lambda: cluster.rows("SELECT extract(epoch FROM now())::BIGINT", peer=13), "an answer")
            errors.append(round((now - time.time() - BLACKOUT) / 3600))
            time.sleep(0.1)
    eventually(lambda: cluster.rows("SELECT count(*) FROM syslog") == [[sent]], "the records")
    [[misdated]] = cluster.rows("SELECT count(*) FROM syslog WHERE ts < now() - INTERVAL '1 hour'", peer=0)
    assert (sum(map(bool, errors)), misdated) == (0, 0), f"of {sent}; hours off: {set(errors)}"
