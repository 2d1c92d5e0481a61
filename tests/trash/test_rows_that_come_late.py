"""A row that is already past the retention is kept for the trash's whole period, or it is refused."""
from trash_helpers import aged, count, create, in_trash, keep

from cluster import eventually, refused


def test_a_late_row_outlasts_the_rows_of_its_time_whose_times_close_when_they_are_due(start_cluster):
    cluster = start_cluster(flags=["--trash-seconds", 40, "--expiry-seconds", 1])
    create(cluster, "t", 100)
    keep(cluster, "t", "90 days")
    eventually(lambda: any(entry["age_seconds"] >= 15 for entry in in_trash(cluster, "t")), "the trash to grow older")
    first = eventually(lambda: cluster.append("t", "ts,k,v\n1970-01-01 00:05:00,1,1\n", producer="p", sequence=1), "an acknowledgement")
    assert first["expired"] == 1

    eventually(lambda: "closed_times" in cluster.request("/v1/tables/t"), "the first row's period to end")
    assert refused(cluster.append, "t", aged(0, 200)).code == "bad_rows"
    assert cluster.append("t", "ts,k,v\n1970-01-01 00:05:00,1,1\n", producer="p", sequence=1) == first
    cluster.ask("ALTER TABLE t RESET (retention)")
    assert count(cluster, "t") == 2
