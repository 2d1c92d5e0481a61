"""Switches that send to their own peers on loopback are stored under those peers' advertised hosts. Bug 1822."""
import json
import socket
import subprocess
from pathlib import Path

from datagrams import ethernet, raw_header, sflow, udp, version_5

from cluster import eventually, own_address

SAMPLE = sflow(raw_header(ethernet(udp())))
SENT = [
    ({"protocol": "netflow", "default_sampling": {"127.0.0.1": 1}}, version_5()),
    ({"protocol": "sflow"}, SAMPLE[:8] + socket.inet_aton("127.0.0.1") + SAMPLE[12:]),
    ({"protocol": "syslog_udp"}, b"<13>up"),
]


def move_to_a_switch(cluster, peer):
    """Gives the peer a host of its own, sends it a record of each protocol from 127.0.0.1, and returns that host."""
    host, loopback, argv = own_address(), own_address(), cluster.peers[peer]["argv"]
    settings = json.loads((file := Path(argv[argv.index("--config") + 1])).read_text())
    settings["peer"] |= {"listen": f"{host}:7402", "advertise": f"{host}:7402"}
    file.write_text(json.dumps(settings))
    listeners = [keys | {"listen": f"{loopback}:{port}", "allow": ["127.0.0.1"]} for port, (keys, _) in enumerate(SENT, 4739)]
    cluster.reconfigure(peer, listeners=listeners)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind(("127.0.0.1", 0))
        for port, (_, datagram) in enumerate(SENT, 4739):
            sender.sendto(datagram, (loopback, port))
    return host


def test_rows_say_which_switch_they_are_from(start_cluster):
    cluster = start_cluster(peers=18)
    for table in "flows", "syslog":
        cluster.command("sql", input=subprocess.check_output([cluster.binary, "schema", table], text=True))
    hosts = sorted(move_to_a_switch(cluster, peer) for peer in (15, 16, 17))
    eventually(lambda: cluster.rows("SELECT (SELECT count(*) FROM flows), (SELECT count(*) FROM syslog)") == [[6, 3]], "all records")
    assert cluster.rows("SELECT exporter, count(*) FROM flows GROUP BY 1 ORDER BY 1") == [[host, 2] for host in hosts]
    assert cluster.rows("SELECT sender, count(*) FROM syslog GROUP BY 1 ORDER BY 1") == [[host, 1] for host in hosts]
