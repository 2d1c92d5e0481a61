"""Bug 1046. Under a login's zone, these constants are refused if PostgreSQL gives another value than in UTC, and only then."""
import psycopg
import pytest

from analyst import log_in
from known_issues import open_bug
from postgres_oracle import postgres  # noqa: F401

ZONES = ["Asia/Kolkata", "America/New_York", "Europe/London", "Pacific/Kiritimati", "GMT-05:30", "GMT+2"]
INSTANTS = ["TIMESTAMPTZ '2027-01-04 23:40:00+00'", "TIMESTAMPTZ '2027-07-05 12:00:00.25Z'", "to_timestamp(1799110800)",
            "(TIMESTAMP '2027-01-05 00:00' AT TIME ZONE 'UTC')", "(TIMESTAMPTZ '2027-01-06 08:00+00' - INTERVAL '24 hours')"]
READINGS = {
    "text": ["left({}::TEXT, 10)", "left({}::TEXT, 7)", "substr({}::TEXT, 12, 5)", "substring({}::VARCHAR FROM 1 FOR 13)", "split_part({}::TEXT, ' ', 1)",
             "{}::VARCHAR(10)", "{}::TEXT::DATE", "{}::TEXT::TIMESTAMP", "{0}::TEXT::TIMESTAMPTZ = {0}", "{0}::VARCHAR(255)::TIMESTAMPTZ = {0}"],
    "comparison": ["{} >= DATE '2027-01-05'", "DATE '2027-01-05' > {}", "{} = TIMESTAMP '2027-01-05'", "{} < '2027-01-05'", "{} <= '2027-01-05 03:00'",
                   "{} < '2027-01-05 00:00Z'", "{} < '2027-01-05 +00'", "{} BETWEEN DATE '2027-01-05' AND DATE '2028-01-01'", "{} > NULL::DATE"],
    "midnight": ["extract(epoch FROM date_trunc('month', {}))::BIGINT", "date_part('epoch', date_trunc('year', {}) - INTERVAL '1 day')",
                 "(date_trunc('month', {}) + INTERVAL '1 day')::DATE", "extract(epoch FROM date_trunc('day', {}, 'UTC'))::BIGINT",
                 "extract(epoch FROM {} + INTERVAL '1 hour')::BIGINT", "extract(epoch FROM date_trunc('month', {})::TIMESTAMP)::BIGINT"],
}
USUAL = ["now()::TEXT", "now() > '2000-01-01'", "date_trunc('century', now())", "extract(epoch FROM now() - INTERVAL '7 days')",
         "count(*) FROM recent WHERE ts >= now() - INTERVAL '1 hour' AND ts >= date_trunc('century', now())"]


def outcome(session, value):
    try:
        return session.execute(f"SELECT {value}").fetchone()
    except psycopg.errors.FeatureNotSupported:
        return "refused"


@pytest.mark.parametrize("zone", ZONES)
@pytest.mark.parametrize("kind", READINGS)
def test_refused_just_where_the_zone_matters(cluster, postgres, monkeypatch, kind, zone):  # noqa: F811
    values = [reading.format(instant) for reading in READINGS[kind] for instant in INSTANTS]
    with postgres.connect() as theirs:
        in_utc = {value: outcome(theirs, value) for value in values}
    monkeypatch.setenv("PGTZ", zone)
    with log_in(cluster) as ours, postgres.connect() as theirs:
        for value in values:
            assert outcome(ours, value) == (in_utc[value] if outcome(theirs, value) == in_utc[value] else "refused"), value


def test_what_dashboards_send_is_answered(cluster, monkeypatch):
    cluster.ask("CREATE TABLE recent (ts TIMESTAMP, n INT)")
    monkeypatch.setenv("PGTZ", "Asia/Kolkata")
    with log_in(cluster) as session:
        assert [value for value in USUAL if outcome(session, value) == "refused"] == []


def test_a_zone_that_is_unknown_refuses_neither_text_nor_comparisons(cluster, monkeypatch):
    monkeypatch.setenv("PGTZ", "Mars/Olympus")
    with log_in(cluster) as session:
        assert outcome(session, "left(now()::TEXT, 1), now() > '2000-01-01'") == ("2", True)


@open_bug(1046)
@pytest.mark.parametrize("reading", ["extract(epoch FROM {0} - date_trunc('day', {0}))::BIGINT", "extract(epoch FROM {} - DATE '2027-01-01')::BIGINT",
                                     "left({} || '', 13)"])
def test_readings_that_are_not_worked_out_in_both_zones(cluster, postgres, monkeypatch, reading):  # noqa: F811
    value = reading.format(INSTANTS[1])
    monkeypatch.setenv("PGTZ", "Europe/Oslo")
    with log_in(cluster) as ours, postgres.connect() as theirs:
        assert outcome(ours, value) in (outcome(theirs, value), "refused")
