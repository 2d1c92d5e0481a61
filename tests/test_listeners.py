"""Real senders of syslog, NetFlow, IPFIX and sFlow fill the ready-made tables, and whatever is not stored is counted."""
import contextlib
import itertools
import random
import re
import socket
import subprocess
from pathlib import Path

import pytest

import capture
from cluster import PATIENCE, connect, eventually, own_address, program
from listening import PEER, PORT, Listener


def run(*argv, **options):
    subprocess.run(list(map(str, argv)), check=True, timeout=PATIENCE, text=True, **options)


@pytest.mark.parametrize("transport", [["--udp"], ["--tcp"], ["--tcp", "--octet-count"]], ids="".join)
def test_logger_in_both_formats(cluster, transport):
    listener = Listener(cluster, "syslog_" + transport[0][2:])
    logger = ["logger", "--server", listener.host, "--port", PORT, *transport, "--id=42"]
    lines = "".join(f"port {n} is ünwell\n" for n in range(40))
    run(*logger, "--rfc3164", "-p", "daemon.err", "-t", "old", input=lines)
    run(*logger, "--rfc5424=notq", "-p", "local3.info", "-t", "new", "--msgid", "UP", "--sd-id", "port@1", "--sd-param", 'n="3"', input=lines)
    listener.await_stored(80)
    assert listener.rows("SELECT app, facility, severity, msgid, data, count(DISTINCT message), min(message) FROM t GROUP BY 1, 2, 3, 4, 5 ORDER BY 1") == [
        ["new", "local3", "info", "UP", '[port@1 n="3"]', 40, "port 0 is ünwell"],
        ["old", "daemon", "err", None, None, 40, "port 0 is ünwell"],
    ]
    recent = "ts BETWEEN now() - INTERVAL '1 hour' AND now()"
    assert listener.rows(f"SELECT sender, pid, count(host) FROM t WHERE {recent} GROUP BY 1, 2") == [["127.0.0.1", "42", 80]]
    for file in Path(cluster.peers[PEER]["dir"]).rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            assert not re.search(rb"<27>[A-Z][a-z]{2} [ \d]\d ", file.read_bytes())


def has_the_flows(listener, overhead=0):
    by_source = "SELECT src_ip, src_port, dst_port, protocol, sum(packets), sum(bytes) FROM t WHERE dst_port <> 9 GROUP BY 1, 2, 3, 4"
    expected = [
        [flow.src_ip, flow.src_port, flow.dst_port, flow.protocol, flow.packets, flow.packets * (flow.length + overhead)]
        for flow in capture.FLOWS
    ]
    destinations = {ip for [ip] in listener.rows("SELECT dst_ip FROM t GROUP BY 1")}
    return sorted(listener.rows(by_source)) == sorted(expected) and destinations == {flow.dst_ip for flow in capture.FLOWS}


@pytest.mark.parametrize("format", ["9", "10", "10 -A sec", "10 -A milli", "10 -A micro", "10 -A nano"])
def test_softflowd(cluster, tmp_path, format):
    listener = Listener(cluster, "netflow")
    capture.write(tmp_path / "in.pcap")
    run("softflowd", "-d", "-6", "-a", "-r", "in.pcap", "-n", listener.address, "-c", "none", "-v", *format.split(), cwd=tmp_path)
    listener.await_stored(len(capture.FLOWS))
    assert has_the_flows(listener)
    times = listener.rows(f"SELECT round(extract(epoch FROM ts) - {capture.BEGINS})::INT, duration_ms, packets FROM t GROUP BY 1, 2, 3 ORDER BY 3")
    assert times == [[second, 1000 * second, second + 1] for second in range(5)]


def pmacct(tmp_path, receiver):
    # It holds a datagram back until that is full.
    file = capture.write(tmp_path / "in.pcap", then=[capture.FLOWS[1]._replace(dst_port=9)] * 20)
    settings = {"plugins": "sfprobe", "sfprobe_receiver": receiver, "sampling_rate": 1,
                "pcap_savefile": file, "pcap_savefile_wait": "true", "pcap_savefile_delay": 1}
    (tmp_path / "pmacct.conf").write_text("".join(f"{key}: {value}\n" for key, value in settings.items()))
    return program("pmacctd", "-f", tmp_path / "pmacct.conf")


def test_pmacct_as_an_sflow_agent(cluster, tmp_path):
    listener = Listener(cluster, "sflow")
    with pmacct(tmp_path, listener.address):
        eventually(lambda: has_the_flows(listener, overhead=capture.ETHERNET_BYTES), "every packet, once")
    assert listener.counts().keys() == {"received", "stored"}


def test_the_recipe_for_rsyslog_follows_a_file_and_waits_for_a_peer_that_is_away(cluster, tmp_path):
    listener, log = Listener(cluster, "syslog_tcp"), tmp_path / "app.log"
    recipe = (Path(__file__).parent.parent / "deploy/rsyslog.conf").read_text().replace("192.0.2.7", listener.host)
    source = f'global(workDirectory="{tmp_path}") module(load="imfile") input(type="imfile" file="{log}" tag="app" severity="warning")\n'
    (tmp_path / "rsyslog.conf").write_text(source + recipe)
    log.write_text("".join(f"line {n}\n" for n in range(3000)))
    cluster.kill(PEER)
    with program("rsyslogd", "-n", "-f", tmp_path / "rsyslog.conf", "-i", "NONE"):
        eventually(lambda: list(tmp_path.glob("imfile-state*")), "rsyslog to take up the file")
        cluster.restart(PEER)
        stored = "SELECT severity, count(DISTINCT message) FROM t WHERE app = 'app' GROUP BY 1"
        eventually(lambda: listener.rows(stored) == [["warning", 3000]], "every line")
    # rsyslog may repeat a message when it reconnects, but the listener repeats none.
    eventually(lambda: listener.rows("SELECT count(*) FROM t") == [[listener.counts()["received"]]], "all that was sent, once")


def test_a_table_may_differ_from_the_ready_made_one_but_not_in_a_way_that_changes_values(cluster):
    listener = Listener(cluster, "syslog_udp", create=False)
    cluster.ask(f"CREATE TABLE {listener.table} (ts TIMESTAMP, app VARCHAR, pid INT, note VARCHAR)")
    listener.send(b"<13>1 - host app 7 - - text")
    listener.await_stored(1)
    listener.send(b"<13>1 - host app seven - - text")
    eventually(lambda: listener.counts() == {"received": 2, "stored": 1, "refused": 1}, "the record to be refused")
    assert listener.rows("SELECT max(app), sum(pid), count(note) FROM t") == [["app", 7, 0]]


def test_the_ready_made_rollups_answer(start_cluster, tmp_path):
    cluster = start_cluster(flags=["--stripe-seconds", 1])

    def await_coded(listener, *queries):
        for sql in queries:
            eventually(lambda: cluster.ask(sql.format(listener.table))["stats"]["routes"] == ["coded"], f"a rollup for {sql}")

    syslog = Listener(cluster, "syslog_udp")
    syslog.send(*(b"<%d>1 - host%d app%d - - - text" % (n % 8, n % 3, n % 2) for n in range(90)))
    await_coded(syslog, "SELECT host, count(*) FROM {} GROUP BY 1", "SELECT app, severity, count(*) FROM {} GROUP BY 1, 2")
    flows = Listener(cluster, "netflow")
    capture.write(tmp_path / "in.pcap")
    run("softflowd", "-d", "-r", "in.pcap", "-n", flows.address, "-c", "none", "-v", 9, cwd=tmp_path)
    await_coded(flows, *(f"SELECT {key}, sum(bytes) FROM {{}} GROUP BY 1" for key in ("protocol", "in_interface", "dst_asn")))


def test_strangers_and_nonsense_are_counted(cluster):
    listener = Listener(cluster, "syslog_udp", allow=["127.0.0.0/30"])
    listener.send(b"<13>stranger", b"<13>stranger", source="127.0.0.4")
    listener.send(b"\x16\x03\x01 no text", b"", b"<999>\0\x01", b"<13>not \xff UTF-8", source="127.0.0.3")
    listener.await_stored(1, not_allowed=2, malformed=3)

    listener = Listener(cluster, "syslog_tcp")
    with socket.create_connection((listener.host, PORT), PATIENCE, ("127.0.0.4", 0)) as stranger:
        assert stranger.recv(1) == b""
    with connect(listener.address) as sender:
        sender.sendall(b"<13>" + b"x" * 100_000 + b"\n<13>short\n99 <13>cut")
    listener.await_stored(1, not_allowed=1, malformed=2)
    with contextlib.ExitStack() as held:
        for _ in range(260):
            held.enter_context(connect(listener.address))
        eventually(lambda: listener.counts().get("too_many_connections") == 4, "the last four to be refused")


def test_every_record_of_a_flood_is_stored_or_counted(cluster):
    listener, flood = Listener(cluster, "syslog_udp", create=False, spool_mib=0), [b"<13>" + b"x" * 1000] * 20_000
    with cluster.while_frozen(PEER):
        listener.send(*flood)
    sent = len(flood)
    while "queue_full" not in listener.counts():
        assert sent < 1_000_000
        listener.send(*flood[:100])
        sent += 100
    listener.create()

    def settled():
        counts = listener.counts()
        return counts if counts.get("stored", 0) + counts["queue_full"] + counts["socket_full"] == sent else None

    assert [[eventually(settled, "the counts to add up")["stored"]]] == listener.rows("SELECT count(*) FROM t")


def test_records_are_stored_once_through_restarts_and_an_outage(cluster):
    listener, numbers = Listener(cluster, "syslog_tcp"), itertools.count()

    def send(count):
        with connect(listener.address) as sender:
            sender.sendall(b"".join(b"<13>%d\n" % next(numbers) for _ in range(count)))

    for _ in range(2):
        send(10)
        listener.await_stored(10)
        cluster.kill(PEER)
        cluster.restart(PEER, empty=True)
    with cluster.while_frozen(*range(7)):
        send(10)
        eventually(lambda: re.search(r'appends_total\{outcome="(?!ok|stale)', cluster.request("/metrics", peer=PEER)), "a failed append")
    # More than the queue holds, so the sender is made to wait.
    send(50_000)
    listener.await_stored(50_010)
    assert listener.rows("SELECT count(*), count(DISTINCT message) FROM t") == [[50_030, 50_030]]


def recorded(sender):
    """The first datagrams of a real sender."""
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind((own_address(), PORT))
        receiver.settimeout(PATIENCE)
        with sender("{}:{}".format(*receiver.getsockname())):
            return [receiver.recv(65536) for _ in range(3)]


@pytest.mark.parametrize("protocol", ["netflow", "sflow"])
def test_damaged_datagrams_harm_no_peer(cluster, tmp_path, protocol):
    listener, dice = Listener(cluster, protocol), random.Random(1)
    if protocol == "sflow":
        samples = recorded(lambda to: pmacct(tmp_path, to))
    else:
        capture.write(tmp_path / "in.pcap")
        softflowd = lambda version: lambda to: program("softflowd", "-d", "-r", "in.pcap", "-c", "none", "-n", to, "-v", version, cwd=tmp_path)
        samples = recorded(softflowd(9)) + recorded(softflowd(10))
    before = cluster.memory_mib(PEER, "VmHWM")
    for _ in range(100):
        datagrams = [bytearray(dice.choice(samples)) for _ in range(30)]
        for datagram in datagrams:
            for _ in range(dice.randrange(4)):
                datagram[dice.randrange(len(datagram))] = dice.choice([0, 1, 5, 255, dice.randrange(256)])
        listener.send(*datagrams)
        listener.counts()

    def settled():
        counts = listener.counts()
        return counts if counts["received"] == counts.get("stored", 0) + counts.get("queue_full", 0) else None

    counts = eventually(settled, "every record to be stored or dropped")
    assert counts["malformed"] and listener.rows("SELECT count(*) FROM t")[0][0] >= counts["stored"] > 0
    assert cluster.memory_mib(PEER, "VmHWM") < before + 64
