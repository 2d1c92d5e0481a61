"""An earlier version screens a top-k's rows by other steps than this one. Either may lead a task whose holders have the other."""
import json
import random
from collections import Counter

from cluster import Cluster, eventually
from versions.upgrading import NEWEST, from_each_old_binary, upgrade

pytestmark = from_each_old_binary
DRAW = random.Random(56)
# The last row wins by itself, so every task has to look for its key again.
ROWS = [(int(60_000 ** DRAW.random()), int(2 ** (16 * DRAW.random()))) for _ in range(400_000)] + [(59_999, 2**40)]


def top(score):
    scores = Counter()
    for key, value in ROWS:
        scores[key] += score(value)
    return sorted(([key, total] for key, total in scores.items()), key=lambda row: (-row[1], row[0]))[:10]


def check(cluster):
    """Returns the bytes that the sum took, where the key and the measure are apart."""
    by_sum, by_count = top(lambda value: value), top(lambda _: 1)
    for root in 0, 1:
        for keys in {"screen": True}, {}:
            for measure, expected in ("sum(near)", by_sum), ("count(*)", by_count), ("sum(far)", by_sum):
                sql = f"SELECT a, {measure} FROM t GROUP BY a ORDER BY 2 DESC, 1 LIMIT 10"
                answer = cluster.ask_with({"sql": sql, "timeout_ms": 60_000, "hedges": False} | keys, peer=root)
                assert answer["rows"] == expected, (measure, keys)
    return answer["stats"]["network_bytes"]


def test_answers_are_right_at_each_stage(binary, old_binary, tmp_path):
    with Cluster(old_binary, tmp_path / "cluster", flags=["--grace-seconds", 3600]) as cluster:
        cluster.ask("CREATE TABLE t (a BIGINT, near BIGINT, far BIGINT, c INT, FAMILY x (a, near), FAMILY y (far), FAMILY z (c))")
        cluster.deliver("t", "a,near,far,c\n" + "".join(f"{key},{value},{value},0\n" for key, value in ROWS))
        # A task's holders are four or five slots apart, so these mix the versions both ways.
        for peers in [0, 2, 3, 8, 11, 13], [1, 4, 5, 6, 7, 9, 10, 12]:
            upgrade(cluster, binary, peers)
            unscreened = check(cluster)
        eventually(lambda: cluster.request("/v1/upgrade/activate", json.dumps({"version": NEWEST})), "activate")
        eventually(lambda: check(cluster) < unscreened, "screening")
