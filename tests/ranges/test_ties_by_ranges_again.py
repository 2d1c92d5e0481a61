"""Promise 132 (bug 1031): the key `ranges` changes no value."""
import pytest

GROUPS = "(SELECT site, port, count(*) AS n FROM flows GROUP BY port, site) AS g"
INNER = f"SELECT -port AS p, max(n) AS m FROM {GROUPS} GROUP BY port"
STATEMENTS = {
    "row_number_over_a_sort": f"SELECT p, row_number() OVER () FROM ({INNER} ORDER BY m) AS x",
    "string_agg_over_a_sort": f"SELECT string_agg(p::TEXT, ',') FROM ({INNER} ORDER BY m) AS x",
    "limit_over_union_all": f"{INNER} UNION ALL SELECT 1, 2 LIMIT 9",
    "limit_over_union": f"{INNER} UNION SELECT 1, 2 LIMIT 9",
    "limit_over_an_outer_join": f"SELECT i, p FROM generate_series(0, 3) AS s (i) LEFT JOIN ({INNER}) AS x ON m = i LIMIT 9",
    "limit_under_an_aggregate": f"SELECT port, count(*) FROM flows WHERE -port IN (SELECT p FROM ({INNER} LIMIT 9) AS x) GROUP BY 1",
    "limit_joined_to_the_table": f"SELECT port, count(*) FROM flows JOIN ({INNER} LIMIT 9) AS x ON port = -p GROUP BY 1",
    "limit_over_except": f"{INNER} EXCEPT ALL SELECT 1, 2 LIMIT 9",
    "offset_alone": f"{INNER} ORDER BY m OFFSET 490",
    "distinct_on": f"SELECT DISTINCT ON (p % 7) p FROM ({INNER}) AS x",
    "sorted_distinct_on": f"SELECT DISTINCT ON (p % 7) p FROM ({INNER}) AS x ORDER BY p % 7, m",
    "string_agg_with_ties": f"SELECT string_agg(p::TEXT, ',' ORDER BY p % 3) FROM ({INNER}) AS x",
    "string_agg_with_ties_in_ranges": f"SELECT site, string_agg(port::TEXT, ',' ORDER BY port % 3) FROM {GROUPS} GROUP BY 1",
    "first_with_ties_in_ranges": f"SELECT site, first(port ORDER BY port % 3), arg_max(port, n), mode(port) FROM {GROUPS} GROUP BY 1",
    "string_agg_over_a_union": f"SELECT string_agg(p::TEXT, ',') FROM ({INNER} UNION ALL SELECT 1, 2) AS x",
    "lag_over_a_union": f"SELECT p, lag(p) OVER () FROM ({INNER} UNION ALL SELECT 1, 2) AS x",
    "correlated_limit": f"SELECT i, (SELECT p FROM ({INNER}) AS x WHERE m = i LIMIT 1) FROM generate_series(0, 3) AS s (i)",
    "correlated_string_agg": f"SELECT i, (SELECT string_agg(p::TEXT, ',') FROM ({INNER}) AS x WHERE m = i) FROM generate_series(0, 3) AS s (i)",
    "lateral_window": f"SELECT * FROM generate_series(0, 3) AS s (i), LATERAL (SELECT p, row_number() OVER () FROM ({INNER}) AS x WHERE m = i) AS y",
    "control_no_ties": f"SELECT p, row_number() OVER () FROM ({INNER} ORDER BY m, p) AS x",
    "control_plain_limit": f"{INNER} LIMIT 9",
}


@pytest.fixture(scope="module", autouse=True)
def flows(cluster):
    cluster.ask("CREATE TABLE flows (ts TIMESTAMP, site VARCHAR, port INT, bytes BIGINT)")
    cluster.deliver("flows", "site,port\n" + "".join(f"{n % 3},{n * 7919 % 500}\n" for n in range(1500)))


@pytest.mark.parametrize("name", STATEMENTS)
def test_ranges_change_nothing(cluster, name):
    by_ranges, at_the_root = (sorted(cluster.ask_with({"sql": STATEMENTS[name], "ranges": it})["rows"], key=repr) for it in (True, False))
    assert by_ranges == at_the_root


def test_nor_the_order_of_an_answer_that_has_ties(cluster):
    by_ranges, at_the_root = (cluster.ask_with({"sql": f"{INNER} ORDER BY m", "ranges": it})["rows"] for it in (True, False))
    assert by_ranges == at_the_root
