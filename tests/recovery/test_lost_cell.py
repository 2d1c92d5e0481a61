"""A cell that was founded in the lost end."""
import shutil
import subprocess
import time

import pytest

from cluster import eventually
from installation import Installation, within
from recovery.lost_end import PATIENT, LostEnd, ask, cells_now, given_up, status

NEWCOMERS = list(range(28, 42))


@pytest.fixture
def lost_cell(binary, tmp_path):
    cluster = Installation(binary, tmp_path / "cluster", 43, flags=["--cell-size", 14, *PATIENT])
    try:
        cluster.lay_out()
        cluster.restart(*range(28))
        eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
        # The catalog now knows that the newcomers' ids are given out, as it would if they had been invited.
        subprocess.run([binary, "invite", "--dir", cluster.directory, "--machine", f"{cluster.subnet}.99"], check=True, capture_output=True)
        time.sleep(10)
        ask(cluster, "CREATE TABLE t (a INT, b INT)")
        end = LostEnd(cluster)
        cluster.restart(*NEWCOMERS)
        assert sorted(cells_now(cluster)[-1]) == NEWCOMERS
        cluster.deliver("t", "a,b\n" + "1,2\n" * 50, peer=NEWCOMERS[0])
        yield cluster, end
    finally:
        cluster.stop()
        shutil.rmtree(cluster.directory)


@pytest.mark.parametrize("emptied", [pytest.param(True, id="one-empty-disk"), pytest.param(False, id="control")])
def test_rows_on_thirteen_running_peers_reach_the_trash(lost_cell, emptied):
    """Promises 84 and 191."""
    cluster, end = lost_cell
    cluster.kill(*NEWCOMERS)
    end.recover()
    cluster.restart(NEWCOMERS[0], empty=emptied)
    cluster.restart(*NEWCOMERS[1:])
    if emptied:
        eventually(lambda: status(cluster)["salvage"]["unreadable_rows"], "the search")
        assert "add peers" in cluster.command("status")
        ask(cluster, "PURGE TRASH")
        cluster.restart(42)

    assert within(60, lambda: given_up(cluster) == [("t", 50)]), (list(map(len, cells_now(cluster))), cluster.command("status"))


@pytest.mark.parametrize("restarted", [pytest.param(False, id="unlisted"), pytest.param(True, id="control-listed-again")])
def test_no_running_peer_with_given_up_rows_is_removed(lost_cell, restarted):
    """docs/recovery.md: until the search ends, "no running peer that has given-up rows can end a drain or be removed"."""
    cluster, end = lost_cell
    end.recover()
    if restarted:
        cluster.kill(*NEWCOMERS)
        cluster.restart(*NEWCOMERS)
    eventually(lambda: (now := cluster.status(peer=0))["catalog"]["complete"] and not now["stripes"]["degraded"], "a whole cluster")
    argv = lambda peer: [cluster.binary, "remove", f"p{peer}", "--cluster", cluster.directory, "--peer", cluster.peers[0]["http"]]
    said = {peer: subprocess.run(argv(peer), capture_output=True, text=True, timeout=90) for peer in NEWCOMERS[:5]}
    removed = [peer for peer, done in said.items() if done.returncode == 0]

    cluster.kill(*NEWCOMERS)
    cluster.restart(*set(NEWCOMERS) - set(removed))
    cluster.restart(*removed, empty=True)  # "stop its process, and delete its directory"

    assert within(40, lambda: given_up(cluster) == [("t", 50)]), (removed, status(cluster)["salvage"], said[28].stdout + said[28].stderr)
