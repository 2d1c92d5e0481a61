"""Commits are lost past four bad disks. Their rows must not be deleted, and the alarm must last."""
import shutil
from pathlib import Path

from cluster import eventually
from installation import within
from known_issues import open_bug
from trash.trash_helpers import count, in_trash


def lose_commits(cluster, shelf):
    """Five voters get back an older `catalog/`. Four are off during the append, and four after the blackout. Every piece is sound."""
    catalog = lambda peer: Path(cluster.peers[peer]["dir"], "catalog")
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    state = eventually(lambda: (it := cluster.status()["catalog"])["robust"] and it["leader"] and it, "all voters")
    voters = [int(voter[1:]) for voter in sorted(state["voters"], key=lambda voter: voter != state["leader"])]
    mindful, forgetful, behind = voters[:4], voters[4:9], voters[9:]
    for peer in forgetful:
        with cluster.while_frozen(peer):
            shutil.copytree(catalog(peer), shelf / str(peer))
    cluster.kill(*behind)
    cluster.deliver("t", "a,b\n1,2\n", peer=mindful[0])
    cluster.kill(*cluster.healthy())
    for peer in forgetful:
        shutil.rmtree(catalog(peer))
        shutil.copytree(shelf / str(peer), catalog(peer))
    cluster.restart(*(cluster.dead - set(mindful)), wait=False)
    within(40, lambda: cluster.ask("CREATE TABLE IF NOT EXISTS u (a INT, b INT)", timeout_ms=3000))
    cluster.restart(*mindful)
    cluster.await_whole()


@open_bug(1020, every_time=False)
def test_rows_whose_commit_five_voters_forgot_are_kept_or_go_to_the_trash(start_cluster, tmp_path):
    cluster = start_cluster(peers=22, flags=["--grace-seconds", 3600])
    lose_commits(cluster, tmp_path)
    assert within(20, lambda: count(cluster, "t") == 1 or in_trash(cluster, "t")), cluster.status()["catalog"]


@open_bug(1020, every_time=False)
def test_the_alarm_for_that_loss_outlasts_a_blackout(start_cluster, tmp_path):
    cluster = start_cluster(peers=22, flags=["--grace-seconds", 3600])
    lose_commits(cluster, tmp_path)
    alarm = lambda: cluster.status()["catalog"]["lost_snapshot"]
    if count(cluster, "t") == 0:
        eventually(alarm, "the alarm")
        cluster.kill(*cluster.healthy())
        cluster.restart(*range(22))
        assert within(20, alarm)
