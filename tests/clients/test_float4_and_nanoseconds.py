"""A `float4` parameter in text is read as a double. Digits below the microsecond are dropped by an append, and by SQL."""
import struct

import psycopg
import pytest

FLOAT4, FLOAT4_ARRAY = 700, 1021


@pytest.mark.parametrize("test, oid, value, is_binary", [
    pytest.param("f = $1", FLOAT4, b"0.1", 0, id="text"),
    pytest.param("f = ANY($1)", FLOAT4_ARRAY, b"{0.1}", 0, id="text_array"),
    pytest.param("f::REAL = $1 AND k = 1", FLOAT4, b"0.1", 0, id="text_and_a_real"),
    pytest.param("f = $1", FLOAT4, struct.pack(">f", 0.1), 1, id="control_binary"),
])
def test_a_float4_parameter_has_one_value_in_text_and_in_binary(cluster, request, test, oid, value, is_binary):
    table = f"f_{request.node.callspec.id}"
    cluster.ask(f"CREATE TABLE {table} (f DOUBLE, k INT, v INT)")
    cluster.deliver(table, "f,k\n0.1,0\n0.10000000149011612,1\n0.10000000149011612,1\n")
    host, port = cluster.peers[0]["postgres"].rsplit(":", 1)
    with psycopg.connect(host=host, port=port, user="a", password=cluster.token, dbname="shardcount", autocommit=True) as link:
        result = link.pgconn.exec_params(f"SELECT count(*) FROM {table} WHERE {test}".encode(), [value], [oid], [is_binary])
    assert result.get_value(0, 0) == b"2", result.error_message


@pytest.mark.parametrize("fraction", ["9999996", "999999"], ids=["seven_digits", "control"])
def test_an_inserted_time_stays_in_its_day_as_an_appended_one_does(cluster, fraction):
    table, moment = f"t{fraction}", f"2027-01-04 23:59:59.{fraction}"
    cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, k INT, v INT)")
    cluster.deliver(table, f"ts\n{moment}\n")
    cluster.ask(f"INSERT INTO {table} (ts) VALUES ('{moment}')")
    assert cluster.rows(f"SELECT ts::DATE, count(*) FROM {table} GROUP BY 1") == [["2027-01-04", 2]]
