"""approx_top_k through a rollup must list the heaviest values, as it does from the rows."""
import json

import pytest

from cluster import eventually

SQL = "SELECT approx_top_k(country, 3) FROM t"


@pytest.mark.parametrize("heavy, rare", [("GB", "GE"), ("h6", "h1")])
def test_a_rollup_keeps_the_heaviest_value(start_cluster, heavy, rare):
    cluster = start_cluster(flags=["--stripe-rows", 100])
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, country VARCHAR, a INT, b INT)")
    cluster.ask(f"CREATE ROLLUP top AS {SQL}")
    weights = {heavy: 9000, "US": 500, "DE": 300, "NO": 200, rare: 1}
    cluster.deliver("t", "ts,country\n" + "".join(f"2027-01-01 09:10:00,{name}\n" * n for name, n in weights.items()))
    eventually(lambda: cluster.ask(SQL)["stats"]["routes"] == ["coded"], "the rollup")
    listed = lambda answer: [item["value"] for item in json.loads(answer["rows"][0][0])]
    assert listed(cluster.request("/v1/sql", json.dumps({"sql": SQL, "rollups": False}))) == [heavy, "US", "DE"]
    answer = cluster.ask(SQL)
    assert listed(answer) == [heavy, "US", "DE"], (answer["rows"], answer["columns"])


def test_a_rollup_keeps_every_one_of_a_hundred_names_of_seven_bytes(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 100])
    sql, names = "SELECT approx_top_k(host, 100) FROM t", {f"sw{n:02}osl" for n in range(100)}
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, host VARCHAR, a INT, b INT)")
    cluster.ask(f"CREATE ROLLUP top AS {sql}")
    cluster.deliver("t", "ts,host\n" + "".join(f"2027-01-01 09:10:00,{name}\n" * 20 for name in names))
    eventually(lambda: cluster.ask(sql)["stats"]["routes"] == ["coded"], "the rollup")
    assert {item["value"] for item in json.loads(cluster.rows(sql)[0][0])} == names
