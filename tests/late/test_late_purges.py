"""A purge or a confirmation that may have been held up is refused once, if it would act on something that came after it was sent."""
import contextlib
import json
from datetime import UTC, datetime, timedelta

import psycopg
import pytest

from analyst import log_in
from cluster import eventually, refused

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
def test_a_late_purge_spares_the_rows_and_one_that_is_sent_again_deletes_them(cluster, table, changes, purge):
    (remove, restore), purge = (it.format(table) for it in changes), purge.format(table)

    def put_in_trash():
        cluster.ask(remove)
        eventually(lambda: is_in_trash(cluster, table), "the rows to be in the trash")

    create(cluster, table)
    with contextlib.closing(log_in(cluster)) as session:
        put_in_trash()
        with pytest.raises(psycopg.errors.SerializationFailure):
            session.execute(purge)
    cluster.ask(restore)
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[1]]

    put_in_trash()
    assert "held up on its way" in refused(cluster.request, "/v1/sql", json.dumps({"sql": purge})).message
    cluster.request("/v1/sql", json.dumps({"sql": purge}))
    assert not is_in_trash(cluster, table)


def test_a_session_may_purge_what_it_has_dropped(cluster):
    create(cluster, "own")
    with contextlib.closing(log_in(cluster)) as session:
        for sql in ("DROP TABLE own", "PURGE TRASH", "RESUME EXPIRY"):
            session.execute(sql)
    assert not is_in_trash(cluster, "own")
