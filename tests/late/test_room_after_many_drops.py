"""Dropped tables take room in the catalog. When that is full, the refusal names a remedy that works."""
import json

import pytest

from cluster import Refused, eventually, refused


def test_a_purge_frees_the_room_that_plain_drops_have_taken(start_cluster):
    cluster = start_cluster()
    columns = ", ".join(f"{'c' * 59}_{number} INT" for number in range(500))
    create = f"CREATE TABLE nightly ({columns})"
    with pytest.raises(Refused) as full:
        for _ in range(1000):
            cluster.ask(create)
            cluster.ask("DROP TABLE nightly")
    assert (full.value.code, "run PURGE TRASH" in full.value.message) == ("too_large", True)
    cluster.ask("PURGE TRASH")
    cluster.ask(create)


def test_the_producers_of_dropped_tables_are_freed_without_their_names(start_cluster):
    cluster = start_cluster(flags=["--producers-kib", 2])

    def send(table, producer):
        return eventually(lambda: cluster.append(table, "n\n1\n", producer=producer, sequence=1), "a verdict")

    cluster.ask("CREATE TABLE kept (n INT, m INT)")
    first = send("kept", "job")
    with pytest.raises(Refused) as full:
        for run in range(20):
            cluster.ask(f"CREATE TABLE stage_{run} (n INT, m INT)")
            send(f"stage_{run}", "job" if run else "other")
            cluster.ask(f"DROP TABLE stage_{run} PURGE")
    assert (full.value.code, "--dropped" in full.value.message) == ("too_many_producers", True)

    path, late = "/v1/dropped/producers/forget", {"prefix": "", "as_of": first["snapshot"]}
    token = cluster.request("/v1/tokens", json.dumps({"name": "switch", "role": "append"}))["token"]
    assert refused(cluster.request, path, json.dumps(late), token=token).code == "forbidden"
    assert refused(cluster.request, path, json.dumps({"prefix": ""})).code == "bad_request"
    assert cluster.request(path, json.dumps(late)) == {"forgotten": 0}
    assert cluster.command("forget-producers", "--dropped", "--prefix", "job").startswith(f"{run - 1} producers")
    assert send(f"stage_{run}", "job")["rows"] == 1
    assert send("kept", "job") == first
    cluster.ask("CREATE TABLE stage_0 (n INT, m INT)")
    assert refused(send, "stage_0", "other").code == "stale_sequence"
