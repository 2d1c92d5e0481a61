"""Guards against errors, ties, the keys of a request, and what a plain table gets. Promises 131 to 135, 139, 154 and 157."""
import itertools
import re

import pytest

from cluster import eventually, refused

KEYS = [dict(zip(("route", "hedges"), values, strict=True)) for values in itertools.product([None, "two_phase", "rebuilt"], [True, False])]


@pytest.fixture(scope="module", autouse=True)
def table(cluster):
    cluster.ask("CREATE TABLE t (a INT, b INT, c INT, d INT)")
    cluster.deliver("t", "a,b\n" + "12,0\n12,3\n12,4\n" * 100)


@pytest.mark.parametrize(("sql", "answer"), [
    ("SELECT sum(CASE WHEN b <> 0 THEN a / b END) FROM t", 700),
    ("SELECT sum(a / nullif(b, 0)) FROM t", 700),
    ("SELECT sum(a / b) FILTER (WHERE b <> 0) FROM t", 700),
    ("SELECT count(*) FROM t WHERE b <> 0 AND a / b = 4", 100),
    ("SELECT count(*) FROM t WHERE EXISTS (SELECT b FROM t GROUP BY b HAVING b = 3) AND b <> 0 AND a / b = 4", 100),
    ("SELECT bool_or(a / b = 4) FILTER (WHERE b <> 0) FROM t", True),
])
def test_a_guard_holds_on_every_route_with_and_without_hedges(cluster, sql, answer):
    assert [cluster.ask_with({"sql": sql} | keys)["rows"] for keys in KEYS] == [[[answer]]] * len(KEYS)


def test_without_a_guard_it_is_an_error(cluster):
    assert {refused(cluster.ask_with, {"sql": "SELECT sum(a / b) FROM t"} | keys).code for keys in KEYS} == {"bad_sql"}


def test_of_rows_that_tie_the_least_or_the_greatest_value_is_taken(cluster):
    sql = "SELECT arg_min(b, a), arg_max(b, a), first(b, a), last(b, a), mode(b), mode() WITHIN GROUP (ORDER BY b DESC) FROM t"
    assert [cluster.ask_with({"sql": sql} | keys)["rows"] for keys in KEYS] == [[[0, 4, 0, 4, 0, 4]]] * len(KEYS)


def test_an_unknown_key_or_parameter_is_refused(cluster):
    assert refused(cluster.ask_with, {"sql": "SELECT 1", "snapshots": 1}).code == "bad_request"
    assert refused(cluster.request, "/v1/sql?snapshot=1", '{"sql": "SELECT 1"}').code == "bad_request"


def test_the_trace_names_the_ten_that_were_decoded_and_each_row_has_one_route(cluster):
    question = {"sql": "SELECT sum(a) FROM t", "trace": True}
    stats = cluster.ask_with(question)["stats"]
    [group] = stats["trace"]["decodings"]
    assert sorted(reply["peer"] for reply in group["replies"]) == sorted(peer["id"] for peer in cluster.peers)
    assert [reply["fate"] for reply in group["replies"]].count("decoded") == 10
    assert stats["rows_by_route"] == {"coded": 300}
    assert cluster.ask_with(question | {"route": "rebuilt"})["stats"]["rows_by_route"] == {"rebuilt": 300}


def test_a_plain_table_gets_families_and_rollups_that_leave_out_a_column_of_each(cluster):
    labels, measures = ["region", "app", "level", "status", "kind", "site", "protocol"], ["bytes", "packets", "drops", "retries"]
    cluster.ask(f"CREATE TABLE plain (ts TIMESTAMP, {', '.join([f'{it} VARCHAR' for it in labels] + [f'{it} BIGINT' for it in measures])})")
    [definition], *rollups = cluster.rows("SHOW CREATE TABLE plain")
    families = [set(found.split(", ")) for found in re.findall(r"FAMILY \w* ?\((.*?)\)", definition)]
    assert len(families) >= 3 and max(map(len, families)) <= 6 and sum(map(len, families)) == 12
    names = {text.split()[2] for [text] in rollups}
    assert "plain_totals" in names and 1 < len(names) <= 7 and names <= {"plain_totals", *(f"plain_by_{it}" for it in labels)}
    for [text] in rollups:
        hour = "date_trunc('hour', ts)"
        assert hour in text and all(family - set(re.findall(r"\w+", text.replace(hour, ""))) for family in families), (text, families)


def test_the_first_timestamp_is_the_time_column(cluster):
    cluster.ask("CREATE TABLE two_times (n INT, seen TIMESTAMP, ts TIMESTAMP)")
    cluster.deliver("two_times", "n,seen,ts\n1,2001-01-01,2999-01-01\n2,2999-01-01,2001-01-01\n")
    cluster.ask("ALTER TABLE two_times SET (retention = '1 day')")
    eventually(lambda: "retained_from" in cluster.ask("SELECT count(*) FROM two_times"), "a horizon")
    assert cluster.rows("SELECT sum(n) FROM two_times") == [[2]]
