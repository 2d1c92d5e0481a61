"""approx_top_k lists the truly heaviest values, keeps its bound, and answers alike with and without a rollup."""
import json
import random
from collections import Counter

import pytest

from cluster import eventually


def check(listed, bound, weights, k):
    listed = {item["value"]: item["weight"] for item in json.loads(listed)}
    assert sorted(weights[value] for value in listed) == sorted(weights.values())[-k:]
    assert all(0 <= weight - weights[value] <= bound["error"] for value, weight in listed.items())


@pytest.mark.parametrize("k", [1, 10])
def test_the_bound_holds_among_many_values_of_one_weight(cluster, k):
    rng, trials, each = random.Random(700), 40, 20
    cluster.ask(f"CREATE TABLE alike_{k} (ts TIMESTAMP, trial INT, switch INT, a INT)")
    rows = [f"{trial},{switch}\n" for trial in range(trials) for switch in rng.sample(range(10 ** 6), 700)]
    cluster.deliver(f"alike_{k}", "trial,switch\n" + "".join(rows * each))
    answer = cluster.ask(f"SELECT approx_top_k(switch, {k}) FROM alike_{k} GROUP BY trial")
    bound, lists = answer["columns"][0]["bound"], [json.loads(listed) for [listed] in answer["rows"]]
    assert [len(listed) for listed in lists] == [k] * trials and bound["confidence"] == 0.99
    # The hashes are fixed, so this is no matter of luck. At that confidence, 0.4 of the lists may miss.
    assert sum(any(abs(item["weight"] - each) > bound["error"] for item in listed) for listed in lists) <= 2


# A task sees more values than it names, but there are few enough for a rollup to be worth reading.
SHAPES = {
    "flat": lambda rng, hour: rng.randrange(900),
    "skewed": lambda rng, hour: int(2 ** rng.uniform(0, 10)),
    # Each hour has a heavy value that no other hour has.
    "bursts": lambda rng, hour: -hour if rng.random() < 0.05 * hour else rng.randrange(1, 900),
}


@pytest.mark.parametrize("shape", SHAPES)
def test_a_rollup_changes_nothing_and_answers_alone_unless_the_weights_are_close(start_cluster, shape):
    cluster, rng, weights = start_cluster(flags=["--stripe-rows", 100]), random.Random(1), Counter()
    sql = "SELECT approx_top_k(h, 5, w) FROM t"
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, h INT, w INT, a INT, b INT)")
    for _ in range(3):
        rows = [(hour, SHAPES[shape](rng, hour), rng.randrange(1, 9)) for hour in range(1, 7) for _ in range(12_000)]
        cluster.deliver("t", "ts,h,w\n" + "".join("2027-01-01 0%d:10:00,%d,%d\n" % row for row in rows))
        for _, value, weight in rows:
            weights[value] += weight
    before = cluster.ask(sql)
    cluster.ask(f"CREATE ROLLUP top AS {sql}")
    eventually(lambda: "coded" in cluster.ask(sql)["stats"]["routes"], "the rollup")
    if shape != "flat":
        eventually(lambda: cluster.ask(sql)["stats"]["routes"] == ["coded"], "an answer from the rollup alone")
    after = cluster.ask(sql, snapshot=before["snapshot"])
    assert (after["rows"], after["columns"]) == (before["rows"], before["columns"])
    check(after["rows"][0][0], after["columns"][0]["bound"], weights, 5)


def test_close_weights_are_counted_by_group_under_a_filter_and_over_a_join(cluster):
    rng = random.Random(2)
    rows = [(rng.randrange(3), rng.randrange(9_000), rng.randrange(4)) for _ in range(90_000)]
    cluster.ask("CREATE TABLE visits (ts TIMESTAMP, site INT, page VARCHAR, w INT)")
    cluster.deliver("visits", "site,page,w\n" + "".join("%d,a/rather/long/path/%d,%d\n" % row for row in rows))
    cluster.ask("CREATE LOOKUP TABLE sites (site INT, name VARCHAR)")
    cluster.deliver("sites", "site,name\n0,zero\n1,one\n2,two\n3,unvisited\n")
    for source in "visits", "sites LEFT JOIN visits USING (site)":
        answer = cluster.ask(f"SELECT approx_top_k(page, 7, w) FILTER (WHERE w <> 2) FROM {source} GROUP BY site ORDER BY site")
        assert answer["rows"][3:] == ([] if source == "visits" else [["[]"]])
        for site in range(3):
            weights = Counter(f"a/rather/long/path/{page}" for at, page, w in rows if at == site and w != 2 for _ in range(w))
            check(answer["rows"][site][0], answer["columns"][0]["bound"], weights, 7)


def test_the_bound_is_that_of_the_groups_in_the_answer(cluster):
    """Which other groups the root looks at depends on how the rows are cut into tasks."""
    cluster.ask("CREATE TABLE ranked (ts TIMESTAMP, g INT, v INT, w INT, score INT)")
    cluster.deliver("ranked", "g,v,w,score\n" + "".join(f"{g},{v},{1000 * g},{100 - g}\n" for g in range(1, 50) for v in range(5)))
    select = "SELECT g, approx_top_k(v, 2, w), approx_quantile(v, 0.5), approx_top_k(v, 1) FROM ranked"
    alone = cluster.ask(f"{select} WHERE g <= 3 GROUP BY g ORDER BY g")
    assert alone["columns"][1]["bound"]["error"] > alone["columns"][3]["bound"]["error"] > 0
    for rest in "ORDER BY sum(score) DESC LIMIT 3", "ORDER BY sum(score) + count(*) DESC LIMIT 3", "HAVING max(score) >= 97 ORDER BY g":
        answer = cluster.ask(f"{select} GROUP BY g {rest}")
        assert (answer["rows"], answer["columns"]) == (alone["rows"], alone["columns"])
