"""A `float4` parameter shows no digits that it lacks (bug 1361), and a stored time is not rounded (bug 1209)."""
import itertools

import pytest

from clients_tools import connect, connect_both, texts
from postgres_oracle import postgres  # noqa: F401

FLOAT4, FLOAT8, TIMESTAMP, TIMESTAMPTZ = 700, 701, 1114, 1184
NUMBERS = itertools.count()


@pytest.mark.parametrize("oid, offset", [
    pytest.param(0, "+02:00", id="no_type_and_an_offset"),
    pytest.param(TIMESTAMP, "", id="timestamp"),
    pytest.param(TIMESTAMPTZ, "Z", id="timestamptz"),
    pytest.param(0, "", id="control_no_offset"),
    pytest.param(0, "+00:00", id="control_utc"),
])
def test_a_time_in_text_loses_its_digits_below_the_microsecond(cluster, oid, offset):
    table = f"t{next(NUMBERS)}"
    cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, k INT, v INT)")
    with connect(cluster) as link:
        link.pgconn.exec_params(f"INSERT INTO {table} (ts) VALUES ($1)".encode(), [f"2027-01-04T23:59:59.9999999{offset}".encode()], [oid])
    assert cluster.rows(f"SELECT max(ts) FROM {table}") == [["2027-01-04T23:59:59.999999Z"]]


@pytest.fixture
def prices(cluster):
    table = f"t{next(NUMBERS)}"
    cluster.ask(f"CREATE TABLE {table} (price DECIMAL(12,2), k INT, v INT)")
    return table


@pytest.mark.parametrize("oid", [FLOAT4, FLOAT8], ids=["float4", "control_float8"])
@pytest.mark.parametrize("test", ["price = $1::NUMERIC", "price <= $1::NUMERIC", "price::TEXT = $1::TEXT", "$1 IN (19.99, 5.5)"])
def test_a_float4_is_cast_as_in_postgres_and_in_5a180357(cluster, prices, oid, test):
    cluster.deliver(prices, "price\n19.99\n")
    with connect(cluster) as link:
        assert texts(link.pgconn.exec_params(f"SELECT count(*) FROM {prices} WHERE {test}".encode(), [b"19.99"], [oid])) == ["1"]


@pytest.mark.parametrize("oid", [FLOAT4, FLOAT8], ids=["float4", "control_float8"])
@pytest.mark.parametrize("value", ["$1", "$1::NUMERIC"])
def test_a_float4_fills_a_decimal_as_in_postgres_and_in_5a180357(cluster, prices, oid, value):
    with connect(cluster) as link:
        result = link.pgconn.exec_params(f"INSERT INTO {prices} (price) VALUES ({value})".encode(), [b"19.99"], [oid])
    assert cluster.rows(f"SELECT max(price) FROM {prices}") == [["19.99"]], result.error_message


def test_the_digits_are_those_of_postgresql(cluster, postgres):  # noqa: F811
    reals = [(FLOAT4, value, use) for value in ["0.1", "-12345.67", "1e6", "123456", "0.00001", "0", "16777217"]
             for use in ["$1::TEXT", "$1::NUMERIC(18, 7)", "$1::FLOAT8::TEXT", "$1 IN (0.1, -12345.67)", "$1 IN (0.1)", "$1 = 0.1",
                         "$1::REAL::NUMERIC(18, 7)", "CAST($1 AS REAL)::TEXT", "(-$1)::TEXT", "$1 || ''", "concat_ws(' ', $1, 1)", "$1 = '0.1'", "'0.1' < $1",
                         "$1 = ANY('{0.1,5.5}')", "$1 <> ALL('{0.1}')", "$1 IN ('0.1')", "$1 BETWEEN '0' AND '0.1'", "nullif($1, '0.1') IS NULL",
                         "CASE $1 WHEN '0.1' THEN 1 ELSE 0 END", "$1 IS DISTINCT FROM '0.1'",
                         "$1 = ANY(ARRAY[16777217, 2])", "$1 <> ALL(ARRAY[16777217, 2])", "$1 < '2'::REAL ^ '0.1', '2'::REAL ^ '0.1'", "float4($1::INT) = '0'"]]
    with connect_both(cluster, postgres) as both:
        for oid, value, use in reals:
            ours, theirs = (texts(link.pgconn.exec_params(f"SELECT {use}".encode(), [value.encode()], [oid])) for link in both)
            assert ours == theirs, (use, value)


@pytest.mark.parametrize("oid", [0, TIMESTAMP])
@pytest.mark.parametrize("digits, kept", [("9999999", ".999999"), ("0000004", ""), ("120000900", ".120")])
def test_a_parameter_that_is_cast_loses_those_digits_too(cluster, oid, digits, kept):
    with connect(cluster) as link:
        result = link.pgconn.exec_params(b"SELECT $1::TIMESTAMP", [f"2027-01-04 23:59:59.{digits}+02".encode()], [oid])
    assert texts(result) == [f"2027-01-04 23:59:59{kept}"]


def test_so_does_a_cast_that_is_written_out(cluster):
    cluster.ask("CREATE LOOKUP TABLE cut (ts TIMESTAMP)")
    cluster.ask("INSERT INTO cut VALUES ('2027-01-04 23:59:59.9999999'::TIMESTAMP), (TIMESTAMP '2027-01-04 23:59:59.9999999')")
    assert cluster.rows("SELECT DISTINCT ts FROM cut") == [["2027-01-04T23:59:59.999999Z"]]
