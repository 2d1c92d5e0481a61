"""NetFlow version 5 has no templates, and gives its sampling rate in each header."""
import subprocess

from datagrams import NOW, version_5

import capture
from cluster import PATIENCE
from listening import Listener


def test_every_column_is_filled_and_a_cut_record_is_counted(cluster):
    listener = Listener(cluster, "netflow")
    listener.send(version_5(30, sampling=1 << 14 | 100), version_5(2, sampling=100, sequence=30)[:-4])
    assert listener.settled() == {"received": 31, "stored": 31, "malformed": 1}
    expected = {"in_interface": 11, "out_interface": 12, "protocol": 6, "src_ip": "192.0.2.1", "src_port": 5000, "src_asn": 64501,
                "dst_ip": "198.51.100.2", "dst_port": 443, "dst_asn": 64502, "tcp_flags": 0x12, "bytes": 100_000, "packets": 200,
                "sampling": 100, "duration_ms": 7000, "extract(epoch FROM ts)::BIGINT": NOW - 3}
    assert listener.rows(f"SELECT {', '.join(f'max({name})' for name in expected)} FROM t") == [list(expected.values())]


def test_softflowd(cluster, tmp_path):
    listener = Listener(cluster, "netflow")
    capture.write(tmp_path / "in.pcap")
    subprocess.run(["softflowd", "-d", "-r", "in.pcap", "-n", listener.address, "-c", "none", "-v", "5"], cwd=tmp_path, check=True, timeout=PATIENCE)
    sent = [flow for flow in capture.FLOWS if "." in flow.src_ip]
    assert listener.settled() == {"received": len(sent), "stored": len(sent)}
    expected = sorted([flow.src_ip, flow.src_port, flow.packets, flow.packets * flow.length] for flow in sent)
    assert sorted(listener.rows("SELECT src_ip, src_port, sum(packets), sum(bytes) FROM t GROUP BY 1, 2")) == expected
