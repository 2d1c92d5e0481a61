"""A parameter that is written twice has the type of the use that PostgreSQL comes to first."""
import asyncio

import asyncpg
import psycopg
import pytest

from cluster import PATIENCE
from postgres_oracle import postgres  # noqa: F401
from relational.tables import Twins


@pytest.fixture(scope="module")
def logins(cluster, postgres):
    """Ours and PostgreSQL's, each with the name of its database."""
    columns = {"k": "INT", "load": "DOUBLE PRECISION", "day": "DATE", "ts": "TIMESTAMP"}
    rows = [[k, k / 8, f"2027-01-0{day}", f"2027-01-0{day} {k:02}:00:00"] for k in range(20) for day in (4, 5, 6)]
    with postgres.connect() as oracle:
        Twins(cluster, oracle).create("loads", columns, rows)
    host, port = cluster.peers[0]["postgres"].split(":")
    ours = {"host": host, "port": int(port), "user": "admin", "password": cluster.token}
    return [(ours, "shardcount"), ({"host": str(postgres.directory), "user": "oracle"}, "postgres")]


@pytest.mark.parametrize("first, second", [("ts", "day"), ("day", "ts")])
def test_a_time_that_is_sent_without_a_type(logins, first, second):
    def ask(login, database):
        with psycopg.connect(**login, dbname=database) as link:
            sql = f"SELECT count(*) FILTER (WHERE {first} >= %(since)s) FROM loads WHERE {second} >= %(since)s"
            return link.execute(sql, {"since": "2027-01-04 10:00"}).fetchall()

    assert ask(*logins[0]) == ask(*logins[1])


@pytest.mark.parametrize("first, second", [("load", "k"), ("k", "load")])
@pytest.mark.parametrize("sql", [
    "SELECT sum({} * $1) FROM loads WHERE {} > $1",
    "SELECT max({} * $1), $1 FROM loads WHERE {} > $1",
    "SELECT count(*) FROM loads WHERE {} > $1 AND k IN (SELECT k FROM loads WHERE {} > $1)",
    "SELECT count(*) FROM loads WHERE k IN (SELECT k FROM loads WHERE {} > $1) AND {} > $1",
    "SELECT sum({1} * $1) FROM (SELECT * FROM loads WHERE {0} > $1) AS high",
    "SELECT k FROM loads GROUP BY k HAVING max({}) > $1 ORDER BY max({}) * $1, k",
    "SELECT count(*) FROM loads GROUP BY {1} > $1 HAVING min({0}) > $1",
    "SELECT rank() OVER (ORDER BY {1} >= $1, k) FROM loads WHERE {0} >= $1 GROUP BY k, load ORDER BY k",
    "SELECT count(*) OVER w FROM loads WHERE {0} >= $1 GROUP BY k, load WINDOW w AS (PARTITION BY {1} >= $1) ORDER BY k",
    "SELECT sum(n * {1} * $1) FROM (SELECT k, load, count(*) OVER (PARTITION BY {0} >= $1)::INT AS n FROM loads GROUP BY k, load) AS ranked",
    "SELECT k FROM loads GROUP BY k, load, {1} >= $1 ORDER BY {0} >= $1 DESC, k LIMIT 3",
    "SELECT DISTINCT ON (max({1}) >= $1) 1 FROM loads GROUP BY {0} >= $1",
])
def test_a_number_that_is_described(logins, sql, first, second):
    async def ask(login, database):
        link = await asyncpg.connect(**login, database=database)
        try:
            statement = await link.prepare(sql.format(first, second))
            return statement.get_parameters(), [row[-1] for row in await statement.fetch(0.5)]
        finally:
            await link.close()

    assert asyncio.run(ask(*logins[0])) == asyncio.run(ask(*logins[1]))


def test_the_size_of_a_frame_may_be_a_divisor_too(logins):
    def ask(login, database):
        with psycopg.connect(**login, dbname=database) as link:
            sql = "SELECT sum(max(load)) OVER (ORDER BY k ROWS %(n)s PRECEDING) / %(n)s FROM loads GROUP BY k ORDER BY k"
            return link.execute(sql, {"n": "2"}).fetchall()

    assert ask(*logins[0]) == ask(*logins[1])


def test_windows_in_windows_are_refused_in_time(logins):
    async def describe(login, database):
        link = await asyncpg.connect(**login, database=database)
        try:
            await link.prepare(f"SELECT {'sum(k) OVER (ORDER BY ' * 40}$1 + 1{')' * 40} FROM loads GROUP BY k", timeout=PATIENCE)
        finally:
            link.terminate()

    with pytest.raises(asyncpg.PostgresError, match="cannot hold another"):
        asyncio.run(describe(*logins[0]))
