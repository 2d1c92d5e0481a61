"""Logarithms, `exp` and powers of numerics have just the digits that PostgreSQL gives."""
import random

import pytest

from postgres_oracle import postgres  # noqa: F401

CALLS = ["ln(x)", "log(x)", "log10(x)", "log(y + 1.5, x)", "log(2, x)", "exp(y)", "exp(-y)", "power(x, y / 8)", "power(y + 0.1, -0.37)",
         "power(-1 - y / 1e7, 100001)", "exp(-701 - 20 * y)", "power(0.01, y + 0.5)", "floor(ln(x) / ln(10.0))",
         "exp(-66 - y)", "exp(-100 - 10 * y)"]


@pytest.fixture(scope="module")
def oracle(cluster, postgres):  # noqa: F811
    rng = random.Random(1)
    edges = [10**n for n in range(20)] + ["0.9", "1.1", "1.0000000000000000000001", "0.99999", "0.001", "1024", "1" + "0" * 200]
    drawn = [f"{rng.uniform(1, 10) * 10 ** rng.randrange(-3, 25):.{rng.randrange(4, 30)}f}" for _ in range(500)]
    rows = [(n, str(x), f"{rng.uniform(0, 60):.{rng.randrange(6)}f}") for n, x in enumerate(edges + drawn)]
    cluster.ask("CREATE TABLE t (n INT, a VARCHAR, b VARCHAR, spare INT)")
    cluster.deliver("t", "n,a,b\n" + "".join(f"{n},{x},{y}\n" for n, x, y in rows))
    with postgres.connect() as connection:
        connection.execute("CREATE TABLE t (n INT, a VARCHAR, b VARCHAR)")
        connection.cursor().executemany("INSERT INTO t VALUES (%s, %s, %s)", rows)
        yield connection


@pytest.mark.parametrize("call", CALLS)
def test_every_digit(cluster, oracle, call):
    sql = f"SELECT n, min(({call})::TEXT) FROM (SELECT n, a::NUMERIC AS x, b::NUMERIC AS y FROM t) AS v GROUP BY 1 ORDER BY 1"
    assert list(map(tuple, cluster.rows(sql))) == oracle.execute(sql).fetchall()
