"""A purge deletes no more rows than status has listed (bug 3008)."""
from cluster import eventually
from trash.trash_helpers import count, create, in_trash, keep


def test_expired_rows_count_though_their_stripe_has_others(start_cluster):
    cluster = start_cluster()
    create(cluster, "t", 1, *range(40, 140))
    keep(cluster, "t", "30 days")
    eventually(lambda: count(cluster, "t") == 1, "the rows to expire")
    assert [(entry["rows"], entry["stripes"]) for entry in in_trash(cluster, "t")] == [(101, 0)]
    assert "up to 101 rows, expired" in cluster.command("status")
    eventually(lambda: cluster.ask("PURGE EXPIRED FROM t"), "the purge")
    assert in_trash(cluster, "t") == []
