"""Bug 3072. A rollup of `approx_top_k` is built whatever its values are, and is advised only if it can name them all."""
import json

import pytest

from cluster import eventually


@pytest.mark.parametrize(("times", "heaviest"), [(1, ["link down", "link up"]), (50, ["link down", "x" * 240])], ids=["light", "heavy"])
def test_a_message_of_240_bytes(start_cluster, times, heaviest):
    """A name has 239 bytes at most, so the weight of this value is only bounded."""
    cluster, query = start_cluster(flags=["--stripe-rows", 100]), "SELECT date_trunc('hour', ts), approx_top_k(message, 2) FROM errors GROUP BY 1"
    cluster.ask("CREATE TABLE errors (ts TIMESTAMP, switch_id INT, message VARCHAR, note VARCHAR, FAMILY (ts), FAMILY (switch_id), FAMILY (message, note))")
    cluster.ask(f"CREATE ROLLUP commonest AS {query}")
    messages = ["link down"] * 60 + ["link up"] * 39 + ["x" * 240] * times
    cluster.deliver("errors", "ts,switch_id,message\n" + "".join(f"2026-10-20 08:00:00,7,{message}\n" for message in messages))

    def is_settled():
        return cluster.status()["rollups"]["abandoned"] or "coded" in cluster.ask(query)["stats"]["routes"]

    eventually(is_settled, "the rollup to be built or abandoned")
    assert cluster.status()["rollups"]["abandoned"] == {}
    assert [it["value"] for it in json.loads(cluster.rows(query)[0][1])] == heaviest


@pytest.mark.parametrize(("addresses", "is_advised"), [(500, True), (20_000, False)])
def test_none_is_advised_that_would_name_too_many_values(cluster, addresses, is_advised):
    """Each bucket names its own heaviest, and a rollup of these 20,000 was abandoned within a week of rows."""
    table = f"among_{addresses}"
    cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, src_ip VARCHAR, bytes BIGINT, port INT, note VARCHAR, "
                "FAMILY (ts, src_ip), FAMILY (bytes), FAMILY (port, note))")
    cluster.deliver(table, "ts,src_ip,bytes\n" + "".join(f"2026-12-01 {n % 24:02}:30:00,100.64.{n >> 8}.{n & 255},1\n" for n in range(addresses)))
    plan = "\n".join(line for [line] in cluster.rows(f"EXPLAIN SELECT approx_top_k(src_ip, 10, bytes) FROM {table}"))
    assert ("CREATE ROLLUP" if is_advised else "No rollup is advised: it would have about") in plan
