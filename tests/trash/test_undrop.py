"""A dropped table stays in the trash, whole, until it is brought back or purged."""
import re
from pathlib import Path

import psycopg
import pytest
from trash_helpers import aged, count, create, in_trash

from cluster import eventually, refused


def test_a_dropped_table_comes_back_with_its_rows_producers_and_rollups(cluster):
    create(cluster, "t", 1, 2)
    cluster.ask("CREATE ROLLUP daily AS SELECT date_trunc('day', ts), count(*) FROM t GROUP BY 1")
    body = aged(3)
    first = eventually(lambda: cluster.append("t", body, producer="switch", sequence=7), "an acknowledgement")
    dropped = cluster.ask("DROP TABLE t")["snapshot"]
    assert refused(cluster.ask, "SELECT count(*) FROM t").code == refused(cluster.append, "t", body).code == "unknown_table"
    assert [(entry["cause"], entry["rows"]) for entry in in_trash(cluster, "t")] == [("dropped", 3)]
    assert re.search(r"trash +t \(id \d+\): 3 rows, dropped", cluster.command("status"))
    assert re.search(r"shardcount_cluster_trash_rows [1-9]", cluster.request("/metrics/cluster"))

    assert cluster.ask("UNDROP TABLE t")["snapshot"] > dropped
    assert [count(cluster, "t", peer=peer) for peer in cluster.healthy()] == [3] * 14
    assert eventually(lambda: cluster.append("t", body, producer="switch", sequence=7), "the first reply") == first
    cluster.deliver("t", aged(0))
    assert count(cluster, "t") == 4 and not in_trash(cluster, "t") and "daily" in cluster.status()["rollups"]["names"]
    assert refused(cluster.ask, "SELECT count(*) FROM t", snapshot=dropped).code == "unknown_table"
    assert cluster.rows("SELECT count(*) FROM information_schema.tables WHERE table_name = 't'", snapshot=dropped) == [[0]]


def test_tables_of_one_name_are_told_apart(cluster):
    for rows in (1, 2, 3):
        create(cluster, "again", *range(rows))
        cluster.ask("DROP TABLE again")
    create(cluster, "again", *range(4))
    oldest, middle, _ = (entry["id"] for entry in in_trash(cluster, "again"))
    assert "AS another_name" in refused(cluster.ask, "UNDROP TABLE again").message
    assert "several" in refused(cluster.ask, "PURGE TABLE again").message
    cluster.ask("UNDROP TABLE again AS newest")
    cluster.ask(f"UNDROP TABLE again ID {oldest} AS oldest")
    cluster.ask(f"PURGE TABLE again ID {middle}")
    assert [count(cluster, table) for table in ("oldest", "newest", "again")] == [1, 3, 4]
    assert refused(cluster.ask, "UNDROP TABLE again AS middle").code == "unknown_table"


def test_a_lookup_table_comes_back_too(cluster):
    cluster.ask("CREATE LOOKUP TABLE names (k INT, name VARCHAR)")
    cluster.deliver("names", "k,name\n1,one\n")
    cluster.ask("DROP TABLE names")
    cluster.ask("UNDROP TABLE names")
    cluster.deliver("names", "k,name\n2,two\n")
    assert cluster.rows("SELECT name FROM names ORDER BY k") == [["one"], ["two"]]


@pytest.mark.parametrize("role", ["read", "append"])
def test_only_an_administrator_may(cluster, role):
    token = re.search(r"sc_\w+", cluster.command("token", "create", role, "--role", role))[0]
    for sql in ("UNDROP TABLE t", "PURGE TABLE t", "PURGE EXPIRED FROM t", "PURGE TRASH", "RESUME EXPIRY"):
        assert refused(cluster.ask, sql, token=token).code == "forbidden"


def test_a_purge_is_refused_in_a_transaction_which_could_not_take_it_back(cluster):
    create(cluster, "rolled", 1)
    host, port = cluster.peers[0]["postgres"].rsplit(":", 1)
    with psycopg.connect(host=host, port=port, dbname="shardcount", user="any", password=cluster.token, autocommit=True) as session:
        session.execute("DROP TABLE rolled")
        with pytest.raises(psycopg.errors.ActiveSqlTransaction), session.transaction():
            session.execute("PURGE TABLE rolled")
        assert session.execute("UNDROP TABLE rolled").statusmessage == "UNDROP TABLE"
    assert count(cluster, "rolled") == 1


def test_the_trash_is_repaired_until_it_is_purged(start_cluster):
    cluster = start_cluster()
    create(cluster, "t", *range(100))
    cluster.ask("DROP TABLE t")
    for peers in (range(4), range(4, 8)):
        cluster.kill(*peers)
        cluster.restart(*peers, empty=True)
        cluster.await_whole()
    eventually(lambda: cluster.ask("UNDROP TABLE t"), "the table to come back")
    assert eventually(lambda: cluster.rows("SELECT sum(v), count(DISTINCT ts) FROM t"), "an answer") == [[100, 100]]

    create(cluster, "at_once", 1)
    for sql in ("DROP TABLE t", "DROP TABLE at_once PURGE"):
        cluster.ask(sql)
    assert [entry["table"] for entry in cluster.status()["trash"]] == ["t"]
    cluster.ask("PURGE TRASH")
    assert cluster.status()["stripes"]["total"] == 0
    eventually(lambda: not any(list(Path(peer["dir"], "fragments").glob("*")) for peer in cluster.peers), "the fragments to go")
