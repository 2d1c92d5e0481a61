"""Work above the aggregate on as many groups as an answer may have, and on more."""
import duckdb
import pytest

from cluster import Refused
from reference import Reference


@pytest.fixture(scope="module")
def reference(cluster):
    reference = Reference(cluster)
    reference.create("many", ["k BIGINT", "v INT", "d DOUBLE"])
    for start in range(0, 1_200_000, 400_000):
        rows = f"SELECT k, (k * 7919 % 1000)::INT AS v, k / 8 AS d FROM range({start}, {start + 400_000}) AS keys (k)"
        reference.append("many", duckdb.sql(rows).to_arrow_table())
    return reference


@pytest.mark.parametrize("sql", [
    "SELECT k, sum(v) AS total FROM many WHERE k < 900000 GROUP BY 1 ORDER BY total DESC, k OFFSET 899990",
    "SELECT k, sum(v) FROM many GROUP BY 1 ORDER BY sum(v) - sum(d) DESC, k LIMIT 5",
    "SELECT count(*), sum(total), quantile_disc(total, 0.5) FROM (SELECT k, sum(v) AS total FROM many GROUP BY 1) AS totals",
    "SELECT max(place) FROM (SELECT rank() OVER (ORDER BY sum(v)) AS place FROM many WHERE k < 500000 GROUP BY k) AS places",
    "WITH s AS (SELECT k, sum(v) FROM many WHERE k < 500000 GROUP BY 1) SELECT count(*) FROM s AS a JOIN s AS b ON a.k = b.k + 1",
], ids=["sort", "limit", "aggregate", "window", "join"])
def test_it_fits_in_memory(reference, sql):
    reference.check(sql, ordered=True)


def test_more_than_a_million_rows_are_refused(reference):
    with pytest.raises(Refused, match="too_large"):
        reference.cluster.ask("SELECT k, sum(v) FROM many GROUP BY 1")


def test_an_endless_join_is_stopped_by_its_timeout(reference):
    endless = """WITH s AS (SELECT k, sum(v) AS total FROM many WHERE k < 200000 GROUP BY 1)
                 SELECT count(*) FROM s AS a, s AS b WHERE a.total + b.total < 0"""
    with pytest.raises(Refused, match="timeout"):
        reference.cluster.ask(endless, timeout_ms=1000)
