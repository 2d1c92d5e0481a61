"""`SET TIME ZONE`, a login's zone and `time_zone` over HTTP, and what keeps a zone: views, rollups and retries."""
import json
from datetime import UTC, date, datetime

import psycopg
import pytest

from analyst import log_in, psql, sqlstate
from cluster import refused
from postgres_oracle import postgres  # noqa: F401

LATE = "TIMESTAMPTZ '2027-07-04 23:40:00.25+00'"
SPELLINGS = [
    "TIME ZONE 'europe/oslo'", 'TIME ZONE "Asia/Kolkata"', "TIME ZONE UTC", "TIME ZONE 'Etc/UTC'", "TIME ZONE 'CET'", "TIME ZONE 'EST5EDT'",
    "TIME ZONE -7", "TIME ZONE +5.5", "TIME ZONE 0", "TIME ZONE '+02'", "TIME ZONE '+02:00'", "TIME ZONE '00:00:00'", "TIME ZONE 'UTC+0'",
    "TIME ZONE 'gmt-05:45'", "TIME ZONE '<+03>-3'", "TIME ZONE 'CET-1CEST,M3.5.0,M10.5.0/3'", "TIME ZONE 'AAA3BBB'",
    "TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE", "TIME ZONE INTERVAL '-08:30' HOUR TO MINUTE", "TIME ZONE INTERVAL '2' HOUR",
    "TIME ZONE INTERVAL '90 minutes'", "TIME ZONE INTERVAL(0) '01:00'", "TIME ZONE LOCAL", "TIME ZONE DEFAULT",
    "timezone TO 'Pacific/Chatham'", "timezone = -3.5", "SESSION TIME ZONE 'America/St_Johns'",
]


def texts(session, sql):
    """Each value as it is sent, and its type."""
    result = session.pgconn.exec_(sql.encode())
    assert not result.error_message, (sql, result.error_message)
    return [[(result.get_value(row, it), result.ftype(it)) for it in range(result.nfields)] for row in range(result.ntuples)]


def ask_in(cluster, zone, sql):
    return cluster.ask_with({"sql": sql, "time_zone": zone})


@pytest.fixture
def both(cluster, postgres, monkeypatch):  # noqa: F811
    monkeypatch.setenv("PGTZ", "America/New_York")
    with log_in(cluster) as ours, postgres.connect() as theirs:
        yield ours, theirs


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_each_spelling_means_what_it_does_in_postgresql(both, spelling):
    def outcome(session):
        session.execute(f"SET {spelling}")
        values = texts(session, f"SELECT {LATE}, {LATE}::DATE, TIMESTAMPTZ '2027-01-04', date_trunc('month', {LATE}) - INTERVAL '6 months'")
        return texts(session, "SHOW TIME ZONE")[0][0][0], session.pgconn.parameter_status(b"TimeZone"), values

    assert outcome(both[0]) == outcome(both[1])


def test_the_zone_follows_transactions_and_resets(both):
    def days(session):
        script = ["SET TIME ZONE 'Asia/Tokyo'", "BEGIN", "SET LOCAL TIME ZONE 'UTC'", "COMMIT", "BEGIN", "SET TIME ZONE 3", "ROLLBACK",
                  "RESET timezone", "SET TIME ZONE 9", "RESET ALL", "SET TIME ZONE 9", "DISCARD ALL"]
        return [session.execute(step) and texts(session, f"SELECT {LATE}") for step in script]

    assert days(both[0]) == days(both[1])


@pytest.mark.parametrize("is_local", ["false", "true"])
def test_set_config_sets_it_too(both, is_local):
    def shown(session):
        given = session.execute(f"SELECT set_config('TimeZone', %s, {is_local})", ["asia/tokyo"]).fetchone()
        return given, session.execute("SHOW TimeZone").fetchone(), session.execute("SELECT set_config('timezone', 'UTC', false)").fetchone()

    assert shown(both[0]) == shown(both[1])


@pytest.mark.parametrize("sql", [
    "SELECT current_date = now()::DATE, localtimestamp = now(), current_date <= now(), now()::TIMESTAMP - localtimestamp < '1 second'",
    "SELECT TIMESTAMPTZ '1800-01-01 12:00+00', TIMESTAMPTZ '0044-03-15 12:00+00 BC', TIMESTAMPTZ '9000-07-01', NULL::TIMESTAMPTZ",
    "SELECT TIMESTAMPTZ '1800-01-01 12:00+00'::TEXT::TIMESTAMPTZ, TIMESTAMPTZ '0044-03-15 12:00+00 BC'::TEXT::TIMESTAMPTZ",
    "SELECT g FROM generate_series(TIMESTAMPTZ '2027-03-12', '2027-03-16', '1 day') AS g",
    "SELECT g FROM generate_series(DATE '2027-10-01', DATE '2027-12-01', INTERVAL '1 month') AS g",
    "SELECT g FROM generate_series(TIMESTAMP '2027-11-06 23:00', TIMESTAMPTZ '2027-11-07 03:00', '45 minutes') AS g",
    "SELECT g::TIMESTAMPTZ FROM generate_series(TIMESTAMP '2027-11-06', TIMESTAMP '2027-11-08', '1 day') AS g",
    f"SELECT t, (SELECT max(g) FROM generate_series(t, t + '5 months', '1 month') AS g) FROM (VALUES ({LATE})) AS v (t)",
    f"SELECT {LATE} UNION ALL SELECT DATE '2027-01-01' UNION ALL SELECT TIMESTAMP '2027-01-02' UNION ALL SELECT '2027-01-03' ORDER BY 1",
    "SELECT DATE '2027-01-01' INTERSECT SELECT TIMESTAMPTZ '2027-01-01 05:00Z'",
    f"SELECT t FROM (VALUES (DATE '2027-01-01'), ({LATE}), ('2027-01-03'), (TIMESTAMP '2027-01-02')) AS v (t) ORDER BY 1",
    "SELECT TIMESTAMP '2027-01-01' IN (SELECT TIMESTAMPTZ '2027-01-01 05:00Z'), TIMESTAMPTZ '2027-01-01 05:00Z' IN (SELECT DATE '2027-01-01')",
    "SELECT '2027-01-01' = ANY (SELECT TIMESTAMPTZ '2027-01-01 05:00Z'), DATE '2027-01-01' > ALL (SELECT TIMESTAMPTZ '2027-01-01 04:00Z')",
    "SELECT (1, TIMESTAMP '2027-01-01', TIMESTAMPTZ '2027-01-01') IN (SELECT 1, TIMESTAMPTZ '2027-01-01 05:00Z', TIMESTAMP '2027-01-01')",
    "SELECT t FROM (SELECT TIMESTAMP '2027-01-01' AS t) AS a JOIN (SELECT TIMESTAMPTZ '2027-01-01 05:00Z' AS t) AS b USING (t)",
    "WITH a AS (SELECT max(t) AS t FROM (VALUES (TIMESTAMP '2027-01-01'), (NULL)) AS v (t)) SELECT t::TIMESTAMPTZ FROM a GROUP BY t",
    f"SELECT lag({LATE}, 1, '2027-01-01') OVER (), first_value(TIMESTAMP '2027-01-01') OVER ()::TIMESTAMPTZ",
    "SELECT count(*) OVER (ORDER BY g RANGE '2 days' PRECEDING) FROM generate_series(TIMESTAMPTZ '2027-11-04', '2027-11-10', '1 day') AS g",
    "SELECT count(*) OVER (ORDER BY g RANGE '48 hours' PRECEDING) FROM generate_series(TIMESTAMPTZ '2027-11-04', '2027-11-10', '1 day') AS g",
    f"SELECT nullif(DATE '2027-01-01', TIMESTAMPTZ '2027-01-01 05:00Z'), nullif(TIMESTAMP '2027-01-01', {LATE})",
])
def test_all_places_where_times_meet(both, sql):
    assert texts(both[0], sql) == texts(both[1], sql)


def test_a_frame_of_days_is_refused_where_local_times_would_give_other_rows(both):
    hours = "generate_series(TIMESTAMPTZ '{}', '2027-11-10', '1 hour') AS g"
    sql = f"SELECT count(*) OVER (ORDER BY g RANGE '1 day' PRECEDING) FROM {hours}"
    assert sqlstate(both[0], sql.format("2027-11-06")) == "0A000"
    assert texts(both[0], sql.format("2027-11-07 02:00")) == texts(both[1], sql.format("2027-11-07 02:00"))


@pytest.mark.parametrize("binary_form", [False, True])
def test_parameters_and_answers_in_both_forms(both, binary_form):
    mark = "%b" if binary_form else "%t"
    values = [datetime(2027, 1, 4, 3, tzinfo=UTC), datetime.fromisoformat("2027-01-04 03:00"), date(2027, 1, 4), "2027-01-04 03:00"]
    for value in values:
        ours, theirs = (it.execute(f"SELECT {mark}::TIMESTAMPTZ", [value], binary=binary_form).fetchone() for it in both)
        assert ours == theirs and ours[0].tzinfo


def test_copy_writes_instants_in_the_zone(cluster):
    assert psql(cluster, f"SET TIME ZONE 'Asia/Kolkata'; COPY (SELECT {LATE}) TO STDOUT;", "-q") == "2027-07-05 05:10:00.25+05:30\n"


def test_a_login_with_an_unknown_zone_is_refused_only_what_needs_it(cluster, monkeypatch):
    monkeypatch.setenv("PGTZ", "Mars/Olympus")
    with log_in(cluster) as session:
        assert texts(session, f"SELECT {LATE} - INTERVAL '1 hour'") == [[(b"2027-07-04 22:40:00.25+00", 1184)]]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="Mars/Olympus"):
            session.execute("SELECT current_date")
        assert sqlstate(session, "SET TIME ZONE 'Mars/Olympus'") == "22023"
        session.execute("SET TIME ZONE 9")
        assert session.execute(f"SELECT {LATE}::DATE").fetchone() == (date(2027, 7, 5),)
        session.execute("RESET timezone")
        assert sqlstate(session, "SELECT current_date") == "0A000"


def test_over_http_the_zone_is_a_key_and_instants_are_in_utc(cluster):
    answer = ask_in(cluster, "Europe/Oslo", f"SELECT date_trunc('day', {LATE}), {LATE}::DATE, {LATE}::TIMESTAMP, current_setting('TimeZone')")
    assert answer["rows"] == [["2027-07-04T22:00:00Z", "2027-07-05", "2027-07-05T01:40:00.250Z", "Europe/Oslo"]]
    assert [column["type"] for column in answer["columns"]] == ["TIMESTAMPTZ", "DATE", "TIMESTAMP", "VARCHAR"]
    assert refused(cluster.request, "/v1/sql", json.dumps({"sql": "SELECT 1", "time_zone": "Oslo"})).code == "bad_request"


def test_what_postgresql_lacks_goes_by_the_zone_too(cluster):
    values = [f"string_agg({LATE}, ',')", "TRY_CAST('2027-01-04' AS TIMESTAMPTZ)", "TRY_CAST('soon' AS TIMESTAMPTZ)", f"TRY_CAST({LATE} AS DATE)",
              "time_bucket('1 week', DATE '2027-01-05')::DATE", "time_bucket('1 hour', '2027-01-04 09:30Z')", "date_part('hour', '2027-01-04 09:30Z')"]
    assert ask_in(cluster, "Asia/Tokyo", f"SELECT {', '.join(values)}")["rows"] == [
        ["2027-07-05 08:40:00.25+09", "2027-01-03T15:00:00Z", None, "2027-07-05", "2027-01-04", "2027-01-04T09:00:00Z", 18]]


def test_a_timestamp_column_is_utc_wherever_it_has_been(cluster):
    cluster.ask("CREATE TABLE boots (ts TIMESTAMP, n INT)")
    cluster.ask("INSERT INTO boots VALUES ('2027-07-04 23:40:00.25', 1)")
    cluster.ask("CREATE VIEW last_boot AS SELECT max(ts) AS ts FROM boots")
    for sql in [
        f"SELECT count(*) = 1 FROM boots WHERE ts = {LATE}", f"SELECT ts = {LATE} FROM last_boot", f"SELECT {LATE} IN (SELECT ts FROM boots)",
        f"SELECT coalesce(max(ts), TIMESTAMP '2000-01-01') = {LATE} FROM boots", f"SELECT (SELECT min(ts) FROM boots)::TIMESTAMPTZ = {LATE}",
        f"SELECT max(t) = {LATE} FROM (SELECT TIMESTAMP '2000-01-01' UNION SELECT ts FROM last_boot) AS u (t)",
        f"SELECT max(g) = {LATE} FROM last_boot, generate_series(ts - INTERVAL '2 days', ts, '1 day') AS g",
    ]:
        assert ask_in(cluster, "Asia/Tokyo", sql)["rows"] == [[True]], sql


def test_a_view_keeps_the_zone_that_it_was_made_in(cluster):
    ask_in(cluster, "Asia/Tokyo", f"CREATE VIEW tokyo AS SELECT extract(hour FROM {LATE}) AS h")
    ask_in(cluster, "Asia/Tokyo", "CREATE VIEW anywhere AS SELECT 1 AS h")
    cluster.ask(f"CREATE VIEW greenwich AS SELECT extract(hour FROM {LATE}) AS h")
    cluster.ask(f"CREATE VIEW oslo WITH (time_zone = 'Europe/Oslo') AS SELECT extract(hour FROM {LATE}) + 100 * h AS h FROM tokyo")
    hours = "SELECT (SELECT h FROM tokyo), (SELECT h FROM greenwich), (SELECT h FROM oslo)"
    for zone in "UTC", "America/New_York":
        for view in "oslo", "greenwich":
            (shown,), = ask_in(cluster, zone, f"SHOW CREATE VIEW {view}")["rows"]
            ask_in(cluster, zone, shown.replace("CREATE", "CREATE OR REPLACE"))
        assert ask_in(cluster, zone, hours)["rows"] == [[8, 23, 801]]
    assert cluster.rows("SHOW CREATE VIEW anywhere") == [["CREATE VIEW anywhere (h) AS SELECT 1 AS h;"]]


def test_the_same_insert_in_another_zone_is_a_retry_only_if_it_does_not_read_the_zone(cluster):
    cluster.ask("CREATE TABLE days (d DATE, n INT)")
    insert = "INSERT INTO days PRODUCER 'p' SEQUENCE {} SELECT {}, count(*) FROM days"
    zoned = insert.format(1, f"{LATE}::DATE")
    first = ask_in(cluster, "Asia/Tokyo", zoned)["snapshot"]
    assert ask_in(cluster, "asia/tokyo", zoned)["snapshot"] == first
    assert [refused(ask_in, cluster, zone, zoned).code for zone in ("UTC", "America/New_York")] == ["stale_sequence"] * 2
    plain = insert.format(2, "DATE '2027-01-01'")
    assert ask_in(cluster, "Asia/Tokyo", plain)["snapshot"] == cluster.ask(plain)["snapshot"]
    assert cluster.rows("SELECT max(d), count(*) FROM days") == [["2027-07-05", 2]]
