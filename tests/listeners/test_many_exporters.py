"""A listener takes 10,000 routers. Past its limit it loses only the newcomers, and says so."""
import socket
import subprocess

from datagrams import FLOW, SAMPLER, SAMPLER_INTERVAL, SYSTEM_SCOPE, data, message, options, template

from cluster import eventually
from listening import PEER, PORT, Listener, terminate

ROUTERS = ["127.1.0.0/16"]


def send_from_each(listener, routers, *datagrams):
    """Each router sends from the same port every time, and no faster than the listener reads."""
    local_address = f"{socket.inet_aton(listener.host)[::-1].hex().upper()}:{PORT:04X}"

    def has_read_all():
        with open("/proc/net/udp") as sockets:
            return any(columns[1] == local_address and columns[4].endswith(":00000000") for columns in map(str.split, sockets))

    at_once = max(1, 100_000 // sum(2 * len(datagram) + 1000 for datagram in datagrams))
    for router in range(routers):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            sender.bind((f"127.1.{router // 250}.{router % 250 + 1}", 9996))
            for datagram in datagrams:
                sender.sendto(datagram, (listener.host, PORT))
        if router % at_once == 0:
            eventually(has_read_all, "the listener to catch up", every=0.001)


def test_ten_thousand_routers_with_four_source_ids_fit_in_memory_and_outlast_a_restart(cluster):
    listener, source_ids = Listener(cluster, "netflow", allow=ROUTERS), (256, 512, 768)
    flow = FLOW | {SAMPLER: 3} | {(1000 + n, 1): 0 for n in range(20)}
    rate = options(9, {SYSTEM_SCOPE: 1, SAMPLER: 3, SAMPLER_INTERVAL: 100}, source_id=6)
    before = cluster.memory_mib(PEER, "RssAnon")
    send_from_each(listener, 10_000, rate, *(message(9, it, template(9, 300, flow), template(9, 301, flow)) for it in source_ids))
    assert listener.settled() == {}
    grown = cluster.memory_mib(PEER, "RssAnon") - before
    print(f"the peer grew by {grown:.1f} MiB")
    assert grown < 48
    assert terminate(cluster) == 0
    cluster.restart(PEER)
    for source_id in source_ids:
        send_from_each(listener, 10_000, message(9, source_id, data(300, flow)))
        counts = listener.settled()
    assert counts == {"received": 30_000, "stored": 30_000}
    assert listener.rows("SELECT count(DISTINCT exporter), sum(bytes) FROM t") == [[10_000, 30_000 * 100_000]]


def test_past_the_limit_the_newcomers_are_counted_and_logged(cluster, tmp_path):
    listener, log = Listener(cluster, "netflow", allow=ROUTERS), tmp_path / "log"
    cluster.kill(PEER)
    with log.open("w") as errors:
        peer = cluster.restarted[PEER] = subprocess.Popen(cluster.peers[PEER]["argv"], stderr=errors)
    cluster.peers[PEER]["pid"] = peer.pid
    cluster.dead.remove(PEER)
    eventually(lambda: cluster.ask("SELECT 1", peer=PEER), "the peer to answer")

    widest = FLOW | {(1000 + n, 1): 0 for n in range(124)}
    send_from_each(listener, 1500, message(10, 1, *(template(10, 300 + n, widest) for n in range(32))))
    refused = listener.settled()["too_many_exporters"]
    for _ in range(2):
        send_from_each(listener, 1500, message(10, 1, data(300, widest)))
    stored = 2 * (1500 - refused)
    assert listener.settled() == {"received": stored, "stored": stored, "too_many_exporters": 3 * refused} and refused < 500
    assert listener.rows("SELECT count(*) FROM t WHERE exporter LIKE '127.1.0.%'") == [[2 * 250]]
    assert "no room for more exporters" in log.read_text()
