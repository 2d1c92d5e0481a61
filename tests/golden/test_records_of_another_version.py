"""A record with a sound checksum that does not decode stops its peer, which says why and changes no file."""
import struct

import pytest
from golden_cluster import FIRST_RELEASE, RELEASES, STAMP, Golden, tended, xxh3

from cluster import PATIENCE

HEAD, MARKER = 12, 8
FILES = ["log/*", "fragments/[0-9]*", *(f"catalog/{name}" for name in ("checkpoint", "log", "roster", "tokens", "panels"))]
CASES = [(release, pattern) for release in RELEASES for pattern in FILES] + [(FIRST_RELEASE, "catalog/periods")]


def with_one_more_field(content, start):
    """The file, with a byte added to the record at `start`, under a sound checksum."""
    end = start + HEAD + struct.unpack_from("<I", content, start)[0]
    payload = content[start + HEAD:end] + b"\0"
    return content[:start] + struct.pack("<IQ", len(payload), xxh3(payload)) + payload + content[end:]


@pytest.fixture
def golden(binary, tmp_path_factory, release):
    with tended(Golden(binary, tmp_path_factory.mktemp("golden"), release)) as cluster:
        yield cluster


@pytest.mark.parametrize(("release", "pattern"), CASES, ids=lambda it: getattr(it, "name", it))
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
