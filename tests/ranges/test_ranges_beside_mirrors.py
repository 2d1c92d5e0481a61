"""Bug 2120. A query's groups may take half of a disk's room, however much of that room mirrors have taken."""
import pytest

from cluster import eventually
from known_issues import BugShown, open_bug, shows_the_bug

ROWS = 1_000_000
GROUPS = "SELECT count(*), max(x) > 0 FROM (SELECT k, max(a) AS x, max(b), max(c) FROM t GROUP BY 1) g"


def nearly_full(start_cluster, mirrors):
    # The rows leave each peer about 8 MiB, and a lead's groups take nearly 3.
    cluster = start_cluster(flags=["--disk-mib", 77, "--mirrors", mirrors])
    cluster.ask("""CREATE TABLE t (k BIGINT, a BIGINT, b BIGINT, c BIGINT, d BIGINT, e BIGINT, f BIGINT,
                   FAMILY one (k, a, b, c), FAMILY two (d, e), FAMILY three (f))""")
    noise = ", ".join(f"i * i % 2147483647 * {n * 1_000_003} % 2147483629 * 2147483587" for n in range(1, 7))
    for first in range(0, ROWS, ROWS // 4):
        cluster.ask(f"INSERT INTO t SELECT i, {noise} FROM generate_series({first}, {first + ROWS // 4 - 1}) i")
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "sealing")
    eventually(lambda: not any(cluster.directory.glob("p*/log/*")), "the sealed pieces to leave the disks")
    status = eventually(lambda: not (it := cluster.status()["mirrors"])["pending"] and it, "mirrors")
    assert not mirrors or 0 < status["kept"] < status["wanted"], "the mirrors have not taken all that they may"
    return cluster


@pytest.mark.parametrize("mirrors", [0, 2])
def test_mirrors_give_way_to_the_groups_of_a_query(start_cluster, mirrors):
    assert nearly_full(start_cluster, mirrors).ask_with({"sql": GROUPS, "ranges": True, "hedges": False})["rows"] == [[ROWS, True]]


@open_bug(3200, every_time=False, raises=BugShown)
def test_hedges_take_no_room_that_the_query_needs(start_cluster):
    cluster = nearly_full(start_cluster, 0)
    with shows_the_bug("too_large"):
        assert cluster.ask_with({"sql": GROUPS, "ranges": True})["rows"] == [[ROWS, True]]
