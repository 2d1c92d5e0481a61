"""`TIMESTAMPTZ` as a column's type, and the routes that a local day takes."""
from collections import Counter
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

from analyst import log_in
from cluster import eventually

ROWS = [(datetime(2026, 10, 20, tzinfo=UTC) + timedelta(seconds=7 * row), "abc"[row % 3], row % 1000) for row in range(260_000)]


def ask_in(cluster, zone, sql, **keys):
    return cluster.ask_with({"sql": sql, "time_zone": zone} | keys)


def plan(cluster, zone, sql):
    return "\n".join(line for line, in ask_in(cluster, zone, f"EXPLAIN ANALYZE {sql}")["rows"])


def by_day(rows, zone):
    sums = Counter()
    for time, _, amount in rows:
        sums[str(time.astimezone(ZoneInfo(zone)).date())] += amount
    return [list(it) for it in sorted(sums.items())]


def fill(cluster, table, rows, ty="TIMESTAMPTZ"):
    cluster.ask(f"CREATE TABLE {table} (at {ty}, site VARCHAR, bytes BIGINT, port INT, FAMILY (at, port), FAMILY (site), FAMILY (bytes))")
    cluster.deliver(table, "at,site,bytes\n" + "".join(f"{time.isoformat()},{site},{amount}\n" for time, site, amount in rows))


@pytest.fixture(scope="module", autouse=True)
def flows(cluster):
    fill(cluster, "flows", ROWS)


def test_an_append_is_in_utc_and_an_insert_in_its_zone(cluster):
    cluster.ask("CREATE TABLE seen (n INT, at TIMESTAMP WITH TIME ZONE, ts TIMESTAMP, d DATE)")
    cluster.deliver("seen", "n,at\n1,2027-01-04 09:00\n2,2027-01-04T09:00:00-02:00\n")
    for rows in [
        "VALUES (3, '2027-01-04 09:00', '2027-01-04 09:00', date_trunc('day', TIMESTAMPTZ '2027-01-04 23:30Z'))",
        "VALUES (4, DATE '2027-01-04', TIMESTAMPTZ '2027-01-04 09:00', NULL), (5, '2027-01-04 09:00Z', TIMESTAMP '2027-01-04 09:00', NULL)",
        "SELECT 6, TIMESTAMP '2027-01-04 09:00'", "SELECT 7, max(ts) FROM seen", "SELECT 8, max(d)::TEXT FROM seen",
    ]:
        ask_in(cluster, "Europe/Oslo", f"INSERT INTO seen {rows}")
    assert cluster.rows("SELECT max(at)::TEXT, max(ts), max(d) FROM seen GROUP BY n ORDER BY n") == [
        ["2027-01-04 09:00:00+00", None, None], ["2027-01-04 11:00:00+00", None, None],
        ["2027-01-04 08:00:00+00", "2027-01-04T09:00:00Z", "2027-01-05"], ["2027-01-03 23:00:00+00", "2027-01-04T08:00:00Z", None],
        ["2027-01-04 09:00:00+00", "2027-01-04T09:00:00Z", None], ["2027-01-04 08:00:00+00", None, None],
        ["2027-01-04 09:00:00+00", None, None], ["2027-01-04 23:00:00+00", None, None],
    ]


def test_it_is_a_time_column_that_tools_see_by_its_type(cluster):
    cluster.ask("CREATE TABLE late (a INT, b INT)")
    cluster.ask("ALTER TABLE late ADD COLUMN at TIMESTAMPTZ")
    cluster.deliver("late", f"a,at\n1,2001-01-01\n2,{datetime.now(UTC).isoformat()}\n")
    cluster.ask("ALTER TABLE late SET (retention = '30 days')")
    eventually(lambda: cluster.rows("SELECT sum(a) FROM late") == [[2]], "the old row to expire")
    assert "at TIMESTAMPTZ" in str(cluster.rows("SHOW CREATE TABLE late")).replace('"', "")
    with log_in(cluster) as session:
        listed = "SELECT data_type, udt_name FROM information_schema.columns WHERE table_name = 'late' AND column_name = 'at'"
        assert session.execute(listed).fetchall() == [("timestamp with time zone", "timestamptz")]
        assert session.execute("SELECT max(at) FROM late").description[0].type_code == 1184


def test_a_stored_answer_keeps_its_instants(cluster):
    ask_in(cluster, "Asia/Tokyo", "CREATE LOOKUP TABLE daily AS SELECT date_trunc('day', at) AS day, sum(bytes) AS bytes FROM flows GROUP BY 1")
    assert ask_in(cluster, "Asia/Tokyo", "SELECT day::DATE, bytes FROM daily ORDER BY 1")["rows"] == by_day(ROWS, "Asia/Tokyo")
    joined = "SELECT day::DATE, sum(flows.bytes) FROM flows JOIN daily ON day = at::DATE GROUP BY 1 ORDER BY 1"
    assert ask_in(cluster, "Asia/Tokyo", joined)["rows"] == by_day(ROWS, "Asia/Tokyo")


@pytest.mark.parametrize("zone", ["Europe/Oslo", "America/New_York", "Atlantic/Azores", "Etc/GMT-9"])
@pytest.mark.parametrize("day", ["at::DATE", "date_trunc('day', at)::DATE", "date_trunc('hour', at)::DATE"])
def test_a_local_day_is_coded_without_a_rollup(cluster, zone, day):
    answer = ask_in(cluster, zone, f"SELECT {day}, sum(bytes) FROM flows WHERE at::DATE > '2026-10-21' GROUP BY 1 ORDER BY 1", rollups=False)
    assert answer["rows"] == [it for it in by_day(ROWS, zone) if it[0] > "2026-10-21"]
    assert answer["stats"]["routes"] == ["coded"]


def test_hours_do_not_stand_in_for_times_when_a_zone_was_not_whole_hours_away(cluster):
    """Monrovia was 44 minutes and 30 seconds behind UTC until 7 January 1972."""
    rows = [(datetime(1972, 1, 1, tzinfo=UTC) + timedelta(minutes=row), "a", row) for row in range(20_000)]
    fill(cluster, "old", rows)
    sql = "SELECT at::DATE, sum(bytes) FROM old {} GROUP BY 1 ORDER BY 1"
    for zone in "Africa/Monrovia", "Asia/Kolkata":
        assert ask_in(cluster, zone, sql.format(""))["rows"] == by_day(rows, zone)
    later = ask_in(cluster, "Africa/Monrovia", sql.format("WHERE at >= '1972-01-09'"))
    assert (later["rows"], later["stats"]["routes"]) == (by_day(rows, "Africa/Monrovia")[9:], ["coded"])


@pytest.mark.parametrize("zone", ["Europe/Oslo", "Asia/Kolkata"])
def test_a_rollup_by_the_local_day_serves_the_zone_that_it_was_made_in(cluster, zone):
    table = zone.split("/")[1].lower()
    fill(cluster, table, ROWS)
    sql = f"SELECT date_trunc('day', at) AS day, count(*) FROM {table} GROUP BY 1"
    ask_in(cluster, zone, f"CREATE ROLLUP {table}_days AS {sql}")
    eventually(lambda: "by rollup" in plan(cluster, zone, sql), "the rollup to serve")
    ordered = f"{sql} ORDER BY 1"
    assert ask_in(cluster, zone, ordered)["rows"] == ask_in(cluster, zone, ordered, route="two_phase", rollups=False)["rows"]
