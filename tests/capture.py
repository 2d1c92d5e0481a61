"""A packet capture with known flows, for real exporters to read."""
import ipaddress
import struct
from collections import namedtuple

Flow = namedtuple("Flow", "src_ip dst_ip src_port dst_port protocol packets length")
TCP, UDP = 6, 17
ETHERNET_BYTES = 18  # its header and its checksum
BEGINS = 1_798_000_000
FLOWS = [
    Flow(f"10.0.{n}.1", f"198.51.100.{n}", 40000 + n, 443, TCP, 1 + n % 5, 100 + 10 * n) if n % 3 else
    Flow(f"2001:db8::{n + 1:x}", "2001:db8:1::53", 40000 + n, 53, UDP, 2, 200 + n)
    for n in range(90)
]


def frame(flow):
    """One of its packets, whose length counts from the IP header."""
    source, destination = map(ipaddress.ip_address, flow[:2])
    if source.version == 4:
        kind, head = 0x0800, struct.pack("!BBHIBBH", 0x45, 0, flow.length, 0, 64, flow.protocol, 0)
    else:
        kind, head = 0x86DD, struct.pack("!IHBB", 6 << 28, flow.length - 40, flow.protocol, 64)
    head += source.packed + destination.packed
    rest = struct.pack("!8xBBH4x", 5 << 4, 0x10, 1000) if flow.protocol == TCP else struct.pack("!H2x", flow.length - len(head))
    packet = head + struct.pack("!HH", flow.src_port, flow.dst_port) + rest
    return b"\2\0\0\0\0\1\2\0\0\0\0\2" + struct.pack("!H", kind) + packet.ljust(flow.length, b"\0")


def write(path, then=()):
    """Each flow's packets are a second apart, from BEGINS on."""
    packets = [(second, frame(flow)) for second in range(5) for flow in FLOWS if second < flow.packets]
    packets += [(5, frame(flow)) for flow in then]
    records = (struct.pack("<4I", BEGINS + second, 0, len(data), len(data)) + data for second, data in packets)
    path.write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records))
    return path
