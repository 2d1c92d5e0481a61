"""An earlier version builds and pages its sets of values in another order than this one, and joins no bitmaps of an OR."""
import random
from collections import defaultdict

from cluster import Cluster
from versions.upgrading import from_each_old_binary, upgrade

pytestmark = from_each_old_binary
DRAW = random.Random(5)


def address():
    if DRAW.random() < 0.2:
        return f"2001:db8::{DRAW.randrange(1, 2**16):x}"
    return ".".join(str(DRAW.randrange(40)) for _ in range(4))


ROWS = [(int(300 ** DRAW.random()), address(), DRAW.randrange(9)) for _ in range(400_000)]


def answers():
    sets = defaultdict(set)
    for key, text, _ in ROWS:
        sets[key].add(text)
    counts = sorted(([key, len(texts)] for key, texts in sets.items()), key=lambda row: (-row[1], row[0]))
    return {
        "SELECT count(DISTINCT s) FROM t": [[len(set().union(*sets.values()))]],
        "SELECT a, count(DISTINCT s) FROM t GROUP BY a ORDER BY 2 DESC, 1 LIMIT 5": counts[:5],
        "SELECT a, count(DISTINCT s) FROM t GROUP BY a HAVING count(DISTINCT s) > 2000 ORDER BY 2 DESC, 1":
            [row for row in counts if row[1] > 2000],
        "SELECT count(*) FROM t WHERE a = 1 OR (s LIKE '%:%' AND a > 100)":
            [[sum(key == 1 or (":" in text and key > 100) for key, text, _ in ROWS)]],
        "SELECT count(*) FROM t WHERE c = 3 OR s LIKE '%.1'": [[sum(c == 3 or text.endswith(".1") for _, text, c in ROWS)]],
    }


def test_answers_are_right_among_peers_of_both_versions(binary, old_binary, tmp_path):
    with Cluster(old_binary, tmp_path / "cluster", flags=["--grace-seconds", 3600]) as cluster:
        cluster.ask("CREATE TABLE t (a BIGINT, s VARCHAR, c INT, FAMILY x (a), FAMILY y (s), FAMILY z (c))")
        cluster.deliver("t", "a,s,c\n" + "".join(f"{key},{text},{c}\n" for key, text, c in ROWS))
        # A task's holders are four or five slots apart, so these mix the versions both ways.
        upgrade(cluster, binary, [0, 2, 3, 8, 11, 13])
        for sql, expected in answers().items():
            for root in 0, 1:
                assert cluster.ask_with({"sql": sql, "timeout_ms": 60_000}, peer=root)["rows"] == expected, (sql, root)
