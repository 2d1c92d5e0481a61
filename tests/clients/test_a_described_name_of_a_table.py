"""Bug 1845. SQLAlchemy reflects a table with `CAST($1 AS REGCLASS)`, which pg8000 and asyncpg describe before they send its value."""
from clients_tools import connect, texts


def test_a_described_parameter_can_name_a_table(cluster):
    cluster.ask("CREATE TABLE flows (a INT, b INT)")
    with connect(cluster) as connection:
        link = connection.pgconn
        link.prepare(b"", b"SELECT relname FROM pg_class WHERE oid = CAST($1 AS REGCLASS)")
        link.describe_prepared(b"")
        assert [texts(link.exec_prepared(b"", [name])) for name in (b"flows", b"pg_catalog.pg_constraint")] == [["flows"], []]


def test_so_it_can_in_a_function_and_can_name_a_setting(cluster):
    with connect(cluster) as connection:
        link = connection.pgconn
        link.prepare(b"", b"SELECT current_setting($1::VARCHAR) WHERE to_regclass($2) IS NULL")
        link.describe_prepared(b"")
        assert texts(link.exec_prepared(b"", [b"TimeZone", b"no_such_table"])) == ["UTC"]
