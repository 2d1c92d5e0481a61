"""A key that is `null` in a peer's file has its default."""
import json

from installation import Tally, install  # noqa: F401


def test_a_peer_starts_with_null_keys(install):
    cluster = install(1, 14)
    cluster.kill(0)
    file = json.loads(cluster.file(0).read_text()) | dict.fromkeys(["may_drag", "listeners", "plaintext"])
    file["peer"]["settings"] = None
    cluster.file(0).write_text(json.dumps(file))
    cluster.restart(0)
    Tally(cluster).add(peer=0)
