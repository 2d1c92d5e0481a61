"""A record with a sound checksum that does not decode stops its peer, which says why and changes no file."""
import ctypes
import struct

import pytest
from golden_cluster import RELEASES, STAMP, Golden, tended

from cluster import PATIENCE

HEAD, MARKER = 12, 8
FILES = ["log/*", "fragments/[0-9]*", *(f"catalog/{name}" for name in ("checkpoint", "log", "roster", "tokens", "periods", "panels"))]


def with_one_more_field(content, start):
    """The file, with a byte added to the record at `start`, under a sound checksum."""
    end = start + HEAD + struct.unpack_from("<I", content, start)[0]
    payload, xxh3 = content[start + HEAD:end] + b"\0", ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype = ctypes.c_uint64
    return content[:start] + struct.pack("<IQ", len(payload), xxh3(payload, ctypes.c_size_t(len(payload)))) + payload + content[end:]


@pytest.fixture
def golden(binary, tmp_path_factory):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), RELEASES[0])) as cluster:
        yield cluster


@pytest.mark.parametrize("pattern", FILES)
def test_the_peer_stops_and_changes_no_file(golden, pattern):
    peer = next(voter for voter in golden.facts["voters"] if list(golden.peers[voter]["dir"].glob(pattern)))
    home = golden.peers[peer]["dir"]
    contents = lambda: {path: path.read_bytes() for path in home.rglob("*") if path.is_file()}
    file = min(home.glob(pattern))
    sound = file.read_bytes()
    start = STAMP + {"log": MARKER, "fragments": 0, "catalog": HEAD + sound[STAMP]}[file.parent.name]
    file.write_bytes(with_one_more_field(sound, start))
    (home / "fragments").mkdir(exist_ok=True)
    (home / "fragments/unfinished").touch()
    before = contents()
    golden.launch(peer)
    assert golden.restarted[peer].wait(PATIENCE) == 1
    assert f"{file.relative_to(home)} was written by another version of Shardcount" in golden.log(peer).read_text()
    assert contents() == before
