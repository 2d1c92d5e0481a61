"""An answer can be stored whether the peers or the root read its look-up table."""
import pytest

PER_PORT = "(SELECT port, sum(bytes) AS total FROM calls GROUP BY 1) AS ports"
QUERIES = {
    "its_rows": ("SELECT site, port AS n FROM sites", [["north", 1], ["south", 2]]),
    "its_groups": ("SELECT site, count(*) AS n FROM sites GROUP BY 1", [["north", 1], ["south", 1]]),
    "joined_to_rows": ("SELECT site, sum(bytes) AS n FROM calls JOIN sites USING (port) GROUP BY 1", [["north", 30], ["south", 5]]),
    "joined_to_groups": (f"SELECT site, total AS n FROM {PER_PORT} JOIN sites USING (port)", [["north", 30], ["south", 5]]),
}


@pytest.fixture(scope="module")
def filled(cluster):
    cluster.ask("CREATE LOOKUP TABLE sites (port INT, site VARCHAR)")
    cluster.ask("CREATE TABLE calls (port INT, bytes BIGINT)")
    cluster.deliver("sites", "port,site\n1,north\n2,south\n")
    cluster.deliver("calls", "port,bytes\n1,10\n1,20\n2,5\n")
    return cluster


@pytest.mark.parametrize("table", QUERIES)
def test_it_makes_a_table_and_is_inserted(filled, table):
    query, rows = QUERIES[table]
    filled.ask(f"CREATE TABLE {table} AS {query}")
    filled.ask(f"INSERT INTO {table} {query}")
    assert filled.rows(f"SELECT site, sum(n) FROM {table} GROUP BY 1 ORDER BY 1") == [[site, 2 * n] for site, n in rows]
