"""A stripe that the lost end deleted stays listed while given-up rows are sought. Nothing is lost with it, and status must not say so."""
import pytest

from cluster import eventually
from recovery.lost_end import PATIENT, LostEnd, ask, await_sealed, files, status
from recovery.test_what_recover_leaves import await_only_fragments

ROWS = 10
PURGES = {"expired": "ALTER TABLE t SET (retention = '30 days')", "dropped": "DROP TABLE IF EXISTS t PURGE"}


@pytest.mark.parametrize("purge", PURGES)
def test_a_purged_stripe_that_awaits_a_search_is_not_unreadable(start_cluster, purge):
    cluster = start_cluster(peers=14, flags=["--expiry-seconds", 1, "--stripe-rows", 2 * ROWS, *PATIENT])
    fragments = lambda peer: files(cluster, peer, "fragments/[0-9]*")
    send = lambda table, rows: cluster.deliver(table, "ts,n\n" + "2020-01-01 00:00:00,1\n" * rows)
    for table in "t", "u":
        ask(cluster, f"CREATE TABLE IF NOT EXISTS {table} (ts TIMESTAMP, n INT)")
    send("t", ROWS)
    end = LostEnd(cluster)
    send("t", ROWS)
    await_sealed(cluster)
    ask(cluster, PURGES[purge])
    eventually(lambda: not any(map(fragments, cluster.healthy())), "the peers to delete the stripe")
    send("u", 2 * ROWS)
    await_only_fragments(cluster)

    # Nine fragments of the other table are left, so the search goes on.
    end.stop(blackout=True)
    for peer in end.stopped[:5]:
        fragments(peer)[0].unlink()
    end.resume()
    now = status(cluster)
    assert now["salvage"]["unreadable_rows"] == 2 * ROWS and now["stripes"]["total"] == 1, now
    eventually(lambda: not cluster.status()["stripes"]["unreadable"], "no stripe to count as unreadable")
