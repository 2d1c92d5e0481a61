"""A query that needs none of the rows that are gone is answered."""
from datetime import UTC, datetime, timedelta

from cluster import NO_DETOURS, eventually, refused


def test_later_times_that_are_joined_by_or_at_a_snapshot_that_has_lost_rows(start_cluster):
    cluster, now = start_cluster(flags=["--expiry-seconds", 1]), datetime.now(UTC).replace(tzinfo=None, microsecond=0)
    old, since, new = (now - timedelta(hours=hours) for hours in (240, 24, 1))
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, n INT)")
    cluster.deliver("t", "ts,n\n" + f"{old},1\n" * 5)
    cluster.deliver("t", "ts,n\n" + f"{new},1\n" * 3 + ",1\n")
    snapshot = cluster.ask("SELECT count(*) FROM t")["snapshot"]
    cluster.ask("ALTER TABLE t SET (retention = '5 days')")
    eventually(lambda: cluster.rows("SELECT count(*) FROM t") == [[4]], "the old rows to expire")
    cluster.ask("PURGE EXPIRED FROM t")
    eventually(lambda: cluster.request("/v1/tables/t").get("closed_times") and not cluster.status()["trash"], "the purge")

    def count(test):
        return cluster.rows(f"SELECT count(*) FROM t WHERE {test}", snapshot=snapshot)[0][0]

    for needs_them in "true", f"ts >= '{since}' OR n = 1", f"ts::date = '{new.date()}' OR ts::date = '{old.date()}'":
        assert refused(count, needs_them).code == "range_unavailable"
    assert count(f"ts BETWEEN '{since}' AND '{new}' OR ts > '{now}'") == 3
    assert count(f"ts::date = '{new.date()}' OR ts::date = '{since.date()}'") == 3
    assert count(f"ts >= '{since}' OR ts IS NULL") == 4


def test_the_local_day_after_a_lost_range(start_cluster):
    cluster = start_cluster(peers=28, flags=["--cell-size", 14, "--stripe-rows", 100, "--grace-seconds", 900, *NO_DETOURS])
    cells = [[peer for peer in range(28) if cluster.status(peer=peer)["cell"] == cell] for cell in (0, 1)]
    cluster.ask("CREATE TABLE traffic (at TIMESTAMPTZ, port INT, bytes BIGINT)")
    for day in 2, 3:
        cluster.deliver("traffic", "at,port,bytes\n" + f"2027-01-0{day} 10:15:00,1,1\n" * 100, peer=cells[day == 2][0])
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "the stripes to be sealed")
    cluster.kill(*cluster.most_dispensable(5, cells[1]))
    question = {"sql": "SELECT count(*) FROM traffic WHERE at::DATE = '2027-01-03'"}
    assert cluster.ask_with(question)["rows"] == [[100]]
    assert cluster.ask_with(question | {"time_zone": "Europe/Oslo"})["rows"] == [[100]]
    # Its clocks are 14 hours ahead, so the lost rows are of that day.
    assert refused(cluster.ask_with, question | {"time_zone": "Pacific/Kiritimati"}).code == "range_unavailable"
