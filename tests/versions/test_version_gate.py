"""What one binary can show of upgrades. `crates/peer/src/upgrade/tests.rs` moves the gate, and the promise check runs two binaries."""
import ctypes
import json
import struct
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import PATIENCE, eventually, refused

ROOT = Path(__file__).resolve().parents[2]


def step(cluster, name, version, **options):
    return cluster.request(f"/v1/upgrade/{name}", json.dumps({"version": version}), **options)


def test_status_and_metrics_show_the_versions(cluster):
    release = subprocess.check_output([cluster.binary, "--version"], text=True).split()[1]
    versions = {"active": 2, "floor": 2, "binaries": [{"release": release, "version": 2, "count": 14}]}
    assert cluster.status()["versions"] == cluster.request("/v1/upgrade") == versions
    for path, prefix, count in ("/metrics", "shardcount", 1), ("/metrics/cluster", "shardcount_cluster", 14):
        lines = [f"{prefix}_version_active 2", f"{prefix}_version_floor 2", f'{prefix}_binaries{{release="{release}",version="2"}} {count}']
        assert set(lines) <= set(cluster.request(path).splitlines())
    assert f"{release}, with version 2, on 14 of the peers" in cluster.command("upgrade", "status")


def test_no_step_leads_to_a_version_that_the_peers_lack(cluster):
    assert "14 of the peers last ran a binary without version 3" in refused(step, cluster, "activate", 3).message
    for name, version in ("finalize", 3), ("revert", 1), ("activate", 1), ("activate", 70_000), ("undo", 2):
        assert refused(step, cluster, name, version).code == "bad_request"
    reader = cluster.command("token", "create", "reader", "--role", "read").strip()
    assert refused(step, cluster, "activate", 2, token=reader).code == "forbidden"
    for name in "activate", "revert", "finalize":
        assert "Version 2 is active, and version 2 is final." in cluster.command("upgrade", name)


@pytest.mark.parametrize(("gate", "why"), [(b"\3\2", "has activated version 3"), (b"\3\3", "has finalized version 3")])
def test_a_binary_that_is_too_old_does_not_start_and_changes_no_file(cluster, gate, why):
    peer = cluster.most_dispensable(1)[0]
    home = Path(cluster.peers[peer]["dir"])
    contents = lambda: {path: path.read_bytes() for path in home.rglob("*") if path.is_file()}
    eventually((file := home / "upgrade/gate").exists, "the gate on disk")
    cluster.kill(peer)
    sound, xxh3 = file.read_bytes(), ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype = ctypes.c_uint64
    file.write_bytes(sound[:-10] + struct.pack("<Q", xxh3(gate, ctypes.c_size_t(2))) + gate)
    before = contents()
    done = subprocess.run(cluster.peers[peer]["argv"], capture_output=True, text=True, timeout=PATIENCE, check=False)
    assert done.returncode == 1
    assert why in done.stderr
    assert contents() == before
    file.write_bytes(sound)
    cluster.restart(peer)


def test_the_made_up_next_version_still_fits_the_source():
    subprocess.run([sys.executable, ROOT / "tools/next_version.py", "--check", ROOT], check=True)
