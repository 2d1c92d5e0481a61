"""syslog_udp and syslog_tcp on one address, as in docs/listeners.md, each count their own losses."""
import re
import socket
import subprocess
import time

import pytest

from cluster import eventually, own_address
from listening import PEER


def figures(cluster, name):
    found = re.findall(rf'^shardcount_listener_{name}{{protocol="syslog_(\w+)".*}} (\d+)', cluster.request("/metrics", peer=PEER), re.MULTILINE)
    return {protocol: int(count) for protocol, count in found}


@pytest.mark.parametrize("tcp_port", [5514, 5515], ids=["as_documented", "control_two_ports"])
@pytest.mark.parametrize("loser", ["udp", "tcp"])
def test_each_listener_tells_what_a_crash_took_from_it(cluster, tcp_port, loser):
    host, table, ports = own_address(), f"syslog_{loser}{tcp_port}", {"udp": 5514, "tcp": tcp_port}
    cluster.command("sql", input=subprocess.check_output([cluster.binary, "schema", "syslog"], text=True).replace("syslog", table))
    listeners = [{"protocol": f"syslog_{it}", "listen": f"{host}:{port}", "allow": ["127.0.0.0/8"], "table": table, "spool_mib": 0}
                 for it, port in ports.items()]
    cluster.reconfigure(PEER, listeners=listeners)

    def send(protocol, count):
        with socket.socket(type=socket.SOCK_DGRAM if protocol == "udp" else socket.SOCK_STREAM) as link:
            link.connect((host, ports[protocol]))
            for _ in range(count):
                link.sendall(b"<13>Jan  6 08:00:00 sw1 app: text\n")

    for protocol in ports:
        send(protocol, 1)
        eventually(lambda protocol=protocol: figures(cluster, "stored_total")[protocol] == 1, "the first message")
    with cluster.while_frozen(0):  # 13 peers take no append
        send(loser, 30)
        eventually(lambda: figures(cluster, "received_total")[loser] == 31, "all messages")
        time.sleep(3)
        cluster.kill(PEER)
    cluster.restart(PEER)
    assert eventually(lambda: cluster.rows(f"SELECT count(*) FROM {table}"), "an answer") == [[2]]
    assert figures(cluster, "left_uncommitted") == {"udp": 0, "tcp": 0} | {loser: 30}
