"""Promises 220 and 32: a message keeps its own time if that has a zone, and any other gets its time of arrival, whatever one clock says."""
import json
import socket
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest

from cluster import eventually, own_address
from trash.trash_helpers import FAKETIME


def listener(start_cluster, offset):
    cluster, address = start_cluster(), (own_address(), 5514)
    cluster.command("sql", input=subprocess.check_output([cluster.binary, "schema", "syslog"], text=True))
    time.sleep(10)
    cluster.kill(13)
    argv = cluster.peers[13]["argv"]
    file, keys = Path(argv[argv.index("--config") + 1]), {"protocol": "syslog_tcp", "listen": "{}:{}".format(*address), "allow": ["127.0.0.0/8"]}
    file.write_text(json.dumps(json.loads(file.read_text()) | {"listeners": [keys]}))
    argv[:0] = ["env", f"LD_PRELOAD={FAKETIME[0]}", f"FAKETIME={offset:+d}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0"]
    return cluster, address


@pytest.mark.parametrize("offset", [-120, 0], ids=["two_minutes_behind", "control"])
def test_a_backlog_keeps_its_own_times(start_cluster, offset):
    """As after a blackout: the listener's peer is first, and a relay sends it what it has held, one message for each second."""
    cluster, address = listener(start_cluster, offset)
    with cluster.while_frozen(*range(13)):
        cluster.restart(13, wait=False)
        link, now = eventually(lambda: socket.create_connection(address), "the port"), int(time.time())
        link.sendall("".join(f"<13>1 {datetime.fromtimestamp(at, UTC).isoformat()} sw7 app - - - {at}\n" for at in range(now - 300, now)).encode())
        time.sleep(8)
    eventually(lambda: cluster.rows("SELECT count(*) FROM syslog") == [[300]], "the records")
    rows = cluster.rows("SELECT DISTINCT message, ts FROM syslog")
    moved = [by for message, ts in rows if (by := round(datetime.fromisoformat(ts).replace(tzinfo=UTC).timestamp()) - int(message))]
    assert not moved, f"{len(moved)} of 300 were stored with another time: {set(moved)} s later"


@pytest.mark.parametrize("offset", [400 * 86400, -400 * 86400], ids=["ahead", "control_behind"])
def test_records_get_the_clusters_time(start_cluster, offset):
    cluster, address = listener(start_cluster, offset)
    cluster.restart(13)
    with socket.create_connection(address) as link:
        for _ in range(80):
            link.sendall(f"<13>Jan  4 09:15:00 sw7 app: {time.time()}\n".encode())
            time.sleep(1)
    eventually(lambda: cluster.rows("SELECT count(*) FROM syslog") == [[80]], "the records")
    rows = sorted(cluster.rows("SELECT DISTINCT message, ts FROM syslog"))
    wrong = [n for n, (sent, ts) in enumerate(rows) if abs(datetime.fromisoformat(ts).replace(tzinfo=UTC).timestamp() - float(sent)) > 120]
    assert not wrong, f"{len(wrong)}: {wrong}"


@pytest.mark.parametrize("offset", [400 * 86400, -400 * 86400], ids=["ahead", "behind"])
def test_records_that_come_before_the_cluster_answers_get_its_time_and_its_year(start_cluster, offset):
    cluster, address = listener(start_cluster, offset)
    with cluster.while_frozen(*range(13)):
        cluster.restart(13, wait=False)
        link, sent = eventually(lambda: socket.create_connection(address), "the port"), datetime.now(UTC)
        link.sendall(f"<13>Jan  4 09:15:00 sw7 app: no zone\n<13>{sent:%b %d %H:%M:%S} UTC sw7 app: no year\n".encode())
        time.sleep(15)
    eventually(lambda: cluster.rows("SELECT count(*) FROM syslog") == [[2]], "the records")
    for message, ts in cluster.rows("SELECT DISTINCT message, ts FROM syslog"):
        assert abs(datetime.fromisoformat(ts) - sent).total_seconds() < 10, message
