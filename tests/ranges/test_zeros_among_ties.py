"""Bug 1462. `ranges` changes no value of an answer, not even the sign of a zero."""
import json

import pytest


@pytest.mark.parametrize("other", ["-0.0", "-1"], ids=["two_zeros", "control"])
def test_ranges_choose_the_same_zeros(start_cluster, other):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (a INT, k INT, x INT)")
    cluster.ask("CREATE LOOKUP TABLE zs (k INT, z DOUBLE)")
    cluster.deliver("t", "a,k\n" + "".join(f"{n % 12},{n % 2}\n" for n in range(120)))
    cluster.deliver("zs", f"k,z\n0,{other}\n1,0\n")
    sql = "SELECT z FROM (SELECT a, min(k) k FROM t GROUP BY 1) g JOIN zs USING (k) ORDER BY z DESC LIMIT 6"
    one, two = (json.dumps(cluster.ask_with({"sql": sql, "ranges": it})["rows"]) for it in (True, False))
    assert one == two, f"{one} by ranges, and else {two}"
