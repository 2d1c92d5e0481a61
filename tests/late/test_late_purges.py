"""A purge names a snapshot, and however late it comes it deletes nothing that went into the trash after that."""
import contextlib
import json
import re
from datetime import UTC, datetime, timedelta

import psycopg
import pytest

from analyst import log_in
from cluster import Refused, eventually, refused

DROPPED = "DROP TABLE {0}", "UNDROP TABLE {0}"
EXPIRED = "ALTER TABLE {0} SET (retention = '1 day')", "ALTER TABLE {0} RESET (retention)"


def create(cluster, table):
    cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, n INT)")
    cluster.deliver(table, f"ts,n\n{datetime.now(UTC) - timedelta(days=9):%F %T},1\n")


def is_in_trash(cluster, table):
    return any(entry["table"] == table for entry in cluster.status()["trash"])


@pytest.mark.parametrize("table, changes, purge", [
    ("one_dropped", DROPPED, "PURGE TABLE {0}"),
    ("all_dropped", DROPPED, "PURGE TRASH"),
    ("one_expired", EXPIRED, "PURGE EXPIRED FROM {0}"),
    ("all_expired", EXPIRED, "PURGE TRASH"),
])
def test_a_late_purge_spares_the_rows_and_one_that_names_them_deletes_them(cluster, table, changes, purge):
    (remove, restore), purge = (it.format(table) for it in changes), purge.format(table)

    def put_in_trash():
        cluster.ask(remove)
        eventually(lambda: is_in_trash(cluster, table), "the rows to be in the trash")

    def send(sql):
        return cluster.request("/v1/sql", json.dumps({"sql": sql}))

    create(cluster, table)
    before = cluster.ask("SELECT 1")["snapshot"]
    with contextlib.closing(log_in(cluster)) as session:
        put_in_trash()
        for _ in range(3):
            with pytest.raises(psycopg.errors.InvalidParameterValue, match="AS OF"):
                session.execute(purge)
            assert refused(send, purge).code == "bad_request"
    with contextlib.suppress(Refused):
        send(f"{purge} AS OF {before}")
    assert refused(send, f"{purge} AS OF {2 ** 60}").code == "unknown_snapshot"
    cluster.ask(restore)
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[1]]

    put_in_trash()
    send(f"{purge} {advised(refused(send, purge).message)}")
    assert not is_in_trash(cluster, table)


def advised(message):
    return re.search(r"AS OF \d+", message)[0]


def test_a_session_purges_as_it_is_told_and_a_copy_spares_the_next_table(cluster):
    create(cluster, "own")
    with contextlib.closing(log_in(cluster)) as session:
        refusal = pytest.raises(psycopg.errors.InvalidParameterValue, session.execute, "DROP TABLE own PURGE")
        session.execute(drop := f"DROP TABLE own PURGE {advised(str(refusal.value)).lower()} /* sure */ ;")
        assert not is_in_trash(cluster, "own")
        create(cluster, "own")
        for _ in range(3):
            pytest.raises(psycopg.errors.SerializationFailure, session.execute, drop)
    assert cluster.rows("SELECT count(*) FROM own") == [[1]]


def test_the_shell_names_the_snapshot_by_itself(cluster):
    create(cluster, "by_shell")
    cluster.command("sql", "DROP TABLE by_shell; PURGE TRASH; RESUME EXPIRY")
    assert not is_in_trash(cluster, "by_shell")
