"""A founding goes ahead without a missing peer after a minute, even if the voters stutter in every minute (bug 3052)."""
import json
import shutil
import time

from core_tools import attempt
from installation import Installation

STARTED, STUTTERS = range(14), 12


def test_a_stutter_does_not_begin_the_wait_anew(binary, tmp_path):
    cluster = Installation(binary, tmp_path / "plan", 1, len(STARTED))
    cluster.lay_out()
    # The missing peer is no seed, since a founding needs all of those.
    for file in map(cluster.file, STARTED):
        content = json.loads(file.read_text())
        content["peer"]["settings"]["catalog"]["expected_peers"] += 1
        file.write_text(json.dumps(content))
    try:
        cluster.restart(*STARTED, wait=False)
        for _ in range(STUTTERS):
            next_stutter = time.monotonic() + 25
            while time.monotonic() < next_stutter:
                if attempt(cluster.request, "/v1/ready", peer=0) == {}:
                    return
                time.sleep(1)
            with cluster.while_frozen(*STARTED):
                time.sleep(1.5)
        raise AssertionError(f"no cell was formed between {STUTTERS} stutters")
    finally:
        cluster.stop()
        shutil.rmtree(cluster.directory)
