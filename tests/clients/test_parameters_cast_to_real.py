"""Bug 1520. A parameter of any type that is cast to `REAL` has PostgreSQL's digits, and each comparison of one is typed by itself."""
import asyncio

import asyncpg
import pytest

from analyst import url
from clients_tools import connect_both
from postgres_oracle import postgres  # noqa: F401

FRACTIONS = ["0.1", "-19.99", "16777217", "1234567.891", "0.00001", "0"]
TYPES = {"float8": (701, [*FRACTIONS, "1e39", "1e-50"]), "numeric": (1700, FRACTIONS), "text": (25, [*FRACTIONS, "x"]), "int2": (21, ["7", "70000"]),
         "int4": (23, ["16777217", "-1234567", "1.5"]), "int8": (20, ["123456789012"]), "control": (700, FRACTIONS)}
USES = ["$1::REAL::TEXT", "($1)::REAL::TEXT", "$1::REAL::NUMERIC::FLOAT8", "$1::REAL = '0.1'", "$1::REAL || ' s'", "$1::REAL::FLOAT8", "$1::REAL = 0.1",
        "$1::REAL IN (0.1, 7)"]
PAIRS = ["'0.1'::REAL BETWEEN 0 AND '0.1'", "'0.7'::REAL NOT BETWEEN '0.7' AND 1", "CASE '0.1'::REAL WHEN 0 THEN 'a' WHEN '0.1' THEN 'b' ELSE 'c' END",
         "'0.1'::REAL BETWEEN '0' AND 0.1"]


def outcome(connection, value, *parameters):
    result = connection.pgconn.exec_params(f"SELECT {value}".encode(), *parameters)
    read = float if value.endswith("::FLOAT8") else bytes
    return read(result.get_value(0, 0)) if result.ntuples else "refused"


@pytest.mark.parametrize("name", TYPES)
def test_a_parameter_with_a_type(cluster, postgres, name):  # noqa: F811
    oid, values = TYPES[name]
    with connect_both(cluster, postgres) as both:
        ours, theirs = ({(use, value): outcome(it, use, [value.encode()], [oid]) for use in USES for value in values} for it in both)
    assert ours == theirs


@pytest.mark.parametrize("value", PAIRS)
def test_comparisons_are_typed_in_pairs(cluster, postgres, value):  # noqa: F811
    with connect_both(cluster, postgres) as (ours, theirs):
        assert outcome(ours, value, []) == outcome(theirs, value, []) != "refused"


@pytest.mark.parametrize("through", ["NUMERIC", "INT"])
def test_these_types_have_no_negative_zero(cluster, through):
    assert cluster.rows(f"SELECT '-0'::{through}::REAL::TEXT") == [["0"]]


def test_asyncpg_binds_a_double(cluster):
    async def ask():
        session = await asyncpg.connect(url(cluster))
        try:
            return await session.fetchval("SELECT $1::REAL::TEXT", 0.1)
        finally:
            await session.close()

    assert asyncio.run(ask()) == "0.1"
