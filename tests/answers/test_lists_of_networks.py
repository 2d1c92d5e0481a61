"""`<<= ANY (...)` and its like get PostgreSQL's answers."""
import pytest

from analyst import log_in
from cluster import refused
from postgres_oracle import postgres  # noqa: F401

ADDRESSES = ["10.1.2.3", "10.0.0.0/8", "192.168.0.1", "192.0.2.7", "2001:db8::1", None]


@pytest.fixture(scope="module")
def both(cluster, postgres):
    with postgres.connect() as oracle, log_in(cluster) as session:
        for server in (session, oracle):
            server.execute("CREATE TABLE t (ip VARCHAR, n INT, m INT)")
            with server.cursor().copy("COPY t (ip, n) FROM STDIN") as copy:
                for n, address in enumerate(ADDRESSES):
                    copy.write_row((address, 1 << n))
        yield session, oracle


@pytest.mark.parametrize("test", [
    "ip::inet <<= ANY (ARRAY['10.0.0.0/8', '2001:db8::/32']::inet[])", "ip::inet << ANY ('{10.0.0.0/8,192.168.0.0/16}')",
    "ip::inet <<= ANY ('{10.0.0.0/8,NULL}'::cidr[])", "NOT ip::inet <<= SOME (ARRAY[inet '10.0.0.0/8', '192.0.2.7']) AND n > 1",
    "ip::inet >>= ALL ('{10.1.2.3,10.9.0.0/16}')", "ip::inet >> ANY ('{10.1.2.3}')", "ip::inet && ANY ('{10.1.0.0/16,::/0}')",
    "ip::inet <<= ANY ('{}'::inet[])", "ip::inet <<= ALL ('{}'::inet[])",
    "ip::inet <<= ANY ('{" + ",".join(f"10.{n // 256}.{n % 256}.0/24" for n in range(600)) + "}')",
], ids=lambda test: test[:60])
def test_a_list_is_tested_as_in_postgresql(both, test):
    ours, theirs = (session.execute(f"SELECT {test}, sum(n) FROM t GROUP BY 1 ORDER BY 1").fetchall() for session in both)
    assert ours == theirs


def test_the_list_may_be_a_parameter_but_not_a_query(cluster, both):
    assert both[0].execute("SELECT sum(n) FROM t WHERE ip::inet <<= ANY (%s::inet[])", [["10.0.0.0/8", "192.0.2.0/24"]]).fetchone() == (11,)
    assert "join" in refused(cluster.ask, "SELECT count(*) FROM t WHERE ip::inet <<= ANY (SELECT inet '10.0.0.0/8')").message
