"""Bug 1463. An expression may be 64 deep, with brackets or without."""
import pytest

from cluster import refused


@pytest.fixture(scope="module", autouse=True)
def table(cluster):
    cluster.ask("CREATE TABLE t AS SELECT 7 AS n, 0 AS other")


@pytest.mark.parametrize("opening", ["abs(", "0 + (", "coalesce(NULL, ", "greatest(0, "])
@pytest.mark.parametrize("query, value, most", [("SELECT {}", "7", 63), ("SELECT max({}) FROM t", "n", 62)])
def test_it_is_answered_up_to_the_limit(cluster, opening, query, value, most):
    nested = lambda depth: query.format(opening * depth + value + ")" * depth)
    assert cluster.rows(nested(most)) == [[7]]
    assert refused(cluster.ask, nested(most + 1)).code == "too_large"
