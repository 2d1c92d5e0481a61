"""A cluster is put back to cold copies and works on. A voter that was not put back takes nothing from it when it returns."""
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from cluster import PATIENCE, eventually
from known_issues import open_bug
from recovery.restoring import above_all, declare

LATE, EVERYONE = 5, range(15)
RESTORED = [peer for peer in EVERYONE if peer != LATE]
ROWS = "k,g,v\n" + "a,1,1\n" * 10


class NoAnswer(AssertionError):
    """A peer has refused a query for all of the time that is allowed."""


def with_lasting_voters(cluster):
    """Founds it anew, so that no voter is replaced for its silence, however long a restart takes."""
    everyone, file = range(len(cluster.peers)), cluster.directory / "config/p0.json"
    usual = file.read_text()
    founding = json.loads(usual)
    founding["peer"]["settings"]["catalog"]["voter_grace_ms"] = 3_600_000
    cluster.kill(*everyone)
    for peer in cluster.peers:
        shutil.rmtree(peer["dir"])
    file.write_text(json.dumps(founding))
    cluster.restart(*everyone, wait=False)
    subprocess.run([cluster.binary, "found", "--config", file], check=True, capture_output=True, timeout=PATIENCE)
    # The catalog keeps the founder's figure. That in the file is how long this peer waits for silent voters after a blackout.
    file.write_text(usual)
    eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
    cluster.await_whole()
    return cluster


@pytest.mark.parametrize("how, appends, off, new_voters",
                         [("alone", 3, 0, False), pytest.param("paused", 3, 0, False, marks=open_bug(334, every_time=False, raises=NoAnswer)),
                          ("paused_and_declared", 3, 0, False), ("blackout", 3, 0, False), ("blackout", 3, 4, False), ("blackout", 400, 0, False), ("blackout", 400, 0, True)],
                         ids=["to_a_leader", "from_a_pause", "from_a_pause_with_the_command", "with_all_others", "with_eight_others", "to_a_longer_log", "to_voters_chosen_beyond_its_log"])
def test_a_voter_from_before_a_restore_takes_back_no_later_append(start_cluster, tmp_path, how, appends, off, new_voters):
    cluster = start_cluster(peers=15, flags=["--grace-seconds", 900])
    if new_voters:
        with_lasting_voters(cluster)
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

    after = above_all(cluster)
    (cluster.freeze if how.startswith("paused") else cluster.kill)(LATE)
    cluster.kill(*RESTORED)
    for peer in RESTORED:
        shutil.rmtree(directory(peer))
        shutil.copytree(tmp_path / str(peer), directory(peer))
    declare(cluster, RESTORED if how.endswith("declared") else (), after)
    cluster.restart(*RESTORED)
    for _ in range(appends):
        cluster.deliver("u", ROWS)
    assert counts(0) == [[[10]], [[10 * appends]]]

    if new_voters:
        voter = max(set(cluster.status()["catalog"]["voters"]) - {f"p{LATE}"})
        cluster.request(f"/v1/peers/{voter}/drain", "")
        eventually(lambda: {voter, f"p{LATE}"} & set(cluster.status()["catalog"]["voters"]) == {f"p{LATE}"}, "a new voter")
        cluster.command("drain", "--cancel", voter)
    if how == "blackout":
        cluster.kill(*RESTORED)
        cluster.restart(*EVERYONE[off:])
    else:
        (cluster.thaw if how.startswith("paused") else cluster.restart)(LATE)
    cluster.restart(*EVERYONE[:off])
    try:
        answers = counts(LATE), counts(0)
    except AssertionError as error:
        raise NoAnswer(error) from error
    assert answers[0] == answers[1] == [[[10]], [[10 * appends]]]
    if not how.endswith("declared"):
        eventually(lambda: cluster.status(peer=0)["catalog"]["lost_snapshot"], "the alarm")
    cluster.deliver("u", ROWS, peer=LATE)
    assert counts(LATE) == counts(0) == [[[10]], [[10 * appends + 10]]]


def test_a_peer_that_knew_later_voters_does_not_stop_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster(peers=16, flags=["--grace-seconds", 900])
    directory = lambda peer: Path(cluster.peers[peer]["dir"])
    cluster.ask("CREATE TABLE t (k VARCHAR, g BIGINT, v BIGINT)")
    cluster.kill(*range(16))
    for peer in range(16):
        shutil.copytree(directory(peer), tmp_path / str(peer))
    cluster.restart(*range(16))
    for _ in range(300):
        cluster.deliver("t", ROWS)
    voter = cluster.status()["catalog"]["voters"][3]
    cluster.command("drain", voter)
    cluster.command("drain", "--cancel", voter)
    late, = cluster.most_dispensable(1)

    cluster.kill(*range(16))
    restored = [peer for peer in range(16) if peer != late]
    for peer in restored:
        shutil.rmtree(directory(peer))
        shutil.copytree(tmp_path / str(peer), directory(peer))
    cluster.restart(*restored)
    cluster.deliver("t", ROWS)
    cluster.restart(late, wait=False)
    for _ in range(20):
        time.sleep(0.5)
        assert cluster.ask("SELECT count(*) FROM t", peer=restored[0], timeout_ms=5000)["rows"] == [[10]]
