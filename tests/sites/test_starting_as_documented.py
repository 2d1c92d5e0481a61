"""The defaults in a peer's file, its version, the log as JSON, and `host` when it is run again. Promises 198, 202 and 233."""
import json
import os
import secrets
import subprocess
from pathlib import Path

from cluster import PATIENCE, Cluster, eventually, own_address, program
from installation import Installation

MINUTE, DAY = 60_000, 86_400_000
DEFAULTS = {"grace_ms": 15 * MINUTE, "slow_ms": 5 * MINUTE, "stripe_age_ms": 30 * MINUTE, "loose_stripes": 256, "trash_ms": DAY, "scrub_ms": DAY,
            "expiry_delay_ms": 30_000, "stash_mib": 1024, "repair_mib_s": 8, "post_from_appends_s": 15, "linger_ms": 5 * MINUTE,
            "mirrors": 1, "mirror_days": 35}


def complaint(*argv):
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=PATIENCE, check=False)
    assert done.returncode == 1
    return done.stderr


def test_init_writes_the_defaults_and_a_file_of_an_unknown_version_is_refused(binary, tmp_path):
    plan = Installation(binary, tmp_path, 14)
    plan.lay_out()
    file = json.loads(plan.file(1).read_text())
    assert {key: file["peer"]["settings"].get(key) for key in DEFAULTS} == DEFAULTS
    plan.file(1).write_text(json.dumps(file | {"version": 99}))
    assert "version" in complaint(binary, "peer", "--config", plan.file(1)).replace(str(tmp_path), "")
    assert not Path(file["dir"]).exists()


def test_each_line_of_the_log_is_an_object_with_the_four_keys(cluster, tmp_path):
    cluster.kill(13)
    with (log := tmp_path / "log").open("w") as file, program(*cluster.peers[13]["argv"], "--log-format", "json", stderr=file) as peer:
        eventually(lambda: cluster.ask("SELECT 1", peer=13), "the peer to answer")
        peer.terminate()
        peer.wait(PATIENCE)
    cluster.restart(13)
    events = list(map(json.loads, log.read_text().splitlines()))
    assert len(events) > 1 and all(event.keys() >= {"timestamp", "level", "target", "message"} for event in events)


def test_host_needs_neither_seed_nor_token_again_and_refuses_a_directory_in_use(binary, tmp_path):
    address, cluster, described = own_address(), Cluster(binary, tmp_path), tmp_path / "cluster.json"
    host, cluster.token = [binary, "host", "--dir", tmp_path], secrets.token_hex(16)
    founding = ["--seed", f"{address}:7399", "--address", address, "--machines", 1, "--peers", 14]
    tokens = {"SHARDCOUNT_JOIN_TOKEN": secrets.token_hex(16), "SHARDCOUNT_TOKEN": cluster.token}
    for flags, variables, sql in (founding, tokens, "CREATE OR REPLACE VIEW kept AS SELECT 7"), ([], {}, "SELECT * FROM kept"):
        with program(*host, *flags, env=os.environ | variables) as running:
            eventually(described.exists, "cluster.json")
            cluster.peers = cluster.peers or json.loads(described.read_text())["peers"]
            answer = eventually(lambda sql=sql: cluster.ask(sql), "an answer")
            assert "running already" in complaint(*host)
            running.terminate()
            running.wait(PATIENCE)
    assert answer["rows"] == [[7]]
