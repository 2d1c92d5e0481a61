"""A listener fills the columns that its `columns` and `fields` name."""
import json
import struct
import subprocess
from pathlib import Path

import pytest

from cluster import PATIENCE
from listeners.datagrams import FLOW, data, flows, ip, message
from listening import PEER, Listener, terminate

NAT_V4, NAT_V6, NAT_PORT, OBSERVED, ASA_ADDRESS = (225, 4), (281, 16), (227, 2), (323, 8), (40001, 4)


def with_columns(cluster, protocol, columns, /, **settings):
    listener = Listener(cluster, protocol, **settings)
    for column in columns.split(", "):
        cluster.ask(f"ALTER TABLE {listener.table} ADD COLUMN {column}")
    return listener


def test_constants_go_into_every_row_and_a_wrong_one_costs_no_record(cluster):
    constants = {"switch_id": 17, "region": "west", "core": True, "host": "sw17", "rack": "no number", "missing": 1}
    listener = Listener(cluster, "syslog_udp", columns=constants)
    for column in "switch_id INT", "region VARCHAR", "core BOOLEAN", "rack INT":
        cluster.ask(f"ALTER TABLE {listener.table} ADD COLUMN {column}")
    listener.send(b"<13>one", b"<13>two")
    assert listener.answer("SELECT switch_id, region, core, host, rack, count(*) FROM t GROUP BY 1, 2, 3, 4, 5") == [[17, "west", True, "sw17", None, 2]]


@pytest.mark.parametrize("version", [9, 10])
def test_a_nat_event_keeps_its_public_address(cluster, version):
    fields = {"225": "nat_ip", "281": "nat_ip", "227": "nat_port", "323": "observed"}
    listener = with_columns(cluster, "netflow", "nat_ip VARCHAR, nat_port INT, observed TIMESTAMP", fields=fields)
    event = FLOW | {NAT_V4: ip("203.0.113.9"), NAT_V6: bytes(16), NAT_PORT: 12345, OBSERVED: 1_799_000_000_000}
    listener.send(flows(version, event, event | {NAT_V4: 0, NAT_V6: ip("2001:db8::9")}), flows(version, FLOW, number=301, sequence=2))
    assert listener.answer("SELECT nat_ip, min(nat_port), CAST(min(extract(epoch FROM observed)) AS BIGINT) FROM t GROUP BY 1 ORDER BY 1") == [
        ["2001:db8::9", 12345, 1_799_000_000], ["203.0.113.9", 12345, 1_799_000_000], [None, None, None]]


def test_a_vendors_element_is_told_from_others_of_its_number_also_after_a_restart(cluster):
    fields = {"32473:225": "own", "225": "nat_ip", "40001": {"column": "nat_ip", "as": "address"}}
    listener = with_columns(cluster, "netflow", "nat_ip VARCHAR, own BIGINT", fields=fields)
    template = 2, struct.pack(">2H2HI2HI4H", 300, 4, 0x8000 | 225, 2, 9, 0x8000 | 225, 3, 32473, *NAT_V4, 1, 4)
    record = data(300, {(0, 2): 5, (0, 3): 7, NAT_V4: ip("203.0.113.9"), (1, 4): 1000})
    with listener.senders(["127.0.0.1"]) as [send]:
        send(message(10, 1, template, record))
        send(flows(9, FLOW | {ASA_ADDRESS: ip("203.0.113.1")}, source_id=2))
        listener.settled()
        assert terminate(cluster) == 0
        cluster.restart(PEER)
        send(message(10, 1, record, sequence=1))
    assert listener.answer("SELECT nat_ip, sum(own), sum(bytes) FROM t GROUP BY 1 ORDER BY 1") == [["203.0.113.1", None, 1000], ["203.0.113.9", 14, 2000]]


@pytest.mark.parametrize("settings, words", [
    ({"fields": {"nat": "nat_ip"}}, "not the number of an element"),
    ({"fields": {"225": {"column": "a", "as": "colour"}}}, "address, text or number"),
    ({"fields": {"225": "a"}, "columns": {"a": 1}}, "in both"),
    ({"fields": {"225": "a"}, "protocol": "sflow"}, "only a listener for netflow"),
    ({"fields": {"225": "wrap_key"}}, "choose another column"),
    ({"columns": {"a": [1]}}, "must be a number, a string"),
])
def test_a_wrong_setting_is_named(cluster, tmp_path, settings, words):
    argv = cluster.peers[PEER]["argv"]
    file = json.loads(Path(argv[argv.index("--config") + 1]).read_text())
    listener = {"protocol": "netflow", "listen": "127.0.0.1:0", "allow": ["127.0.0.1"]} | settings
    (tmp_path / "peer.json").write_text(json.dumps(file | {"listeners": [listener]}))
    cluster.kill(PEER)
    ended = subprocess.run([cluster.binary, "peer", "--config", tmp_path / "peer.json"], capture_output=True, text=True, timeout=PATIENCE, check=False)
    cluster.restart(PEER)
    assert ended.returncode == 1 and words in ended.stderr


def test_a_time_past_the_year_9999_and_a_decimal_that_would_be_rounded_are_left_out(cluster):
    """Bug 3286."""
    columns = "seen TIMESTAMP, price DECIMAL(6,2), fee DECIMAL(6,2)"
    listener = with_columns(cluster, "netflow", columns, fields={"258": "seen"}, columns={"price": "0.120", "fee": "0.125"})
    listener.send(flows(10, *(FLOW | {(258, 8): millis} for millis in (1_799_053_200_000, 9 * 10**15))))
    assert listener.answer("SELECT count(*), count(seen), count(price), count(fee) FROM t") == [[2, 1, 2, 0]]
