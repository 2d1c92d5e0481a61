"""Relays and leads of an earlier version and of this one go round each other's slow, frozen and dead peers."""
import json

from cluster import Cluster, eventually
from versions.upgrading import NEWEST, from_each_old_binary, upgrade

pytestmark = from_each_old_binary
ROWS = [(n % 997, n, n % 13) for n in range(120_000)]
APPENDS = 10


def check(cluster, roots):
    """A count, and a top-k of two rounds that reads all three families."""
    sums = [0] * 997
    for a, b, c in ROWS:
        sums[a] += APPENDS * b * (c > 2)
    top = sorted(([a, total] for a, total in enumerate(sums)), key=lambda row: (-row[1], row[0]))[:5]
    for root in roots:
        assert cluster.rows("SELECT count(*) FROM t WHERE reverse((b + 1)::TEXT) <> ''", peer=root) == [[APPENDS * len(ROWS)]]
        assert cluster.rows("SELECT a, sum(b) FROM t WHERE c > 2 GROUP BY a ORDER BY 2 DESC, 1 LIMIT 5", peer=root) == top


def check_beside_stragglers(cluster):
    check(cluster, [0, 1])
    with cluster.while_frozen(4, 5):
        check(cluster, [0, 1])
    cluster.kill(10, 11)
    check(cluster, [0, 1])
    cluster.restart(10, 11)
    eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")


def test_answers_are_right_at_each_stage(binary, old_binary, tmp_path):
    with Cluster(old_binary, tmp_path / "cluster", flags=["--grace-seconds", 3600, "--stripe-rows", 100_000]) as cluster:
        cluster.ask("CREATE TABLE t (a INT, b INT, c INT, FAMILY x (a), FAMILY y (b), FAMILY z (c))")
        for _ in range(APPENDS):
            cluster.deliver("t", "a,b,c\n" + "".join(f"{a},{b},{c}\n" for a, b, c in ROWS))
        for slow in 6, 7:
            cluster.reconfigure(slow, cpu_percent=5)
            eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")

        upgrade(cluster, binary, range(0, 14, 2))
        check_beside_stragglers(cluster)

        upgrade(cluster, binary, range(1, 14, 2))
        for step in "activate", "finalize":
            eventually(lambda step=step: cluster.request(f"/v1/upgrade/{step}", json.dumps({"version": NEWEST})), step)
            check_beside_stragglers(cluster)
