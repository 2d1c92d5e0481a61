"""`shardcount sql` runs in the zone of its option or of a `SET`, and shows instants as psql does."""
from analyst import psql

BY_DAY = "SELECT date_trunc('day', at) AS day, min(at) AS first, min(ts) AS ts FROM flows GROUP BY 1 ORDER BY 1;"


def test_a_zone_decides_the_days_and_how_instants_are_shown(cluster):
    cluster.ask("CREATE TABLE flows (at TIMESTAMPTZ, ts TIMESTAMP, n INT)")
    cluster.deliver("flows", "at\n2027-01-04 22:00:00.25\n2027-01-04 23:30\n2027-07-04 12:00\n")
    local = psql(cluster, f"SET TIME ZONE 'Europe/Oslo'; {BY_DAY}", "--csv", "-q")
    assert "2027-01-05 00:00:00+01,2027-01-05 00:30:00+01," in local
    assert cluster.command("sql", "--format", "csv", "--time-zone", "Europe/Oslo", BY_DAY).startswith(local)
    assert cluster.command("sql", "--format", "csv", input=f"SET TIME ZONE 'Europe/Oslo'; {BY_DAY}").startswith(local)
    again = f"SET timezone TO 'Asia/Tokyo'; RESET TIME ZONE; {BY_DAY}"
    assert cluster.command("sql", "--format", "csv", "--time-zone", "Europe/Oslo", again).startswith(local)


def test_an_unknown_zone_ends_the_script(cluster):
    said = cluster.command("sql", "SET TIME ZONE 'Europe/Olso'; SELECT 12345", ok=False)
    assert "'Europe/Olso' is not a time zone" in said and "12345" not in said
