"""The key `ranges` never changes an answer's values (132)."""
import json

import pytest


@pytest.mark.parametrize("ranges", [True, False], ids=["by_ranges", "control"])
def test_a_lookups_negative_zero_is_kept(start_cluster, ranges):
    cluster = start_cluster()
    cluster.ask("CREATE LOOKUP TABLE places (id INT, east DOUBLE)")
    cluster.deliver("places", "id,east\n1,0.0\n2,-0.0\n")
    cluster.ask("CREATE TABLE visits (ts TIMESTAMP, id INT, a INT)")
    cluster.deliver("visits", "id\n1\n2\n2\n")
    sql = "SELECT id, east, n FROM (SELECT id, count(*) n FROM visits GROUP BY id) v JOIN places USING (id) ORDER BY id LIMIT 5"
    rows = cluster.request("/v1/sql", json.dumps({"sql": sql, "ranges": ranges}))["rows"]
    assert repr(rows) == repr([[1, 0.0, 1], [2, -0.0, 2]])
