"""Under a time zone that was given at login, an instant's date and hour are PostgreSQL's."""
import datetime

import pytest

from analyst import log_in
from postgres_oracle import postgres  # noqa: F401

ZONES = ["Pacific/Kiritimati", "America/New_York", "Europe/London", "Asia/Kolkata", "Etc/GMT+12", "GMT-05:30", "GMT+2"]
READINGS = ["({})::DATE", "date({})", "({})::TIMESTAMP", "({})::TIME::TEXT", "extract(hour FROM {})::INT", "extract(day FROM {})::INT",
            "to_char({}, 'DD HH24')", "date_trunc('day', {})::DATE", "({} + INTERVAL '1 minute')::DATE", "date_trunc('hour', {})::DATE",
            "({})::TEXT", "left({}::TEXT, 10)", "left({} || '', 13)", "{}::VARCHAR(10)", "{}::TEXT::DATE", "{}::TEXT::TIMESTAMPTZ", "(SELECT {})::DATE",
            "{} >= DATE '2027-01-05'", "{} < '2027-01-05'", "{} < '2027-01-05 +00'", "{} = TIMESTAMP '2027-01-05'", "{} > NULL::DATE",
            "extract(epoch FROM date_trunc('month', {}))::BIGINT", "date_part('epoch', date_trunc('year', {}) - INTERVAL '1 day')::BIGINT",
            "extract(epoch FROM {} - DATE '2027-01-01')::BIGINT", "extract(epoch FROM date_trunc('day', {}, 'UTC'))::BIGINT",
            "{}::VARCHAR(255)::TIMESTAMPTZ", "DATE '2027-01-05' > {}", "{} <= '2027-01-05 03:00'", "{} < '2027-01-05 00:00Z'",
            "{} BETWEEN DATE '2027-01-05' AND DATE '2028-01-01'", "(date_trunc('month', {}) + INTERVAL '1 day')::DATE",
            "extract(epoch FROM {} + INTERVAL '1 hour')::BIGINT", "extract(epoch FROM date_trunc('month', {})::TIMESTAMP)::BIGINT",
            "substr({}::TEXT, 12, 5)", "split_part({}::TEXT, ' ', 1)"]
INSTANTS = ["TIMESTAMPTZ '2027-01-04 23:30:00+00'", "to_timestamp(1799020800)", "(TIMESTAMP '2027-01-04 00:30' AT TIME ZONE 'UTC')",
            "TIMESTAMPTZ '2027-07-05 12:00:00.25Z'", "(TIMESTAMPTZ '2027-01-06 08:00+00' - INTERVAL '24 hours')"]
ALIKE_EVERYWHERE = ["extract(epoch FROM to_timestamp(1799020800))::BIGINT", "date_trunc('month', DATE '2027-01-04')::DATE",
                    "date_trunc('month', TIMESTAMPTZ '2027-01-14 12:00Z')::DATE", "'2027-01-04 00:30'::TIMESTAMPTZ::TIMESTAMP",
                    "to_char(TIMESTAMPTZ '2027-01-14 12:00Z', 'YYYY-MM')", "(to_timestamp(1799020800) AT TIME ZONE 'UTC')::DATE", "now() > '2000-01-01'"]


@pytest.mark.parametrize("zone", ZONES)
def test_as_in_postgresql(cluster, postgres, monkeypatch, zone):  # noqa: F811
    monkeypatch.setenv("PGTZ", zone)
    late = datetime.datetime(2027, 1, 4, 23, 30, tzinfo=datetime.UTC)
    questions = [(reading.format(instant), None) for reading in READINGS for instant in INSTANTS]
    questions += [(reading.format(mark), [late]) for reading in READINGS for mark in ("%b", "%t")]
    questions += [(f"extract(epoch FROM {instant} - date_trunc('day', {instant}))::BIGINT", None) for instant in INSTANTS]
    with log_in(cluster) as ours, postgres.connect() as theirs:
        for value, parameters in questions + [(value, None) for value in ["current_date", *ALIKE_EVERYWHERE]]:
            answers = [session.execute(f"SELECT {value}", parameters).fetchone() for session in (ours, theirs)]
            assert answers[0] == answers[1], value


def test_a_session_that_sets_utc_has_utcs_dates(cluster, monkeypatch):
    monkeypatch.setenv("PGTZ", "Europe/Oslo")
    with log_in(cluster) as session:
        session.execute("SET TIME ZONE 'UTC'")
        assert session.execute(f"SELECT ({INSTANTS[0]})::DATE").fetchone() == (datetime.date(2027, 1, 4),)
