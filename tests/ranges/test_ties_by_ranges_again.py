"""Promise 132 (bug 1031): the key `ranges` changes no value."""
import pytest

from known_issues import open_bug

INNER = "SELECT -port AS p, max(n) AS m FROM (SELECT site, port, count(*) AS n FROM flows GROUP BY port, site) AS g GROUP BY port"
STATEMENTS = {
    "row_number_over_a_sort": f"SELECT p, row_number() OVER () FROM ({INNER} ORDER BY m) AS x",
    "string_agg_over_a_sort": f"SELECT string_agg(p::TEXT, ',') FROM ({INNER} ORDER BY m) AS x",
    "limit_over_union_all": f"{INNER} UNION ALL SELECT 1, 2 LIMIT 9",
    "limit_over_union": f"{INNER} UNION SELECT 1, 2 LIMIT 9",
    "limit_over_an_outer_join": f"SELECT i, p FROM generate_series(0, 3) AS s (i) LEFT JOIN ({INNER}) AS x ON m = i LIMIT 9",
    "control_no_ties": f"SELECT p, row_number() OVER () FROM ({INNER} ORDER BY m, p) AS x",
    "control_plain_limit": f"{INNER} LIMIT 9",
}


@pytest.fixture(scope="module", autouse=True)
def flows(cluster):
    cluster.ask("CREATE TABLE flows (ts TIMESTAMP, site VARCHAR, port INT, bytes BIGINT)")
    cluster.deliver("flows", "site,port\n" + "".join(f"{n % 3},{n * 7919 % 500}\n" for n in range(1500)))


@pytest.mark.parametrize("name", [pytest.param(name, marks=() if "control" in name else open_bug(1031, every_time=False)) for name in STATEMENTS])
def test_ranges_change_nothing(cluster, name):
    by_ranges, at_the_root = (sorted(cluster.ask_with({"sql": STATEMENTS[name], "ranges": it})["rows"], key=repr) for it in (True, False))
    assert by_ranges == at_the_root
