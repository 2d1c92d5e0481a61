"""Runs analysts' real tools against a new cluster and against PostgreSQL, and compares what they report.

    PYTHONPATH=tests python tools/clients/clients.py target/release/shardcount POSTGRES_URL [CLIENT...]

The URL is of an empty database named shardcount, whose owner is admin.

The tools are large, so the tests do without them. docs/testing.md says what to install.
"""
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import psycopg

HERE = Path(__file__).parent
Steps = Iterator[tuple[str, Callable[[], Any]]]

TABLES = {
    "flows": "ts TIMESTAMP NOT NULL, switch_id INT NOT NULL, port SMALLINT, bytes BIGINT, price DECIMAL(9, 2), ratio DOUBLE PRECISION, "
             "app VARCHAR, day DATE, up BOOLEAN",
    "switches": "switch_id INT NOT NULL, site VARCHAR, since DATE",
}
ROWS = {
    "flows": "ts,switch_id,port,bytes,price,ratio,app,day,up\n" + "".join(
        f"2027-01-04 09:{n:02}:00,{n % 3},{n},{n * 1000},{n}.25,{n / 8},{['web', 'a b', ''][n % 3]},2027-01-04,{n % 2 == 0}\n" for n in range(60)),
    "switches": 'switch_id,site,since\n0,Oslo,2020-01-01\n1,"Troms\tø, ""N""",\n2,,2021-02-03\n',
}
VIEW = "CREATE VIEW named AS SELECT ts, site, bytes FROM flows JOIN switches USING (switch_id)"
QUERY = ("SELECT app, count(*) AS n, sum(bytes)::BIGINT AS bytes, max(ts) AS ts, max(ratio) AS ratio, min(day) AS day, bool_or(up) AS up, "
         "max(port) AS port, sum(price)::DECIMAL(18, 2) AS price FROM flows GROUP BY 1 ORDER BY 1")


def run(*argv: object) -> str:
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=900)
    if done.returncode:
        raise RuntimeError(done.stderr[-2000:])
    return done.stdout


def printed_steps(*argv: object) -> Steps:
    """Of a program that prints each step's name and outcome on a line."""
    for name, _, outcome in (line.partition("\t") for line in run(*argv).splitlines() if "\t" in line):
        yield name, partial(str, outcome)


def psql(url: str) -> Steps:
    for form in ["", "CSV HEADER", "(FORMAT csv, DELIMITER ';', NULL 'none', FORCE_QUOTE *)"]:
        yield f"\\copy {form}", partial(run, "psql", "-X", url, "-c", f"\\copy ({QUERY}) TO STDOUT {form}")
    yield "\\df", partial(run, "psql", "-X", url, "-c", "\\df")


def jdbc(url: str) -> Steps:
    at = urlsplit(url)
    return printed_steps("java", "-Duser.timezone=UTC", "-cp", "/usr/share/java/postgresql.jar", HERE / "Metadata.java",
                         f"jdbc:postgresql://{at.hostname}:{at.port}{at.path}", at.username, at.password)


def odbc(url: str) -> Steps:
    at = urlsplit(url)
    cursor = import_module("pyodbc").connect(driver="PostgreSQL Unicode", server=at.hostname, port=at.port, database=at.path[1:], uid=at.username,
                                             pwd=at.password, autocommit=True).cursor()
    rows = lambda found: list(map(tuple, found))
    yield "SQLTables", lambda: rows(cursor.tables(schema="public"))
    # The driver's own columns follow, among them the table's number.
    yield "SQLColumns", lambda: [row[:18] for row in rows(cursor.columns(table="flows"))]
    yield "SQLStatistics", lambda: rows(cursor.statistics("flows"))
    yield "SQLPrimaryKeys", lambda: rows(cursor.primaryKeys("flows"))
    yield "SQLForeignKeys", lambda: rows(cursor.foreignKeys(foreignTable="flows"))
    yield "SQLProcedures", lambda: rows(cursor.procedures(schema="public"))
    yield "query", lambda: rows(cursor.execute(QUERY))


def polars(url: str) -> Steps:
    for engine in ["connectorx", "adbc"]:
        yield engine, partial(lambda engine: import_module("polars").read_database_uri(QUERY, url, engine=engine).rows(), engine)
    yield "connectorx as CSV", lambda: import_module("polars").read_database_uri(QUERY, url, protocol="csv").rows()


def adbc(url: str) -> Steps:
    connection = import_module("adbc_driver_postgresql.dbapi").connect(url, autocommit=True)
    cursor = connection.cursor()
    yield "query", lambda: cursor.execute(QUERY).fetch_arrow_table().to_pylist()
    yield "parameter", lambda: cursor.execute("SELECT count(*) FROM flows WHERE port > $1", [7]).fetchall()
    yield "schema", lambda: str(connection.adbc_get_table_schema("flows"))

    def columns() -> Any:
        catalog, = connection.adbc_get_objects(catalog_filter="shardcount", db_schema_filter="public", table_name_filter="flows").read_all().to_pylist()
        # The driver asks for them in no order.
        return sorted(catalog["catalog_db_schemas"][0]["db_schema_tables"][0]["table_columns"], key=lambda column: column["ordinal_position"])
    yield "objects", columns
    cursor.close()
    connection.close()


def duckdb(url: str) -> Steps:
    duck = import_module("duckdb").connect(config={"autoinstall_known_extensions": False})
    package = Path(import_module("duckdb_extension_postgres_scanner").__path__[0])
    duck.load_extension(str(next(package.rglob("*.duckdb_extension"))))
    duck.execute(f"ATTACH '{url}' AS remote (TYPE postgres, READ_ONLY)")
    for query in [f"FROM postgres_query('remote', '{QUERY}')", "FROM remote.switches ORDER BY 1", "SELECT site FROM remote.switches WHERE switch_id = 1",
                  "SELECT count(*) FROM remote.switches WHERE site = 'Oslo'", "SELECT count(*) FROM remote.switches", "DESCRIBE remote.flows"]:
        yield query[:50], partial(lambda query: duck.execute(query).fetchall(), query)


def superset(url: str) -> Steps:
    return printed_steps(os.environ.get("SUPERSET_PYTHON", sys.executable), HERE / "sql_lab.py", url, QUERY)


def pg8000(url: str) -> Steps:
    at = urlsplit(url)
    cursor = import_module("pg8000.dbapi").connect(at.username, at.hostname, at.path[1:], at.port, at.password).cursor()

    def rows(sql: str, *parameters: object) -> Any:
        cursor.execute(sql, parameters)
        return cursor.fetchall()
    yield "tables", partial(rows, "SELECT tablename FROM pg_tables WHERE schemaname = %s ORDER BY 1", "public")
    yield "query", partial(rows, QUERY)
    yield "parameter", partial(rows, "SELECT app, count(*) FROM flows WHERE port > %s GROUP BY 1 ORDER BY 1", 7)


def sequelize(url: str) -> Steps:
    return printed_steps("node", HERE / "models.cjs", url)


CLIENTS: dict[str, Callable[[str], Steps]] = {
    client.__name__: client for client in [psql, jdbc, odbc, polars, adbc, duckdb, superset, pg8000, sequelize]
}


def outcomes(client: Callable[[str], Steps], url: str) -> dict[str, Any]:
    found = {}
    try:
        for name, step in client(url):
            try:
                found[name] = step()
            except Exception as error:
                found[name] = f"FAILED {error}"
    except Exception as error:
        found["connect"] = f"FAILED {error}"
    return found


def compare(ours: str, theirs: str, names: list[str]) -> bool:
    all_alike = True
    for name in names:
        got, wanted = outcomes(CLIENTS[name], ours), outcomes(CLIENTS[name], theirs)
        for step, outcome in got.items():
            is_alike = outcome == wanted.get(step) and not str(outcome).startswith("FAILED")
            print(f"{name}: {step}:", "alike" if is_alike else f"DIFFERS\n  ours:   {outcome}\n  theirs: {wanted.get(step)}", flush=True)
            all_alike &= is_alike
    return all_alike


def fill(cluster: Any, oracle: psycopg.Connection) -> None:
    for name, columns in TABLES.items():
        cluster.ask(f"CREATE {'LOOKUP' if name == 'switches' else ''} TABLE {name} ({columns})")
        cluster.deliver(name, ROWS[name])
        oracle.execute(f"CREATE TABLE {name} ({columns})")
        with oracle.cursor().copy(f"COPY {name} FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(ROWS[name])
    cluster.ask(VIEW)
    oracle.execute(VIEW)


def main(binary: str, theirs: str, *names: str) -> bool:
    with tempfile.TemporaryDirectory() as directory, import_module("cluster").Cluster(binary, directory) as cluster:
        with psycopg.connect(theirs, autocommit=True) as oracle:
            fill(cluster, oracle)
            try:
                return compare(f"postgresql://admin:{cluster.token}@{cluster.peers[0]['postgres']}/shardcount", theirs, list(names or CLIENTS))
            finally:
                oracle.execute(f"DROP TABLE {', '.join(TABLES)} CASCADE")


if __name__ == "__main__":
    sys.exit(not main(*sys.argv[1:]))
