"""A change without a date is obeyed at once, on any connection. Only a retention that would replace a longer one needs a date."""
import contextlib
import json
import re

import psycopg
import pytest

from analyst import log_in
from cluster import refused

CREATE, DROP, ROWS = "CREATE TABLE IF NOT EXISTS {0} (ts TIMESTAMP, n INT)", "DROP TABLE IF EXISTS {0} CASCADE", None
SHORT, LONG = (f"ALTER TABLE {{0}} SET (retention = '{days} days')" for days in (1, 90))
RESET, COLUMN = "ALTER TABLE {0} RESET (retention)", "ALTER TABLE {0} ADD COLUMN x INT"
VIEW, OTHER_VIEW = (f"CREATE OR REPLACE VIEW {{0}}_v AS SELECT count(*) + {it} AS c FROM {{0}}" for it in (1, 2))


def by_http(cluster, sql):
    return cluster.request("/v1/sql", json.dumps({"sql": sql}))


def by_postgres(cluster, sql):
    with contextlib.closing(log_in(cluster, peer=next(cluster.turn) % len(cluster.peers))) as session:
        session.execute(sql)


def run(cluster, table, script, send=by_http):
    for sql in script:
        cluster.append(table, "n\n1\n") if sql is ROWS else send(cluster, sql.format(table))


def seconds_kept(cluster, table):
    cluster.ask("SELECT 1", peer=0)
    return cluster.request(f"/v1/tables/{table}", peer=0).get("retention_seconds")


@pytest.mark.parametrize("send", [by_http, by_postgres])
@pytest.mark.parametrize(("table", "script"), [
    ("no_rows", [DROP, CREATE, LONG, COLUMN, VIEW, OTHER_VIEW, "DROP VIEW {0}_v"] * 2),
    ("reloaded", [DROP, CREATE, ROWS] * 3),
    ("reloaded_and_kept", [DROP, CREATE, LONG, ROWS, DROP, CREATE, ROWS, SHORT] * 2),
    ("altered", [CREATE, ROWS, COLUMN, SHORT, LONG, RESET, VIEW, OTHER_VIEW, DROP, CREATE]),
    ("set_up_again", [CREATE, LONG, VIEW, ROWS] * 2),
    ("wanted_again", [CREATE, CREATE, ROWS, DROP]),
    ("built_on", [CREATE, COLUMN, ROWS, DROP]),
    ("views", [CREATE, VIEW, ROWS, OTHER_VIEW, ROWS, "DROP VIEW {0}_v"]),
    ("stored", [DROP, "CREATE TABLE {0} WITH (retention = '1 day') AS SELECT localtimestamp AS ts, 1 AS n", LONG] * 2),
])
def test_usual_scripts_are_not_refused(cluster, send, table, script):
    run(cluster, f"{table}_{send.__name__}", script, send)


@pytest.mark.parametrize(("table", "script"), [
    ("longer", [CREATE, LONG]),
    ("reset", [CREATE, SHORT, RESET]),
    ("reset_of_none", [CREATE, RESET]),
    ("longer_in_the_next", [CREATE, DROP, CREATE, LONG]),
    ("brought_back", [CREATE, LONG, DROP, "UNDROP TABLE {0}"]),
])
def test_a_shorter_retention_is_refused_every_time_and_told_what_to_send(cluster, table, script):
    run(cluster, table, script)
    before, late = seconds_kept(cluster, table), SHORT.format(table)
    for _ in range(3):
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="AS OF"):
            by_postgres(cluster, late)
        error = refused(by_http, cluster, late)
        assert (error.code, error.message.endswith(f"AS OF {error.error['as_of']}")) == ("bad_request", True)
    assert seconds_kept(cluster, table) == before
    by_postgres(cluster, f"{late} {re.search('AS OF .*', error.message)[0]}")
    assert seconds_kept(cluster, table) == 86400


def test_the_shell_shortens_a_retention_by_itself(cluster):
    cluster.command("sql", ";".join([CREATE, LONG, SHORT]).format("by_shell"))
    assert seconds_kept(cluster, "by_shell") == 86400
