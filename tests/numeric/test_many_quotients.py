"""Exact quotients in rollups, and in great numbers at the root."""
import json

from cluster import eventually


def test_a_rollup_of_quotients_gives_the_digits_that_a_scan_gives(start_cluster):
    cluster = start_cluster(flags=["--stripe-seconds", 1])
    cluster.ask("CREATE TABLE flows (ts TIMESTAMP, k INT, bytes BIGINT, a INT, b INT, c INT, FAMILY (ts, a), FAMILY (k, b), FAMILY (bytes, c))")
    measures = ["sum(bytes / 7.0)", "avg(bytes / 7.0 * (bytes / -3.0) * (bytes / 11.0))", "var_pop(bytes / 7.0)"]
    cluster.ask(f"CREATE ROLLUP shares AS SELECT k / 3.0, {', '.join(measures)} FROM flows GROUP BY 1")
    cluster.deliver("flows", "ts,k,bytes\n" + "".join(f"2027-01-04 09:00:00,{row % 3 - 1},{row ** 2}\n" for row in range(30_000)))
    sql = f"SELECT k / 3.0, {', '.join(measure + '::TEXT' for measure in measures)} FROM flows GROUP BY 1 ORDER BY 1"
    eventually(lambda: "by rollup shares" in str(cluster.rows(f"EXPLAIN ANALYZE {sql}")), "the rollup to serve")
    assert cluster.rows(sql) == cluster.request("/v1/sql", json.dumps({"sql": sql, "rollups": False}))["rows"]
    assert [row[0] for row in cluster.rows(sql)] == [-1 / 3, 0, 1 / 3]


def test_many_long_quotients_can_be_sorted(cluster):
    cluster.ask("CREATE TABLE many (k INT, v BIGINT, spare INT)")
    cluster.deliver("many", "k,v\n" + "".join(f"{k},{k + 1}\n" for k in range(400_000)))
    sql = "SELECT k, max(v / 7.0 * (v / 3.0)) FROM many GROUP BY k ORDER BY 2 DESC"
    assert [k for k, _ in cluster.rows(sql)] == list(reversed(range(400_000)))
