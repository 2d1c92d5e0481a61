"""What one binary can show of upgrades. `crates/peer/src/upgrade/tests.rs` moves the gate, and the promise check runs two binaries."""
import ctypes
import json
import struct
import subprocess
from pathlib import Path

import pytest

from cluster import PATIENCE, eventually, refused
from versions.upgrading import NEWEST


def step(cluster, name, version, **options):
    return cluster.request(f"/v1/upgrade/{name}", json.dumps({"version": version}), **options)


def test_status_and_metrics_show_the_versions(cluster):
    release = subprocess.check_output([cluster.binary, "--version"], text=True).split()[1]
    versions = {"active": NEWEST, "floor": NEWEST, "binaries": [{"release": release, "version": NEWEST, "count": 14}]}
    assert cluster.status()["versions"] == cluster.request("/v1/upgrade") == versions
    for path, prefix, count in ("/metrics", "shardcount", 1), ("/metrics/cluster", "shardcount_cluster", 14):
        lines = [f"{prefix}_version_active {NEWEST}", f"{prefix}_version_floor {NEWEST}",
                 f'{prefix}_binaries{{release="{release}",version="{NEWEST}"}} {count}']
        assert set(lines) <= set(cluster.request(path).splitlines())
    assert f"{release}, with version {NEWEST}, on 14 of the peers" in cluster.command("upgrade", "status")


def test_no_step_leads_to_a_version_that_the_peers_lack(cluster):
    assert f"14 of the peers last ran a binary without version {NEWEST + 1}" in refused(step, cluster, "activate", NEWEST + 1).message
    for name, version in ("finalize", NEWEST + 1), ("revert", NEWEST - 1), ("activate", NEWEST - 1), ("activate", 70_000), ("undo", NEWEST):
        assert refused(step, cluster, name, version).code == "bad_request"
    reader = cluster.command("token", "create", "reader", "--role", "read").strip()
    assert refused(step, cluster, "activate", NEWEST, token=reader).code == "forbidden"
    for name in "activate", "revert", "finalize":
        assert f"Version {NEWEST} is active, and version {NEWEST} is final." in cluster.command("upgrade", name)


@pytest.mark.parametrize(("floor", "done_with_it"), [(NEWEST, "activated"), (NEWEST + 1, "finalized")])
def test_a_binary_that_is_too_old_does_not_start_and_changes_no_file(cluster, floor, done_with_it):
    gate, why = bytes([NEWEST + 1, floor]), f"has {done_with_it} version {NEWEST + 1}"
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
