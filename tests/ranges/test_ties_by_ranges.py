"""Whether an aggregate goes by ranges changes no choice among rows that tie, and no bound."""
import json

import pytest

GROUPS = "(SELECT site, port, count(*) AS n, approx_quantile(bytes, 0.5) AS usual FROM flows GROUP BY port, site) AS g"
WINDOW = "OVER (PARTITION BY site ORDER BY n{})"
STATEMENTS = {
    "row_number": f"SELECT site, port, row_number() {WINDOW.format('')} FROM {GROUPS}",
    "lag": f"SELECT site, port, lag(port) {WINDOW.format('')} FROM {GROUPS}",
    "no_order": f"SELECT site, port, ntile(7) OVER (PARTITION BY site) FROM {GROUPS}",
    "frame_of_rows": f"SELECT site, port, sum(port) {WINDOW.format(' ROWS 2 PRECEDING')} FROM {GROUPS}",
    "limit_over_a_window": f"SELECT site, port, sum(n) OVER (PARTITION BY site) AS total FROM {GROUPS} ORDER BY total LIMIT 9 OFFSET 5",
    "limit_over_an_aggregate": f"SELECT -port, max(n) FROM {GROUPS} GROUP BY port ORDER BY 2 LIMIT 9",
    "limit_over_a_join": f"SELECT name, port FROM {GROUPS} JOIN (VALUES ('0', 'z'), ('1', 'a')) AS v (site, name) USING (site) ORDER BY n LIMIT 9",
    "limit_without_an_order": f"SELECT -port, max(n) FROM {GROUPS} GROUP BY port LIMIT 9",
    "distinct_on": f"SELECT DISTINCT ON (site) site, port FROM {GROUPS} ORDER BY site, n",
    "string_agg": f"SELECT site, string_agg(p, ',') FROM (SELECT port::TEXT AS p, site FROM {GROUPS}) AS q GROUP BY site",
    "string_agg_with_ties": f"SELECT site, string_agg(port::TEXT, ',' ORDER BY n) FROM {GROUPS} GROUP BY site",
    "window_over_a_sort": f"SELECT site, port, lag(port) OVER (PARTITION BY site) FROM (SELECT * FROM {GROUPS} ORDER BY n) AS q",
    "window_over_ranges": f"SELECT p, row_number() OVER () FROM (SELECT -port AS p, max(n) FROM {GROUPS} GROUP BY port) AS q",
    "chosen_by_an_approximate_value":
        f"SELECT count(*) OVER () FROM (SELECT port FROM {GROUPS} JOIN (VALUES (1400)) AS v (bar) ON usual > bar) AS chosen",
}


@pytest.fixture(scope="module", autouse=True)
def flows(cluster):
    cluster.ask("CREATE TABLE flows (ts TIMESTAMP, site VARCHAR, port INT, bytes BIGINT)")
    cluster.deliver("flows", "site,port,bytes\n" + "".join(f"{n % 3},{n * 7919 % 500},{n}\n" for n in range(1500)))


@pytest.mark.parametrize("name", STATEMENTS)
def test_ranges_change_nothing(cluster, name):
    def answer(ranges):
        got = cluster.request("/v1/sql", json.dumps({"sql": STATEMENTS[name], "ranges": ranges}))
        return got["columns"], sorted(got["rows"], key=repr)

    assert answer(True) == answer(False)
