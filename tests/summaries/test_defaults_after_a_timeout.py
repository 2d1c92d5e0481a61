"""A `CREATE TABLE` whose time runs out leaves no table without its default rollups (bug 3070)."""
import contextlib

from cluster import Refused, eventually

CREATE = "CREATE TABLE IF NOT EXISTS {} (ts TIMESTAMP, site VARCHAR, kind VARCHAR, port INT, bytes BIGINT, packets BIGINT, src VARCHAR, dst VARCHAR)"


def rollups_of(cluster, table):
    return len(eventually(lambda: cluster.rows(f"SHOW CREATE TABLE {table}"), "its statements")) - 1


def test_a_statement_that_is_sent_again_leaves_them_all(cluster):
    for timeout_ms in [1, 2, 3, 4, 5, 6, 8, 10, 15, 25, 40]:
        create = CREATE.format(table := f"within_{timeout_ms}")
        with contextlib.suppress(Refused):
            cluster.ask(create, timeout_ms=timeout_ms)
        eventually(lambda create=create: cluster.ask(create), "the table")
        eventually(lambda table=table: rollups_of(cluster, table) == 4, "its rollups")


def test_it_brings_back_none_that_was_dropped(cluster):
    for sql in CREATE.format("pruned"), "DROP ROLLUP IF EXISTS pruned_totals", CREATE.format("pruned"):
        eventually(lambda sql=sql: cluster.ask(sql), "an answer")
    assert rollups_of(cluster, "pruned") == 3


def test_nor_after_the_table_has_come_back_from_the_trash(cluster):
    for sql in CREATE.format("back"), "DROP ROLLUP back_totals", "DROP TABLE back", "UNDROP TABLE back", CREATE.format("back"):
        cluster.ask(sql)
    assert rollups_of(cluster, "back") == 3
