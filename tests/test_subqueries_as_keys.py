"""A key of grouping sets is NULL in a total, or the statement is refused."""
import pytest

from cluster import Refused

KEY = "1 + (SELECT max(k) FROM keyed)"


def test_a_key_with_a_subquery(cluster):
    cluster.ask("CREATE TABLE keyed (k INT, v INT)")
    cluster.deliver("keyed", "k,v\n1,1\n2,2\n")
    with pytest.raises(Refused, match="a subquery that is written out"):
        cluster.ask(f"SELECT {KEY}, count(*) FROM keyed GROUP BY ROLLUP ({KEY})")
    assert cluster.rows(f"SELECT {KEY}, count(*) FROM keyed GROUP BY ROLLUP (1) ORDER BY 1") == [[3, 2], [None, 2]]
