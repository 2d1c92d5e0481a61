"""A literal in quotes is a CIDR where it makes up one column with networks, and an INET where it is compared with them."""
import pytest

from postgres_oracle import postgres  # noqa: F401
from relational.tables import Twins


@pytest.fixture(scope="module")
def twins(cluster, postgres):
    with postgres.connect() as oracle:
        both = Twins(cluster, oracle)
        both.create("routes", {"prefix": "VARCHAR", "n": "INT"}, [["10.1.2.0/24", 1], ["10.9.0.0/16", 2], ["10.9.0.1/32", 4], [None, 8]])
        yield both


@pytest.mark.parametrize("networks", [
    "SELECT coalesce(prefix::CIDR, '0.0.0.0/0') FROM routes GROUP BY 1",
    "SELECT greatest('10.2.3.0/24', prefix::CIDR) FROM routes GROUP BY 1",
    "SELECT CASE WHEN n < 8 THEN prefix::CIDR ELSE '0.0.0.0/0' END FROM routes GROUP BY 1",
    "SELECT CASE WHEN n = 8 THEN '0.0.0.0/0' ELSE prefix::CIDR END FROM routes GROUP BY 1",
    "SELECT prefix::CIDR FROM routes GROUP BY 1 UNION SELECT '0.0.0.0/0'",
    "SELECT lag(prefix::CIDR, 1, '0.0.0.0/0') OVER (ORDER BY prefix) FROM routes GROUP BY prefix",
    "VALUES ('10.1.2.0/24'), ('10.9.0.1'::CIDR)",
])
def test_among_networks_it_is_a_network(twins, networks):
    twins.check(f"SELECT concat(k) AS whole, set_masklen(k, 8)::TEXT AS wider FROM ({networks}) AS networks (k)")


@pytest.mark.parametrize("value", [
    "coalesce(prefix::INET, '10.1.2.3/8', prefix::CIDR)", "nullif(prefix::CIDR, '10.1.2.3/8')", "prefix::CIDR < '10.1.2.3/24'",
    "'10.1.2.3/8' IN (SELECT prefix::CIDR FROM routes WHERE n < 8 GROUP BY 1)",
])
def test_elsewhere_it_is_an_address(twins, value):
    twins.check(f"SELECT ({value})::TEXT AS k FROM routes GROUP BY prefix")
