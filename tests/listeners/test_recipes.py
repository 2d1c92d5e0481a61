"""What the manual says to run, with the real programs. Bugs 3014, 3026 and 3280."""
import re
import socket
import subprocess
import time
from pathlib import Path

import pytest

from cluster import eventually, own_address, program
from listening import PEER, Listener

ROOT = Path(__file__).parents[2]
MANUAL = (ROOT / "docs/listeners.md").read_text()
# The queues are made small, so that a short burst fills them.
RECIPE = (ROOT / "deploy/rsyslog.conf").read_text().replace('queue.size="100000"', 'queue.size="10000"')
LINES = 60_000


def rsyslog(listener, folder, source):
    (folder / "rsyslog.conf").write_text(f'global(workDirectory="{folder}")\n{source}\n' + RECIPE.replace("192.0.2.7", listener.host).replace('"60"', '"1"'))
    return program("rsyslogd", "-n", "-f", folder / "rsyslog.conf", "-i", "NONE")


@pytest.mark.parametrize("has_ruleset", [True, False])
def test_rsyslog_forwards_a_file_that_is_longer_than_its_queue(cluster, tmp_path, has_ruleset):
    listener, log = Listener(cluster, "syslog_tcp"), tmp_path / "app.log"
    log.write_text("".join(f"line {n}\n" for n in range(LINES)))
    source = re.search(r'module\(load="imfile"\)\n.*', MANUAL)[0].replace("/var/log/app.log", str(log))
    with rsyslog(listener, tmp_path, source if has_ruleset else re.sub(r' ruleset="\w+"', "", source)):
        eventually(lambda: listener.rows("SELECT count(DISTINCT message) FROM t WHERE app = 'app'") == [[LINES]], "every line")


def test_rsyslog_holds_up_no_other_log_while_the_peer_is_away_and_counts_what_it_drops(cluster, tmp_path):
    listener, local, address = Listener(cluster, "syslog_tcp"), tmp_path / "local.log", own_address()
    source = f'module(load="imtcp") input(type="imtcp" address="{address}" port="5515") if $programname == "app" then action(type="omfile" file="{local}")'
    cluster.kill(PEER)
    with rsyslog(listener, tmp_path, source):
        with eventually(lambda: socket.create_connection((address, 5515)), "rsyslog to listen") as sender:
            sender.sendall(b"".join(b"<13>Jan  6 08:00:00 sw1 app: line %d\n" % n for n in range(LINES)))
        eventually(lambda: local.exists() and local.read_text().count("\n") == LINES, "the machine's own log to have every line")
        cluster.restart(PEER)

        def accounted_for():
            [[stored]] = listener.rows("SELECT count(DISTINCT message) FROM t WHERE app = 'app'")
            counts = listener.rows("SELECT message FROM t WHERE app = 'rsyslogd-pstats' GROUP BY ts, message")
            return stored + sum(int(re.search(r"discarded\.full=(\d+)", it)[1]) for [it] in counts)

        # rsyslog's notes of the peer's absence may be among the dropped.
        eventually(lambda: accounted_for() >= LINES, "every line to be stored or counted")


def test_softflowd_reports_a_stream_while_it_runs(cluster, tmp_path):
    listener, customer = Listener(cluster, "netflow"), own_address()
    command = re.search(r"^softflowd [^#\n]*", MANUAL, re.MULTILINE)[0].replace("eth0", "lo").replace("127.0.0.1:4739", listener.address)
    with program(*command.split(), "-d", "-c", "none", f"udp and dst host {customer}", cwd=tmp_path), socket.socket(type=socket.SOCK_DGRAM) as stream:
        stream.bind((customer, 0))

        def is_reported():
            for _ in range(100):
                stream.sendto(bytes(72), stream.getsockname())
                time.sleep(0.001)
            return listener.counts().get("stored")

        eventually(is_reported, "a row of the running stream")
    assert listener.rows("SELECT sum(bytes) = 100 * sum(packets) FROM t") == [[True]]


def test_the_set_up_makes_every_table_that_its_listeners_name(cluster):
    set_up = MANUAL.split("## Setting one up")[1].split("| `protocol`")[0]
    for kind in re.findall(r"^shardcount schema (\w+)", set_up, re.MULTILINE):
        cluster.command("sql", input=subprocess.check_output([cluster.binary, "schema", kind], text=True))
    tables = {name for [name] in cluster.rows("SELECT tablename FROM pg_tables")}
    assert {"syslog", "flows", *re.findall(r'"table": "(\w+)"', set_up)} <= tables
