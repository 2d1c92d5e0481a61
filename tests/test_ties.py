"""An answer at a snapshot never changes, also where SQL leaves the choice or the order of its rows open."""
import pytest

KEYS = 2000


@pytest.fixture(scope="module")
def snapshot(cluster):
    cluster.ask("CREATE TABLE t (k INT, v INT, w INT)")
    for start in range(0, KEYS, 100):
        at = cluster.deliver("t", "k,v,w\n" + "".join(f"{k},1,{k % 7}\n" for k in range(start, start + 100)))["snapshot"]
    return at


@pytest.mark.parametrize("sql", [
    "SELECT k, count(*) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 3",
    "SELECT k % 10, sum(v) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
    "SELECT k, avg(v) + 1 FROM t GROUP BY k ORDER BY 2 LIMIT 3",
    "SELECT k % 2 = 0, nullif(w, 3) / 2::DOUBLE, 'a long name, number ' || k, count(*) FROM t GROUP BY 1, 2, 3 ORDER BY 4 LIMIT 3",
    "SELECT sum(k) FROM (SELECT k, count(*) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 3) AS top",
    "SELECT k, count(*) FROM t GROUP BY k LIMIT 3",
    "SELECT k, count(*) FROM t GROUP BY k",
    "SELECT k FROM (SELECT k, row_number() OVER (ORDER BY count(*)) AS r FROM t GROUP BY k) AS ranked WHERE r = 1",
    "SELECT DISTINCT ON (n) k FROM (SELECT k, count(*) AS n FROM t GROUP BY k) AS counted",
    "WITH c AS (SELECT k, max(w) AS w FROM t GROUP BY k) SELECT a.k, b.k FROM c AS a JOIN c AS b ON a.w = b.k LIMIT 3",
    "SELECT k, count(*) FROM t JOIN (VALUES (1), (1)) AS twice (v) USING (v) GROUP BY k ORDER BY 2 DESC LIMIT 3",
], ids=["top_k", "few_groups", "formula", "several_keys", "sum_of_the_top", "no_order", "all_rows", "row_number", "distinct_on",
        "join_above", "join_below"])
def test_the_same_rows_each_time(cluster, snapshot, sql):
    assert len({str(cluster.rows(sql, snapshot=snapshot, peer=peer)) for peer in range(14)}) == 1


@pytest.mark.parametrize("sql", [
    "SELECT k % 100, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC",
    "SELECT k % 100, count(*) FROM t GROUP BY 1",
    "SELECT k % 100, round(sum(w) / 10.0) FROM t GROUP BY 1 ORDER BY 2 DESC",
    "SELECT k % 100, rank() OVER (ORDER BY sum(w)) FROM t GROUP BY 1 ORDER BY 2",
    "SELECT * FROM (SELECT k, sum(w) AS n FROM t GROUP BY 1 ORDER BY 2) AS sorted WHERE k < 100",
], ids=["top_k", "no_order", "rounded", "window", "filtered"])
def test_pages_have_each_group_once(cluster, snapshot, sql):
    pages = [cluster.rows(f"{sql} LIMIT 10 OFFSET {start}", snapshot=snapshot) for start in range(0, 100, 10)]
    assert sorted(key for page in pages for key, _ in page) == list(range(100))


def test_of_very_many_groups_that_tie_the_least_keys_are_kept(cluster):
    cluster.ask("CREATE TABLE many (k INT, v INT)")
    cluster.deliver("many", "k,v\n" + "".join(f"{k},1\n" for k in range(300_000)) + "77777,1\n")
    assert cluster.rows("SELECT k, count(*) FROM many GROUP BY k ORDER BY 2 DESC LIMIT 3") == [[77777, 2], [0, 1], [1, 1]]
    assert cluster.rows("SELECT k FROM many GROUP BY k LIMIT 2 OFFSET 200000") == [[200_000], [200_001]]
