"""sql.md: "Values are stored exactly, or the statement is bad_sql". And a program's query keeps its answer over an upgrade."""
import asyncio
import datetime
import time

import asyncpg
import pytest

from clients_tools import connect
from cluster import Refused


def stored(cluster, table, column, *values):
    cluster.ask(f"CREATE TABLE {table} (k BIGINT, v {column})")
    try:
        cluster.ask(f"INSERT INTO {table} VALUES " + ", ".join(f"({k}, {value})" for k, value in enumerate(values)))
    except Refused:
        return "refused"
    return cluster.rows(f"SELECT min(v::VARCHAR) FROM {table} WHERE k = 0")


@pytest.mark.parametrize("column, value, other", [
    pytest.param("BIGINT", "1799391600123456768::FLOAT8", "1", id="float_into_bigint"),
    pytest.param("VARCHAR", "'10.0.0.1'::INET", "'10.0.0.2'", id="address"),
    pytest.param("DOUBLE", "9007199254740993", "1.5::FLOAT8", id="integer_beside_a_float"),
    pytest.param("DOUBLE", "9007199254740993", "'1'", id="integer_beside_text"),
    pytest.param("DOUBLE", "9007199254740993", "1", id="control"),
])
def test_a_value_is_stored_as_it_is_alone(cluster, request, column, value, other):
    name = request.node.callspec.id
    assert stored(cluster, f"two_{name}", column, value, other) in (stored(cluster, f"one_{name}", column, value), "refused")


@pytest.mark.parametrize("way", ["described", "control"])
def test_a_time_of_day_is_not_cut_off(cluster, way):
    cluster.ask(f"CREATE TABLE days_{way} (k BIGINT, v DATE)")
    with connect(cluster) as connection:
        connection.pgconn.prepare(b"", f"INSERT INTO days_{way} VALUES (1, $1)".encode())
        if way == "described":
            connection.pgconn.describe_prepared(b"")
        connection.pgconn.exec_prepared(b"", [b"2027-01-04 09:15:00"])
    assert cluster.rows(f"SELECT count(*) FROM days_{way}") == [[0]]


@pytest.mark.parametrize("query", [pytest.param("SELECT z.*, $1 FROM (SELECT 1) z", id="after_a_star"),
                                   pytest.param("SELECT 1, $1 UNION ALL SELECT 2, $1", id="in_a_union"),
                                   pytest.param("SELECT * FROM (VALUES (1, $1)) z", id="inner_values"), pytest.param("SELECT 1, $1", id="control")])
def test_a_drivers_local_time_is_kept_or_refused(cluster, request, query):
    table = f"times_{request.node.callspec.id}"
    cluster.ask(f"CREATE TABLE {table} (k BIGINT, v TIMESTAMP)")
    with connect(cluster) as connection:
        connection.pgconn.exec_params(f"INSERT INTO {table} {query}".encode(), [b"2027-01-06 09:15:00+01"])
    assert cluster.rows(f"SELECT min(v) FROM {table}")[0][0] in ("2027-01-06T09:15:00Z", None)


@pytest.mark.parametrize("zone", ["Europe/Oslo", pytest.param("UTC", id="control")])
def test_asyncpg_gets_the_month_and_day_that_it_names(cluster, monkeypatch, zone):
    async def ask():
        host, port = cluster.peers[0]["postgres"].split(":")
        link = await asyncpg.connect(host=host, port=port, user="admin", password=cluster.token, database="shardcount")
        row = await link.fetchrow("SELECT date_trunc('month', $1::TIMESTAMP), date($2::TIMESTAMP)", datetime.date(2027, 1, 1), datetime.datetime(2027, 1, 3))
        await link.close()
        return tuple(row)

    with monkeypatch.context() as patch:
        patch.setenv("TZ", zone)
        time.tzset()
        answer = asyncio.run(ask())
    time.tzset()
    assert answer == (datetime.datetime(2027, 1, 1), datetime.date(2027, 1, 3))
