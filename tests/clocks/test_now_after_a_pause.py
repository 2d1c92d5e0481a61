"""Promise 32 and docs/sql.md (bug 1461): a peer whose clock is over 5 s from the others' takes now() from them.

Some hypervisors stop every clock of a machine that they pause, as in tests/test_stopped_clocks.py.
"""
import glob
import socket
import subprocess
import time

import pytest

from cluster import eventually, own_address

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
PAUSE = 25
LAST_MINUTE = "SELECT count(*), extract(epoch FROM now())::BIGINT FROM t WHERE ts BETWEEN now() - INTERVAL '1 minute' AND now()"


@pytest.mark.parametrize("stops", [pytest.param(True, id="clocks_stop"), pytest.param(False, id="control")])
def test_after_one_machine_was_paused(start_cluster, tmp_path, stops):
    cluster, offset, address = start_cluster(peers=16), tmp_path / "offset", (own_address(), 5514)
    cluster.command("sql", input=subprocess.check_output([cluster.binary, "schema", "syslog"], text=True))
    offset.write_text("+0\n")
    cluster.peers[13]["argv"][:0] = ["env", f"LD_PRELOAD={FAKETIME[0]}", f"FAKETIME_TIMESTAMP_FILE={offset}", "FAKETIME_NO_CACHE=1", "NO_FAKE_STAT=1"]
    cluster.reconfigure(13, listeners=[{"protocol": "syslog_tcp", "listen": "{}:{}".format(*address), "allow": ["127.0.0.0/8"]}])
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, k INT, v INT)")
    time.sleep(8)
    # In an idle cluster, the next change is a tick.
    before = cluster.ask("SELECT count(*) FROM t")["snapshot"]
    eventually(lambda: cluster.ask("SELECT count(*) FROM t", peer=13)["snapshot"] > before, "a tick", every=0.3)
    with cluster.while_frozen(13):
        time.sleep(PAUSE)
        eventually(lambda: cluster.ask("INSERT INTO t PRODUCER 'p' SEQUENCE 1 VALUES (now()::TIMESTAMP - INTERVAL '10 seconds', 1, 1)"), "a row")
        offset.write_text(f"-{PAUSE if stops else 0}\n")
    wrong, sent, began = [], 0, time.time()
    with socket.create_connection(address) as link:
        while time.time() < began + 15:
            link.sendall(b"<13>Jan  4 09:15:00 sw7 app: up\n")
            sent += 1
            [[count, now]] = eventually(lambda: cluster.rows(LAST_MINUTE, peer=13), "an answer")
            wrong += [round(now - time.time())] * (count != 1)
            time.sleep(0.3)
    eventually(lambda: cluster.rows("SELECT count(*) FROM syslog") == [[sent]], "the records")
    [[misdated]] = cluster.rows(f"SELECT count(*) FROM syslog WHERE extract(epoch FROM ts) < {int(began) - 10}", peer=0)
    assert (len(wrong), misdated) == (0, 0), f"of {sent}; seconds off: {set(wrong)}"
