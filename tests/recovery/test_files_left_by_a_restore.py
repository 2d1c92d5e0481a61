"""Files of the history that a restore abandons do no harm."""
import re
import shutil
from pathlib import Path

import pytest

from cluster import eventually
from operator_tools import await_calm, copy_out, outcome, put_back, run
from recovery.lost_end import voters_now

ALL, TOTALS = range(14), "SELECT count(*), max(b) FROM t"
STAMP_BYTES = 24


def append(cluster, rows, value):
    cluster.deliver("t", "a,b\n" + f"1,{value}\n" * rows)


def await_sealed(cluster):
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "sealed stripes")


def go_on_after_a_backup(start_cluster, folder):
    """Leaves all peers stopped. The backup has an open stripe, which has since been sealed, like some later ones."""
    cluster = start_cluster(flags=["--stripe-rows", 100, "--loose-stripes", 0])
    run(cluster, "CREATE TABLE t (a INT, b INT)")
    append(cluster, 30, 1)
    cluster.kill(*ALL)
    copy_out(cluster, folder, ALL)
    cluster.restart(*ALL)
    await_calm(cluster)
    for rows in (70, 100, 100):
        append(cluster, rows, 1000)
    await_sealed(cluster)
    cluster.kill(*ALL)
    return cluster


@pytest.mark.parametrize("old", [False, True], ids=["backup", "backup_as_of_version_2"])
@pytest.mark.parametrize("rows", [10, 70], ids=["still_open", "sealed_since"])
def test_peers_start_from_backups_among_later_pieces_and_logs(start_cluster, tmp_path, rows, old):
    cluster, everyone = start_cluster(peers=16, flags=["--stripe-rows", 100]), range(16)
    run(cluster, "CREATE TABLE t (a INT, b INT)")
    append(cluster, 30, 1)
    cluster.kill(*everyone)
    copy_out(cluster, tmp_path / "backup", everyone)
    for file in tmp_path.glob("backup/*/catalog/*") if old else ():
        if file.stat().st_size == STAMP_BYTES:
            file.unlink()
    for _ in range(2):
        cluster.restart(*everyone)
        await_calm(cluster)
        append(cluster, rows, 1000)
        voters = voters_now(cluster)
        cluster.kill(voters[0])
        eventually(lambda voters=voters: set(voters_now(cluster)) - set(voters), "a new voter")
        cluster.kill(*cluster.healthy())
    for peer in everyone:
        shutil.copytree(tmp_path / f"backup/p{peer}", cluster.peers[peer]["dir"], dirs_exist_ok=True)

    cluster.restart(*everyone)

    append(cluster, 100, 2)
    assert outcome(cluster, TOTALS) == [[130, 2]]
    await_sealed(cluster)
    cluster.await_whole()
    cluster.kill(0, 1, 2, 3)
    assert outcome(cluster, TOTALS) == [[130, 2]]


@pytest.mark.parametrize("left", ["of_the_open_stripe", "all"])
def test_later_fragments_that_nothing_betrays_cost_no_row(start_cluster, tmp_path, left):
    """Those of new stripes raise the alarm if the ids happen to leap over them. The stripe that was open then keeps its name."""
    cluster = go_on_after_a_backup(start_cluster, tmp_path / "backup")
    copy_out(cluster, tmp_path / "later", ALL)
    put_back(cluster, tmp_path / "backup", ALL)
    for peer in ALL:
        later = tmp_path / f"later/p{peer}/fragments"
        for file in sorted(later.iterdir(), key=lambda it: int(it.name))[1:] if left != "all" else ():
            file.unlink()
        shutil.copytree(later, Path(cluster.peers[peer]["dir"], "fragments"), dirs_exist_ok=True)
    cluster.restart(*ALL)

    def are_folded():
        status = cluster.status()
        is_salvaged = [(it["cause"], it["rows"]) for it in status["trash"]] == [("given_up", 270)]
        is_betrayed = left == "all" and status["catalog"]["lost_snapshot"] and is_salvaged
        return re.search(f"^shardcount_folded_stripes {1 if is_betrayed else 2}", cluster.request("/metrics"), re.MULTILINE)

    append(cluster, 100, 2)
    await_sealed(cluster)
    eventually(are_folded, "the folds")

    assert outcome(cluster, TOTALS) == [[130, 2]]
