"""A statement that stores rows does so once or not at all, however often it is sent and whichever peer fails under it."""
import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

import pytest

from cluster import Refused, eventually, refused

KEYS = 20_000
SUMS = "SELECT k, sum(v) AS v, {} AS run FROM raw GROUP BY 1"


def load(cluster):
    cluster.ask("CREATE TABLE raw (k INT, v INT, z INT)")
    cluster.deliver("raw", "k,v,z\n" + "".join(f"{k},1,0\n" for k in range(KEYS)))
    return cluster


@pytest.fixture(scope="module")
def loaded(cluster):
    return load(cluster)


def runs(cluster, table):
    return eventually(lambda: cluster.ask(f"SELECT run, count(*) FROM {table} GROUP BY 1"), "an answer")["rows"]


def attempt(request, *arguments, **options):
    with contextlib.suppress(Refused, OSError, HTTPException):
        return request(*arguments, **options)


def with_ticket(cluster, sql, number):
    return json.dumps({"sql": sql, "once": {"id": number, "after": cluster.ask("SELECT 1")["snapshot"]}})


def test_a_retry_gets_the_first_reply_though_its_query_would_now_give_other_rows(loaded):
    loaded.ask(f"CREATE TABLE grown AS {SUMS.format(0)} LIMIT 1")
    sql = "INSERT INTO grown PRODUCER 'nightly' SEQUENCE {} SELECT 1, count(*), 1 FROM grown"
    first, again = loaded.ask(sql.format(5)), loaded.ask(sql.format(5) + ";\n")
    assert (again["snapshot"], again["stored"]) == (first["snapshot"], first["stored"])
    for other in (sql.format(4), sql.format(5) + " WHERE k >= 0"):
        assert refused(loaded.ask, other).code == "stale_sequence"
    assert runs(loaded, "grown") == [[0, 1], [1, 1]]


def test_of_copies_that_race_at_many_peers_one_stores(loaded):
    def race(body):
        with ThreadPoolExecutor(6) as pool:
            replies = pool.map(lambda peer: attempt(loaded.request, "/v1/sql", body, peer=peer), range(6))
            return {reply["snapshot"] for reply in replies if reply and "stored" in reply}

    assert len(race(json.dumps({"sql": f"CREATE TABLE IF NOT EXISTS raced AS {SUMS.format(0)}"}))) == 1
    assert len(race(json.dumps({"sql": f"INSERT INTO raced PRODUCER 'p' SEQUENCE 1 {SUMS.format(1)}"}))) == 1
    assert len(race(with_ticket(loaded, f"INSERT INTO raced {SUMS.format(2)}", 840))) == 1
    assert runs(loaded, "raced") == [[run, KEYS] for run in range(3)]
    loaded.ask("DROP TABLE raced")
    loaded.ask("UNDROP TABLE raced")
    assert len(runs(loaded, "raced")) == 3


def test_a_late_copy_neither_fills_the_next_table_nor_undoes_a_drop(loaded):
    late_creation = with_ticket(loaded, f"CREATE TABLE late AS {SUMS.format(0)}", 841)
    loaded.ask("DROP TABLE IF EXISTS late")
    assert refused(loaded.request, "/v1/sql", late_creation).code == "overloaded"
    loaded.ask("CREATE TABLE late (k INT, v INT, run INT)")
    late_rows = with_ticket(loaded, f"INSERT INTO late {SUMS.format(1)}", 842)
    loaded.ask("DROP TABLE late")
    loaded.ask("CREATE TABLE late (k INT, v INT, run INT)")
    assert refused(loaded.request, "/v1/sql", late_rows).code == "overloaded" and runs(loaded, "late") == []


def test_the_peer_that_was_asked_dies_or_freezes_at_any_moment(start_cluster):
    cluster = load(start_cluster(peers=18))
    took = cluster.ask(f"CREATE TABLE sums AS {SUMS.format(0)}")["stats"]["elapsed_ms"] / 1000
    [victim] = cluster.most_dispensable(1)
    for run in range(1, 9):
        statements = [f"INSERT INTO sums PRODUCER 'job' SEQUENCE {run} {SUMS.format(run)}",
                      f"CREATE TABLE IF NOT EXISTS sums_{run} AS {SUMS.format(run)}"]
        fail, mend = (cluster.kill, cluster.restart) if run % 2 else (cluster.freeze, cluster.thaw)
        with ThreadPoolExecutor(2) as pool:
            first_copies = [pool.submit(attempt, cluster.ask, sql, peer=victim) for sql in statements]
            time.sleep(took * run / 8)
            fail(victim)
            try:
                retries = [eventually(lambda sql=sql: cluster.ask(sql), "the retry") for sql in statements]
            finally:
                mend(victim)
            first_insert = first_copies[0].result()
        assert first_insert is None or first_insert["snapshot"] == retries[0]["snapshot"]
        assert runs(cluster, "sums") == [[earlier, KEYS] for earlier in range(run + 1)]
        assert runs(cluster, f"sums_{run}") == [[run, KEYS]]
