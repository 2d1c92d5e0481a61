"""A cluster is put back to cold copies and works on. A voter that was not put back takes nothing from it when it returns."""
import os
import shutil
from pathlib import Path

import pytest

from cluster import eventually

LATE, EVERYONE = 5, range(15)
RESTORED = [peer for peer in EVERYONE if peer != LATE]
ROWS = "k,g,v\n" + "a,1,1\n" * 10


@pytest.mark.parametrize("blackout", [False, True], ids=["to_a_leader", "with_all_others"])
def test_a_voter_from_before_a_restore_takes_back_no_later_append(start_cluster, tmp_path, blackout):
    cluster = start_cluster(peers=15, flags=["--grace-seconds", 900])
    directory = lambda peer: Path(cluster.peers[peer]["dir"])
    counts = lambda peer: [eventually(lambda: cluster.rows(f"SELECT count(*) FROM {table}", peer=peer), "an answer") for table in "tu"]
    for table in "tu":
        cluster.ask(f"CREATE TABLE {table} (k VARCHAR, g BIGINT, v BIGINT)")
    cluster.deliver("t", ROWS)
    cluster.kill(*EVERYONE)
    for peer in RESTORED:
        shutil.copytree(directory(peer), tmp_path / str(peer))
    cluster.restart(*EVERYONE)

    # Life after the backup: many elections, and enough log for a checkpoint.
    for _ in range(22):
        leader = int(eventually(lambda: cluster.status()["catalog"]["leader"], "a leader")[1:])
        cluster.kill(leader)
        cluster.restart(leader)
        cluster.deliver("t", ROWS)
    checkpoint = directory(LATE) / "catalog/checkpoint"
    before = checkpoint.read_bytes()
    grow = lambda: cluster.ask(f"CREATE OR REPLACE VIEW w AS SELECT count(*) FROM t WHERE k = '{os.urandom(20_000).hex()}'")
    eventually(lambda: grow() and checkpoint.read_bytes() != before, "a new checkpoint")

    cluster.kill(*EVERYONE)
    for peer in RESTORED:
        shutil.rmtree(directory(peer))
        shutil.copytree(tmp_path / str(peer), directory(peer))
    cluster.restart(*RESTORED)
    for _ in range(3):
        cluster.deliver("u", ROWS)
    assert counts(0) == [[[10]], [[30]]]

    if blackout:
        cluster.kill(*RESTORED)
    cluster.restart(*(EVERYONE if blackout else [LATE]))
    assert counts(LATE) == counts(0) == [[[10]], [[30]]]
    assert cluster.status(peer=LATE)["catalog"]["lost_snapshot"]
