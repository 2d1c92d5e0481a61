"""A fence stops a producer's earlier runs, and tells the next run how far they got."""
import json
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import pytest

from cluster import CSV, Refused, eventually, refused


def fence(cluster, table, generation, producer="p", token=..., **keys):
    return cluster.request(f"/v1/tables/{table}/producers/fence", json.dumps({"producer": producer, "generation": generation} | keys), token=token)


def append(cluster, table, **parameters):
    return cluster.request(f"/v1/tables/{table}/rows?{urlencode(parameters)}", "v\n1\n", CSV)


def test_the_note_covers_exactly_the_rows_of_the_run_that_is_stopped(cluster):
    cluster.ask("CREATE TABLE raced (v INT, w INT)")

    def run(generation, first):
        for sequence in range(first, 10**9):
            try:
                eventually(lambda n=sequence: append(cluster, "raced", producer="p", sequence=n, generation=generation, note=f"é &{n}"), "a reply")
            except Refused as error:
                return error.code

    assert fence(cluster, "raced", 1) == {"generation": 1, "latest": None}
    stored, count = 0, lambda: cluster.rows("SELECT count(*) FROM raced")[0][0]
    for generation in range(1, 6):
        with ThreadPoolExecutor() as pool:
            running = pool.submit(run, generation, stored)
            eventually(lambda before=stored: count() > before, "an append of this run")
            latest = fence(cluster, "raced", generation + 1)["latest"]
        stored = latest["sequence"] + 1
        assert (running.result(), latest["note"], count()) == ("stale_generation", f"é &{stored - 1}", stored)
    assert fence(cluster, "raced", 0) == {"generation": 6, "latest": latest}


def test_no_other_token_fences_or_reads_a_producer(cluster):
    cluster.ask("CREATE TABLE owned (v INT, w INT)")
    token = lambda name, role: cluster.request("/v1/tokens", json.dumps({"name": name, "role": role}))["token"]
    owner = token("owner", "append")
    fence(cluster, "owned", 1, token=owner)
    for other, generation in (token("rival", "append"), 0), (token("reader", "read"), 2), (cluster.token, 2):
        assert refused(fence, cluster, "owned", generation, token=other).code == "forbidden"
    assert refused(fence, cluster, "owned", 1, producer="listener-p0-0").code == "forbidden"
    assert refused(fence, cluster, "owned", 2, token=owner, table_id=2**40).code == "unknown_table"
    assert fence(cluster, "owned", 0, token=owner)["generation"] == 1


@pytest.mark.parametrize("parameters, cause", [
    ({"generation": 1}, "needs a producer"),
    ({"producer": "p", "sequence": 1, "note": "x"}, "needs a generation"),
    ({"producer": "p", "sequence": 1, "generation": 1, "note": "x" * 33}, "32 bytes"),
    ({"producer": "p", "sequence": 1, "generation": 1, "note": "x\0"}, "NUL"),
])
def test_a_bad_note_or_generation_stores_nothing(cluster, parameters, cause):
    cluster.ask("CREATE TABLE IF NOT EXISTS untouched (v INT, w INT)")
    assert cause in refused(append, cluster, "untouched", **parameters).error["message"]
    assert cluster.rows("SELECT count(*) FROM untouched") == [[0]]
