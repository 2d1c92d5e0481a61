"""Makes datagrams of NetFlow, IPFIX and sFlow. Nothing here is copied from a capture."""
import ipaddress
import struct
import time
from collections.abc import Mapping, Sequence

Field = tuple[int, int]
Record = Mapping[Field, int | bytes]
Set = tuple[int, bytes]

NOW = int(time.time())

# NetFlow v9 and IPFIX: each field is its number and its length.
BYTES, PACKETS, PROTOCOL, SRC_PORT, SRC, IN, DST_PORT, DST, OUT = (1, 4), (2, 4), (4, 1), (7, 2), (8, 4), (10, 4), (11, 2), (12, 4), (14, 4)
INTERVAL, SAMPLER, SAMPLER_INTERVAL, SELECTOR, TAKEN, SKIPPED = (34, 4), (48, 4), (50, 4), (302, 4), (305, 4), (306, 4)
TEMPLATE, DOMAIN, FRAME_SIZE, FRAME = (145, 2), (149, 4), (312, 2), (315, 65535)
SYSTEM_SCOPE, TEMPLATE_SCOPE = (1, 4), (5, 2)  # of version 9


def ip(text: str) -> bytes:
    return ipaddress.ip_address(text).packed


FLOW: dict[Field, int | bytes] = {SRC: ip("192.0.2.1"), DST: ip("198.51.100.2"), BYTES: 1000, PACKETS: 2}


def padded(content: bytes) -> bytes:
    return content + bytes(-len(content) % 4)


def data(number: int, *records: Record) -> Set:
    def value(length: int, it: int | bytes) -> bytes:
        it = it if isinstance(it, bytes) else it.to_bytes(length, "big")
        return bytes([len(it)]) + it if length == 65535 else it

    return number, b"".join(value(length, it) for record in records for (_, length), it in record.items())


def template(version: int, number: int, record: Record, scopes: int = 0) -> Set:
    """With scopes, which are the first so many fields, it is a template of options."""
    fields = b"".join(struct.pack(">HH", *field) for field in record)
    if not scopes:
        return {9: 0, 10: 2}[version], struct.pack(">HH", number, len(record)) + fields
    sizes = (4 * scopes, 4 * (len(record) - scopes)) if version == 9 else (len(record), scopes)
    return {9: 1, 10: 3}[version], struct.pack(">HHH", number, *sizes) + fields


def message(version: int, source_id: int, *sets: Set, sequence: int = 0, sent: int = NOW) -> bytes:
    body = b"".join(struct.pack(">HH", number, 4 + len(padded(content))) + padded(content) for number, content in sets)
    if version == 9:
        return struct.pack(">HHIIII", 9, len(sets), 5_000_000, sent, sequence, source_id) + body
    return struct.pack(">HHIII", 10, 16 + len(body), sent, sequence, source_id) + body


def flows(version: int, *records: Record, source_id: int = 1, number: int = 300, sequence: int = 0, sent: int = NOW) -> bytes:
    return message(version, source_id, template(version, number, records[0]), data(number, *records), sequence=sequence, sent=sent)


def options(version: int, *records: Record, source_id: int = 1, scopes: int = 1) -> bytes:
    return message(version, source_id, template(version, 256, records[0], scopes), data(256, *records))


def version_5(count: int = 1, sampling: int = 0, sequence: int = 0) -> bytes:
    """So many flows of 2 packets and 1,000 bytes, which took 7 seconds and ended 3 seconds ago."""
    numbers = struct.pack(">2H4I2HxBBx2H4x", 11, 12, 2, 1000, 4_990_000, 4_997_000, 5000, 443, 0x12, 6, 64501, 64502)
    return struct.pack(">2H4I2H", 5, count, 5_000_000, NOW, 0, sequence, 0, sampling) + count * (ip("192.0.2.1") + ip("198.51.100.2") + bytes(4) + numbers)


def udp(source: str = "192.0.2.1", destination: str = "198.51.100.2", length: int = 1000) -> bytes:
    """The first bytes of an IP packet of this length, from port 5000 to 53."""
    if ":" in source:
        header = struct.pack(">IHBB", 6 << 28, length - 40, 17, 64)
    else:
        header = struct.pack(">BBHIBBH", 0x45, 0, length, 0, 64, 17, 0)
    header += ip(source) + ip(destination)
    return header + struct.pack(">4H", 5000, 53, length - len(header), 0)


def ethernet(packet: bytes, vlan: int | None = None, labels: Sequence[int] = ()) -> bytes:
    kind = 0x8847 if labels else {4: 0x0800, 6: 0x86DD}[packet[0] >> 4]
    tag = b"" if vlan is None else struct.pack(">HH", 0x8100, vlan)
    stack = b"".join(words(label << 12 | (place == len(labels)) << 8 | 64) for place, label in enumerate(labels, 1))
    return bytes.fromhex("020000000001 020000000002") + tag + struct.pack(">H", kind) + stack + packet


# sFlow

def words(*values: int) -> bytes:
    return struct.pack(f">{len(values)}I", *values)


def tagged(kind: int, content: bytes) -> bytes:
    return words(kind, len(content)) + content


def raw_header(frame: bytes, length: int = 1018) -> bytes:
    return tagged(1, words(1, length, 4, len(frame)) + padded(frame))


def gateway(own_as: int, source_as: int, path: Sequence[int] = ()) -> bytes:
    segments = words(1, 2, len(path), *path) if path else words(0)
    return tagged(1003, words(1) + ip("203.0.113.1") + words(own_as, source_as, source_as) + segments + words(0, 100))


def sflow(*records: bytes, interfaces: tuple[int, int] = (1, 2), expanded: bool = False, rate: int = 100, sequence: int = 1) -> bytes:
    """One sample."""
    into, out = interfaces
    head = words(1, 0, into, rate, 100, 0, 0, into, 0, out) if expanded else words(1, into, rate, 100, 0, into, out)
    return words(5, 1) + ip("203.0.113.9") + words(0, sequence, 1000, 1) + tagged(3 if expanded else 1, head + words(len(records)) + b"".join(records))
