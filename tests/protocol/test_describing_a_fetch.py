"""Describing the portal of a FETCH takes no rows off its cursor."""
import struct

from cluster import connect


def message(tag, *parts):
    body = b"".join(part.encode() + b"\0" if isinstance(part, str) else part for part in parts)
    return tag + struct.pack(">I", 4 + len(body)) + body


def test_only_an_execution_takes_rows(cluster):
    with connect(cluster.peers[0]["postgres"]) as link, link.makefile("rb") as replies:
        def exchange(*messages):
            """The values of the rows, with a "T" for each description."""
            link.sendall(b"".join(messages))
            values = []
            while True:
                tag, length = struct.unpack(">cI", replies.read(5))
                body = replies.read(length - 4)
                assert tag != b"E", body
                if tag == b"R" and body[-1] == 3:
                    link.sendall(message(b"p", cluster.token))
                elif tag in (b"D", b"T"):
                    values.append(body[6:].decode() if tag == b"D" else "T")
                elif tag == b"Z":
                    return values

        exchange(message(b"", struct.pack(">I", 3 << 16), "user", "admin", "database", "shardcount", ""))
        exchange(message(b"Q", "BEGIN; DECLARE numbers CURSOR FOR SELECT i FROM generate_series(1, 3) AS i ORDER BY i"))
        describe = message(b"P", "", "FETCH 2 numbers", bytes(2)), message(b"B", "", "", bytes(6)), message(b"D", b"P", "")
        assert exchange(*describe, message(b"S")) == ["T"]
        assert exchange(*describe, message(b"E", "", bytes(4)), message(b"S")) == ["T", "1", "2"]
        assert exchange(message(b"Q", "FETCH ALL numbers")) == ["T", "3"]
