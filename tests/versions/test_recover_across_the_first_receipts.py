"""A lost end that begins under an earlier version, and in which the newest is finalized."""
import json

from cluster import CSV, Cluster, eventually
from recovery.lost_end import PATIENT, LostEnd, ask
from recovery.test_retry_across_a_new_column import leave_unanswered
from recovery.test_uncertain_rows import census, restore_uncertain
from versions.upgrading import NEWEST, from_each_old_binary, upgrade

pytestmark = from_each_old_binary


def test_the_appends_of_both_versions_are_given_up_and_an_unanswered_one_is_kept_apart(binary, old_binary, tmp_path):
    with Cluster(old_binary, tmp_path / "cluster", flags=PATIENT) as cluster:
        ask(cluster, "CREATE TABLE t (a INT, b INT)")
        cluster.deliver("t", "a,b\n0,0\n")
        upgrade(cluster, binary, range(14))
        cluster.binary = binary
        eventually(lambda: cluster.status()["catalog"]["robust"], "all the voters")
        end = LostEnd(cluster)
        for a, step in (1, "activate"), (2, "finalize"):
            cluster.deliver("t", f"a,b\n{a},0\n")
            eventually(lambda step=step: cluster.request(f"/v1/upgrade/{step}", json.dumps({"version": NEWEST})), step)
        for peer in range(14):
            eventually(lambda peer=peer: cluster.ask("SELECT count(*) FROM t", peer=peer), "each peer to catch up")
        leave_unanswered(cluster, end, "/v1/tables/t/rows", "a,b\n9,0\n", CSV)
        cluster.deliver("t", "a,b\n3,0\n")
        end.recover(blackout=True)
        ask(cluster, "UNDROP TABLE t AS lost")
        assert census(cluster, "lost") == [[1, 1], [2, 1], [3, 1]]
        assert [a for a, _ in restore_uncertain(cluster)] == [9]
        assert census(cluster, "t") == [[0, 1]]
