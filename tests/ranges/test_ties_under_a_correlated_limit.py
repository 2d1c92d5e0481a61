"""Promises 128 and 132 (bug 1031): the same choice at each asking, whatever the route."""
import pytest

GROUPS = "(SELECT port AS p, count(*) AS m FROM flows GROUP BY 1)"


@pytest.fixture(scope="module", autouse=True)
def flows(cluster):
    cluster.ask("CREATE TABLE flows (ts TIMESTAMP, site INT, port INT)")
    cluster.deliver("flows", "site,port\n" + "".join(f"{n % 3},{n * 7919 % 70}\n" for n in range(500)))


@pytest.mark.parametrize("order", ["m DESC", "m DESC, p"], ids=["ties", "control"])
def test_one_answer(cluster, order):
    sql = f"SELECT p, (SELECT y.p FROM (SELECT * FROM {GROUPS} AS z ORDER BY {order}) AS y WHERE y.m = x.m LIMIT 1) FROM {GROUPS} AS x"
    assert len({repr(sorted(cluster.ask_with({"sql": sql, "ranges": it})["rows"])) for it in [True] * 30 + [False]}) == 1
