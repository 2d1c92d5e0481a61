"""Drafts, tokens and views, when a request without a date comes late. A request that is simply sent late has the same bytes."""
import json

import pytest

from cluster import eventually, refused
from trash.trash_helpers import create, in_trash


def test_a_late_order_for_a_draft_leaves_the_rows_of_the_present_one_in_the_trash(start_cluster):
    cluster = start_cluster(flags=["--trash-seconds", 1])
    cluster.ask("CREATE LOOKUP TABLE sites (n INT)")
    draft = cluster.request("/v1/tables/sites/draft", "")
    cluster.deliver(draft["table"], "n\n1\n2\n")
    for _ in range(3):
        cluster.request("/v1/tables/sites/draft", "")
    assert "begin again" in refused(cluster.request, "/v1/tables/sites/replace", json.dumps({"draft": draft["id"]})).message
    create(cluster, "witness", 1)
    cluster.command("sql", "DROP TABLE witness")
    eventually(lambda: not in_trash(cluster, "witness"), "a dated drop to age out")
    assert [(entry["rows"], entry["awaits_purge"]) for entry in in_trash(cluster, draft["table"])] == [(2, True)]
    cluster.ask(f"UNDROP TABLE {draft['table']} AS saved")
    assert cluster.rows("SELECT sum(n) FROM saved") == [[3]]


def test_a_late_order_for_a_token_brings_no_revoked_one_back(cluster):
    order = json.dumps({"name": "grafana", "role": "read"})
    revoked = cluster.request("/v1/tokens", order)["token"]
    cluster.request("/v1/tokens/revoke", json.dumps({"name": "grafana"}))
    assert cluster.request("/v1/tokens", order)["token"] != revoked
    assert refused(cluster.ask, "SELECT 1", token=revoked).code == "unauthorized"


def text_at(cluster, view, snapshot):
    return cluster.ask_with({"sql": f"SELECT definition FROM pg_views WHERE viewname = '{view}'", "snapshot": snapshot})["rows"]


def make_view(cluster, name):
    cluster.ask(f"CREATE TABLE {name}_t (n INT, m INT)")
    return cluster.ask(f"CREATE VIEW {name} AS SELECT sum(n) + 4711 AS total FROM {name}_t")["snapshot"]


@pytest.mark.parametrize(("name", "late"), [
    ("dropped", "DROP VIEW dropped"),
    ("replaced", "CREATE OR REPLACE VIEW replaced AS SELECT sum(n) AS total FROM replaced_t"),
    ("cascaded", "DROP TABLE cascaded_t CASCADE"),
])
def test_an_earlier_snapshot_has_the_text_of_a_view(cluster, name, late):
    before = make_view(cluster, name)
    cluster.ask(late)
    assert "4711" in str(text_at(cluster, name, before))


def test_the_trash_has_that_until_a_purge(cluster):
    make_view(cluster, "crowded_out")
    cluster.ask("DROP VIEW crowded_out")
    for number in range(50):
        cluster.ask(f"CREATE VIEW long_{number} AS SELECT '{'x' * 50_000}' AS text")
        cluster.ask(cluster.dated(f"DROP VIEW long_{number}"))
    assert "4711" in str(cluster.rows("SHOW TEXTS OF crowded_out"))
    cluster.ask(cluster.dated("PURGE TRASH"))
    assert cluster.rows("SHOW TEXTS OF crowded_out") == []
