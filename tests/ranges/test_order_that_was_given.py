"""Promises 14 and 128 (bug 1031): rows without ties keep the order that the query gave them, as in PostgreSQL and in ce086e79."""
import pytest

from postgres_oracle import postgres  # noqa: F401

ROWS = [(site, port, size + port) for site, size in dict(bern=40, graz=10, kyiv=70, lima=20, oslo=60, rome=90).items() for port in range(3)]
SOURCES = {
    "nested": "SELECT site, max(b) AS m FROM (SELECT site, port, max(bytes) AS b FROM flows GROUP BY 1, 2) AS g GROUP BY 1",
    "control": "SELECT site, max(bytes) AS m FROM flows GROUP BY 1",
}
STATEMENTS = {
    "page_with_a_total": "SELECT *, count(*) OVER () FROM ({} ORDER BY m DESC) AS x LIMIT 3",
    "numbered": "SELECT *, row_number() OVER () FROM ({} ORDER BY m DESC) AS x LIMIT 3",
    "ranked": "SELECT *, rank() OVER (ORDER BY m DESC) FROM ({}) AS x LIMIT 3",
    "default": "({} ORDER BY m DESC LIMIT 1) UNION ALL SELECT '(none)', 0 LIMIT 1",
    "wrapped_by_a_tool": "SELECT * FROM (({} ORDER BY m DESC LIMIT 3) UNION ALL SELECT 'all others', 5) AS x LIMIT 1000",
}


@pytest.fixture(scope="module")
def oracle(cluster, postgres):  # noqa: F811
    cluster.ask(create := "CREATE TABLE flows (site VARCHAR, port INT, bytes BIGINT, ts TIMESTAMP)")
    cluster.deliver("flows", "site,port,bytes\n" + "".join("{},{},{}\n".format(*row) for row in ROWS))
    with postgres.connect() as session:
        session.execute(create)
        session.cursor().executemany("INSERT INTO flows VALUES (%s, %s, %s)", ROWS)
        yield session


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("name", STATEMENTS)
def test_the_first_rows_are_those_of_postgresql(cluster, oracle, name, source):
    sql = STATEMENTS[name].format(SOURCES[source])
    assert cluster.rows(sql) == list(map(list, oracle.execute(sql)))
