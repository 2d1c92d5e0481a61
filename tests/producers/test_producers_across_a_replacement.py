"""docs/lookups.md: "The table gets ... the draft's producers beside its own ... So the retry of an earlier append adds nothing." Promises 5 and 82."""
import contextlib
import http.client
import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import CSV, NDJSON, PATIENCE, Refused, eventually, refused


def send(cluster, table, body, query, kind=CSV):
    try:
        return eventually(lambda: cluster.request(f"/v1/tables/{table}/rows?{query}", body, kind), "an answer")
    except Refused as refusal:
        return refusal.code


def replace(cluster, table, body, producer):
    draft = cluster.request(f"/v1/tables/{table}/draft", "{}")
    reply = send(cluster, draft["table"], body, f"producer={producer}&sequence=1&table_id={draft['id']}")
    cluster.request(f"/v1/tables/{table}/replace", json.dumps({"draft": draft["id"]}))
    return reply


@pytest.mark.parametrize("filler", ["feed", "control"])
def test_a_retry_adds_nothing_if_its_producer_also_filled_the_draft(cluster, filler):
    cluster.ask(f"CREATE LOOKUP TABLE a_{filler} (n INT)")
    send(cluster, f"a_{filler}", "n\n7\n", "producer=feed&sequence=5")
    replace(cluster, f"a_{filler}", "n\n7\n8\n", filler)
    send(cluster, f"a_{filler}", "n\n7\n", "producer=feed&sequence=5")
    assert cluster.rows(f"SELECT n FROM a_{filler} ORDER BY n") == [[7], [8]]


@pytest.mark.parametrize("filler", ["feed", "control"])
def test_a_fence_outlasts_a_replacement(cluster, filler):
    table = f"f_{filler}"
    cluster.ask(f"CREATE LOOKUP TABLE {table} (n INT)")
    cluster.request(f"/v1/tables/{table}/producers/fence", json.dumps({"producer": "feed", "generation": 5}))
    replace(cluster, table, "n\n8\n", filler)
    assert send(cluster, table, "n\n7\n", "producer=feed&sequence=9&generation=4") == "stale_generation"


@pytest.mark.parametrize("case", ["replaced", "control_dropped"])
def test_undrop_brings_a_version_back_with_its_producers(cluster, case):
    cluster.ask(f"CREATE LOOKUP TABLE {case} (n INT)")
    first = replace(cluster, case, "n\n7\n", "monday")
    assert send(cluster, case, "n\n7\n", "producer=monday&sequence=1") == first
    replace(cluster, case, "n\n8\n", "tuesday") if case == "replaced" else cluster.ask(f"DROP TABLE {case}")
    which = max(it["id"] for it in cluster.status()["trash"] if it["table"] == case)
    cluster.ask(f"UNDROP TABLE {case} ID {which} AS {case}_back")
    send(cluster, f"{case}_back", "n\n7\n", "producer=monday&sequence=1")
    assert cluster.rows(f"SELECT n FROM {case}_back") == [[7]]


@pytest.mark.parametrize("then", ["replace", "undrop", "unfit", "forget", "second_column", "control"])
def test_a_retry_with_an_ignored_key_gets_the_first_reply(cluster, then):
    table, query = f"i_{then}", "ignore=*&producer=p&sequence=1"
    cluster.ask(f"CREATE LOOKUP TABLE {table} (k INT, v INT)")
    first = send(cluster, table, '{"k": 1, "v": 2, "x": 3.5}', query, NDJSON)
    cluster.ask(f"ALTER TABLE {table} ADD x {'INT' if then == 'unfit' else 'DOUBLE PRECISION'}")
    if then == "replace":
        replace(cluster, table, "k\n9\n", "other")
    if then == "undrop":
        cluster.ask(f"DROP TABLE {table}"), cluster.ask(f"UNDROP TABLE {table}")
    if then == "forget":
        send(cluster, table, "k\n9\n", "producer=other&sequence=1"), cluster.command("forget-producers", table, "--prefix", "other")
    if then == "second_column":
        cluster.ask(f"ALTER TABLE {table} ADD y INT")
    assert send(cluster, table, '{"v": 2, "k": 1, "x": 3.5}', query, NDJSON) == first


@pytest.mark.parametrize("added", ["meanwhile", "control_afterwards"])
def test_also_if_the_column_came_while_the_first_copy_was_being_stored(cluster, added):
    cluster.ask(f"CREATE TABLE {added} (k INT, v INT)")
    with ThreadPoolExecutor() as pool:
        for n in range(1, 41):
            query = f"ignore=*&producer=p&sequence={n}"
            first = pool.submit(send, cluster, added, (json.dumps({"k": 1, f"c{n}": 3}) + "\n") * 2000, query, NDJSON)
            if added != "meanwhile":
                first.result()
            cluster.ask(f"ALTER TABLE {added} ADD c{n} INT")
            assert first.result() == send(cluster, added, (json.dumps({f"c{n}": 3, "k": 1}) + "\n") * 2000, query, NDJSON)


@pytest.mark.parametrize("kind", ["", "LOOKUP"])
def test_only_the_same_rows_are_a_retry_whichever_copy_ignores_names(cluster, kind):
    table, lax, strict = f"mixed_{kind.lower()}", "ignore=*&producer=p&sequence=", "producer=p&sequence="
    cluster.ask(f"CREATE {kind} TABLE {table} (k INT, v INT)")
    first = send(cluster, table, "k,x\n1,3\n", lax + "1")
    assert send(cluster, table, "k\n1\n", strict + "1") == first
    cluster.ask(f"ALTER TABLE {table} ADD x INT")
    assert send(cluster, table, "k\n1\n", strict + "1") == first
    for body, query in ("k,v\n1,2\n", lax), ("k,x\n1,3\n", strict), ("k,x\n2,3.5\n", lax), ("k,v\n1,2.5\n", lax):
        assert send(cluster, table, body, query + "1") == "stale_sequence"
    assert send(cluster, table, "k,x\n1,3.5\n", lax + "2") == "bad_rows"
    second = send(cluster, table, "k\n5\n", strict + "2")
    assert send(cluster, table, "k,y\n5,6\n", lax + "2") == second
    assert send(cluster, table, "k,x\n5,6.5\n", lax + "2") == "stale_sequence"
    assert cluster.rows(f"SELECT count(*), count(v), count(x) FROM {table}") == [[2, 0, 0]]


def test_a_load_is_not_resumed_in_a_version_that_lacks_its_rows(cluster, tmp_path):
    cluster.ask("CREATE LOOKUP TABLE resumed (n INT)")
    file, rows = tmp_path / "rows.csv", "n\n" + "".join(f"{n}\n" for n in range(100))
    file.write_text(rows.replace("\n70\n", "\nseventy\n"))
    name = re.search(r"--resume (\w+)", cluster.command("load", "resumed", file, "--batch-rows", 10, ok=False))[1]
    replace(cluster, "resumed", "n\n-1\n", "nightly")
    file.write_text(rows)
    assert "has been replaced" in cluster.command("load", "resumed", file, "--batch-rows", 10, "--resume", name, ok=False)
    assert cluster.rows("SELECT n FROM resumed") == [[-1]]


def test_a_draft_does_not_take_a_producer_from_its_token(cluster):
    cluster.ask("CREATE LOOKUP TABLE owned (n INT)")
    mine, theirs = (cluster.command("token", "create", name, "--role", "append").split()[0] for name in ("mine", "theirs"))
    cluster.append("owned", "n\n1\n", CSV, "p", 1, token=mine)
    draft = cluster.request("/v1/tables/owned/draft", "{}")
    assert refused(cluster.append, draft["table"], "n\n2\n", CSV, "p", 2, token=theirs).code == "forbidden"
    cluster.append(draft["table"], "n\n2\n", CSV, "q", 1, token=theirs)
    fence = json.dumps({"producer": "q", "generation": 1})
    assert refused(cluster.request, "/v1/tables/owned/producers/fence", fence, token=mine).code == "forbidden"
    cluster.request("/v1/tables/owned/replace", json.dumps({"draft": draft["id"]}))
    assert cluster.append("owned", "n\n3\n", CSV, "p", 2, token=mine)["rows"] == 1


@pytest.mark.parametrize("then", ["second_draft", "drop"])
def test_a_connection_is_not_late_for_its_own_draft_or_replacement(cluster, then):
    def post(path, body, kind="application/json"):
        link.request("POST", path, body, {"Authorization": f"Bearer {cluster.token}", "Content-Type": kind})
        reply = json.load(link.getresponse())
        assert "error" not in reply
        return reply

    def fill_a_draft():
        draft = post(f"/v1/tables/own_{then}/draft", "{}")
        post(f"/v1/tables/{draft['table']}/rows?producer=p&sequence=1&table_id={draft['id']}", "n\n1\n", CSV)
        return draft["id"]

    with contextlib.closing(http.client.HTTPConnection(cluster.peers[0]["http"], timeout=PATIENCE)) as link:
        post("/v1/sql", json.dumps({"sql": f"CREATE LOOKUP TABLE own_{then} (n INT)"}))
        draft = fill_a_draft()
        if then == "second_draft":
            fill_a_draft()
        else:
            post(f"/v1/tables/own_{then}/replace", json.dumps({"draft": draft}))
            post("/v1/sql", json.dumps({"sql": f"DROP TABLE own_{then}"}))
