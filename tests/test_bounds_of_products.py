"""A relative bound survives an exact factor of any type, but no cast that rounds."""
import pytest


@pytest.fixture(scope="module")
def confidence(cluster):
    cluster.ask("CREATE TABLE t (k INT, v INT, price DECIMAL(10, 2))")
    cluster.deliver("t", "k,v,price\n1,1,0.25\n")
    return lambda formula: cluster.ask(f"SELECT {formula.format('approx_count_distinct(k)')} FROM t")["columns"][0]["bound"]["confidence"]


@pytest.mark.parametrize("formula", ["{} * 1.5", "{} * sum(v)", "sum(price) * {}", "100.0 * {} / count(*)", "{} * sum(v) * 0.25 * sum(price)"])
def test_an_exact_factor_keeps_the_bound(confidence, formula):
    assert confidence(formula) == 0.999


@pytest.mark.parametrize("formula", ["({} * 0.25)::DECIMAL(10, 1)", "({} * 0.25)::BIGINT", "({}::DOUBLE / 3)::DECIMAL(20, 2)",
                                     "{} * sum(v) / 7", "{0} * 1.5 * {0}", "{} + 1.5"])
def test_anything_else_promises_nothing(confidence, formula):
    assert confidence(formula) == 0
