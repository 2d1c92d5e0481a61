"""A change that may have been held up is refused once, and only if it would undo something. Other changes are never refused."""
import contextlib
import http.client
import json

import psycopg
import pytest

from analyst import log_in
from cluster import PATIENCE, refused

CREATE, DROP, ROWS = "CREATE TABLE IF NOT EXISTS {0} (ts TIMESTAMP, n INT)", "DROP TABLE IF EXISTS {0} CASCADE", None
SHORT, LONG = (f"ALTER TABLE {{0}} SET (retention = '{days} days')" for days in (1, 90))
COLUMN = "ALTER TABLE {0} ADD COLUMN x INT"
VIEW, OTHER_VIEW = (f"CREATE OR REPLACE VIEW {{0}}_v AS SELECT count(*) + {it} AS c FROM {{0}}" for it in (1, 2))
ALL_KINDS = [CREATE, LONG, VIEW, ROWS, SHORT, OTHER_VIEW, COLUMN, ROWS, DROP] * 2


def on_a_new_connection(cluster, sql):
    return cluster.request("/v1/sql", json.dumps({"sql": sql}))


def run(cluster, table, script, send=on_a_new_connection):
    for sql in script:
        cluster.append(table, "n\n1\n") if sql is ROWS else send(cluster, sql.format(table))


@pytest.mark.parametrize("table, script", [
    ("no_rows", [DROP, CREATE, LONG, COLUMN, VIEW, OTHER_VIEW, "DROP VIEW {0}_v"] * 2),
    ("reloaded", [DROP, CREATE, ROWS, DROP, CREATE, ROWS]),
    ("altered", [CREATE, ROWS, COLUMN, SHORT, LONG, VIEW, OTHER_VIEW, DROP, CREATE]),
    ("set_up_again", [CREATE, LONG, VIEW, ROWS] * 2),
])
def test_usual_scripts_are_not_refused(cluster, table, script):
    run(cluster, table, script)


@pytest.mark.parametrize("table, script, late", [
    ("retention", [CREATE, LONG], SHORT),
    ("next_retention", [CREATE, DROP, CREATE, ROWS], SHORT),
    ("next_table", [CREATE, DROP, CREATE, ROWS], DROP),
    ("wanted_again", [CREATE, CREATE, ROWS], DROP),
    ("built_on", [CREATE, COLUMN, ROWS], DROP),
    ("next_text", [CREATE, VIEW, ROWS], OTHER_VIEW),
    ("replaced", [CREATE, VIEW, OTHER_VIEW, ROWS], "DROP VIEW {0}_v"),
])
def test_one_that_would_undo_a_recent_change_must_be_sent_again(cluster, table, script, late):
    run(cluster, table, script)
    error = refused(on_a_new_connection, cluster, late.format(table))
    assert error.code == "overloaded" and "held up on its way" in error.message
    on_a_new_connection(cluster, late.format(table))


def test_a_client_that_keeps_its_connection_is_never_refused(cluster):
    def send(cluster, sql):
        link.request("POST", "/v1/sql", json.dumps({"sql": sql}), {"Authorization": f"Bearer {cluster.token}"})
        assert "error" not in json.load(link.getresponse())

    with contextlib.closing(http.client.HTTPConnection(cluster.peers[0]["http"], timeout=PATIENCE)) as link:
        run(cluster, "kept_open", ALL_KINDS, send)


def test_nor_is_one_that_logs_in_for_each_statement(cluster):
    def send(cluster, sql):
        with contextlib.closing(log_in(cluster, peer=next(cluster.turn) % len(cluster.peers))) as session:
            assert session.pgconn.exec_(sql.encode()).error_message == b""

    run(cluster, "logged_in", [*ALL_KINDS, f"{CREATE}; ALTER TABLE {{0}} RESET (retention); {SHORT}"], send)


def test_a_statement_that_is_held_up_in_a_session_undoes_nothing(cluster):
    run(cluster, "in_session", [CREATE])
    with contextlib.closing(log_in(cluster)) as session:
        run(cluster, "in_session", [LONG])
        with pytest.raises(psycopg.errors.SerializationFailure):
            session.execute(SHORT.format("in_session"))
        cluster.ask("SELECT 1", peer=0)
        assert cluster.request("/v1/tables/in_session", peer=0)["retention_seconds"] == 90 * 86400
        session.execute(SHORT.format("in_session"))
