"""Bug 1046: under a zone that was given at login, the answer is PostgreSQL's, or refused."""
import contextlib

import psycopg
import pytest

from analyst import log_in
from known_issues import open_bug
from postgres_oracle import postgres  # noqa: F401

LATE = "TIMESTAMPTZ '2027-01-04 23:40:00+00'"
CASES = {
    "after_reset": ("RESET timezone", f"({LATE})::DATE"),
    "after_local": ("SET TIME ZONE LOCAL", f"({LATE})::DATE"),
    "through_text": ("SELECT 1", f"left(({LATE})::TEXT, 10)"),
    "beside_a_date": ("SELECT 1", f"{LATE} >= DATE '2027-01-05'"),
    "epoch_of_midnight": ("SELECT 1", "extract(epoch FROM date_trunc('day', TIMESTAMPTZ '2027-01-04 10:00Z'))::BIGINT"),
    "control": ("RESET ALL", f"({LATE})::DATE"),
}


@pytest.mark.parametrize("case", CASES)
def test_as_in_postgresql_or_refused(cluster, postgres, monkeypatch, case):  # noqa: F811
    monkeypatch.setenv("PGTZ", "Asia/Kolkata")
    first, value = CASES[case]
    ask = lambda session: session.execute(first) and session.execute(f"SELECT {value}").fetchone()
    with log_in(cluster) as ours, postgres.connect() as theirs, contextlib.suppress(psycopg.errors.FeatureNotSupported):
        assert ask(ours) == ask(theirs)


SPRING, AUTUMN = "TIMESTAMPTZ '2027-03-14 03:30+00'", "TIMESTAMPTZ '2027-11-07 05:30+00'"
HONOURED = [
    f"{LATE}::TEXT", f"'at ' || {SPRING}", f"concat({AUTUMN}, '!')", "TIMESTAMPTZ '0044-03-15 12:00+00 BC'::TEXT",
    f"{LATE} >= DATE '2027-01-05', {LATE} > '2027-01-04 20:00', {LATE} > TIMESTAMP '2027-01-04 20:00', {LATE} > TIMESTAMPTZ '2027-01-05'",
    f"{LATE} IN ('2027-01-05 05:10', '2027-01-04 18:40'), {LATE} BETWEEN '2027-01-05' AND '2027-01-06'",
    f"({LATE} - DATE '2027-01-01')::TEXT, ({LATE} - '2027-01-01')::TEXT, greatest({LATE}, '2027-01-05')::TEXT",
    f"date_bin('1 day', {LATE}, '2001-01-01')::TEXT, date_trunc('hour', {LATE})::TEXT, date_trunc('hour', {AUTUMN})::TEXT",
    f"extract(epoch FROM date_trunc('day', TIMESTAMPTZ '2027-01-04 10:00Z')), extract(epoch FROM DATE '2027-01-04'), extract(epoch FROM {LATE})",
    "DATE '2027-01-04' AT TIME ZONE 'UTC', TIMESTAMPTZ '2027-01-04 08:00' AT TIME ZONE 'UTC', (TIMESTAMP '2027-01-04 09:00' AT TIME ZONE 'UTC')::TEXT",
    f"({SPRING} + INTERVAL '1 day')::TEXT, (INTERVAL '1 month 2 days 3 hours' + {SPRING})::TEXT, ({AUTUMN} - INTERVAL '9 months')::TEXT",
    f"({AUTUMN} + INTERVAL '10 minutes')::TEXT, ({SPRING} + '24 hours')::TEXT, ({SPRING} + '1 day')::TEXT, ({SPRING} + NULL::INTERVAL)::TEXT",
    f"({AUTUMN} + n * INTERVAL '1 day')::TEXT FROM generate_series(-1, 1) AS n ORDER BY n",
    f"t::DATE, extract(hour FROM t)::INT, to_char(t, 'DD HH24'), date_trunc('day', t)::DATE, t::TEXT FROM (SELECT {LATE} AS t) AS s",
    f"(SELECT {LATE})::DATE",
    f"max(t)::DATE, min(t)::TEXT FROM (VALUES ({LATE}), ({SPRING})) AS v (t)",
    f"m::DATE FROM (SELECT max(t) OVER () AS m FROM (SELECT {LATE} AS t UNION SELECT {SPRING}) AS u GROUP BY t) AS w",
    f"t::DATE, count(*) FROM (SELECT {LATE} AS t UNION ALL SELECT {SPRING}) AS u GROUP BY t::DATE ORDER BY 1",
    f"d::TEXT, d::DATE FROM generate_series({SPRING} - INTERVAL '2 days', '2027-03-17', '1 day') AS d ORDER BY 1",
    f"d::TEXT FROM generate_series({AUTUMN}, {AUTUMN} + INTERVAL '2 hours', INTERVAL '1 hour') AS d ORDER BY 1",
    f"d::DATE FROM generate_series(DATE '2027-01-02', {LATE}, INTERVAL '1 day') AS d ORDER BY 1",
    "m::DATE FROM (SELECT date_trunc('month', DATE '2027-03-04') + INTERVAL '1 month' AS m, now() AS n) AS s",
    "TIMESTAMPTZ '2027-01-05 00:00Z' = TIMESTAMPTZ '2027-01-05', t::DATE FROM (VALUES (TIMESTAMPTZ '2027-01-05'), (NULL)) AS v (t) ORDER BY 2",
    "t::DATE, count(*) FROM (SELECT TIMESTAMPTZ '2027-01-05' AS t UNION ALL SELECT date_trunc('day', DATE '2027-01-05' + n::INT)"
    " FROM generate_series(0, 1) AS n) AS u GROUP BY t ORDER BY 1",
    "max(TIMESTAMPTZ '2027-01-05')::DATE, (lag(TIMESTAMPTZ '2027-01-06', 0) OVER ())::DATE FROM generate_series(1, 2) AS n GROUP BY TIMESTAMPTZ '2027-01-07'",
]


@pytest.mark.parametrize("zone", ["Asia/Kolkata", "America/New_York", "Europe/London", "GMT-05:30"])
def test_instants_go_by_the_zone_as_in_postgresql(cluster, postgres, monkeypatch, zone):  # noqa: F811
    monkeypatch.setenv("PGTZ", zone)
    with log_in(cluster) as ours, postgres.connect() as theirs:
        for sql in HONOURED:
            assert ours.execute(f"SELECT {sql}").fetchall() == theirs.execute(f"SELECT {sql}").fetchall(), sql


@pytest.fixture(scope="module")
def logged(cluster):
    cluster.ask("CREATE TABLE logged AS SELECT now()::TIMESTAMP - INTERVAL '10 minutes' AS ts, 1 AS n")


@pytest.mark.parametrize("zone", ["Asia/Kolkata", "America/New_York", "Mars/Olympus_Mons"])
def test_a_window_up_to_now_has_the_same_rows_in_every_zone(cluster, logged, monkeypatch, zone):
    monkeypatch.setenv("PGTZ", zone)
    with log_in(cluster) as session:
        for span in ("1 hour", "7 days", "1 month"):
            assert session.execute("SELECT sum(n) FROM logged WHERE ts BETWEEN now() - %s::INTERVAL AND now()", [span]).fetchone() == (1,)


@open_bug(1046)
def test_a_column_beside_an_instant_is_a_local_time(cluster, postgres, monkeypatch):  # noqa: F811
    """It cannot pass together with the test above."""
    monkeypatch.setenv("PGTZ", "Asia/Kolkata")
    sql = f"SELECT ts > {LATE} FROM (VALUES (TIMESTAMP '2027-01-05 01:00')) AS v (ts)"
    with log_in(cluster) as ours, postgres.connect() as theirs, contextlib.suppress(psycopg.errors.FeatureNotSupported):
        assert ours.execute(sql).fetchone() == theirs.execute(sql).fetchone()
