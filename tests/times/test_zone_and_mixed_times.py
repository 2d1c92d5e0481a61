"""Where local times and instants mix under a login's zone, the answer is PostgreSQL's, but a TIMESTAMP column holds UTC."""
import re
from datetime import datetime, timedelta

import pytest

from analyst import log_in
from postgres_oracle import postgres  # noqa: F401

LATE, AUTUMN = "TIMESTAMPTZ '2027-01-04 23:40+00'", "TIMESTAMPTZ '2027-11-07 05:30+00'"
CASES = {
    "1_least": "count(*) FROM ev WHERE ts < least(DATE '2026-01-05', now())",
    "1_greatest": "count(*) FROM ev WHERE ts >= greatest(TIMESTAMP '2026-01-05', now() - INTERVAL '30 years')",
    "1_coalesce": "count(*) FROM ev WHERE d >= coalesce(DATE '2026-01-05', now())",
    "1_in": "sum(e) FROM ev WHERE ts IN ('2026-01-05', now())",
    "2_column": "coalesce(ts, now())::DATE, count(*) FROM ev GROUP BY 1 ORDER BY 1",
    "2_date_column": "min(coalesce(d, now())::DATE) FROM ev",
    "2_latest": "to_char(coalesce(max(ts), now()), 'YYYY-MM-DD HH24:MI') FROM ev",
    "2_values": f"t::DATE FROM (VALUES (TIMESTAMPTZ '2027-01-01'), ({LATE})) AS v (t) ORDER BY 1",
    "3_epoch": "extract(epoch FROM date_trunc('day', to_timestamp(e)))::BIGINT, count(*) FROM ev GROUP BY 1 ORDER BY 1",
    "3_since_midnight": "max(to_timestamp(e) - date_trunc('day', to_timestamp(e)))::TEXT FROM ev",
    "3_zone": "date_trunc('day', ts AT TIME ZONE 'UTC') AT TIME ZONE 'America/New_York', count(*) FROM ev GROUP BY 1 ORDER BY 1",
    "4_case": f"CASE {LATE} WHEN {LATE} THEN DATE '2027-01-05' END",
    "4_series": f"count(*) FROM generate_series({AUTUMN}, {AUTUMN} + INTERVAL '45 minutes', '1 day') AS g",
    "4_series_end": f"max(g) = date_trunc('hour', {LATE}) FROM generate_series(TIMESTAMP '2027-01-04', {LATE}, '1 hour') AS g",
}


@pytest.fixture(scope="module")
def events(cluster, postgres):  # noqa: F811
    times = [datetime(2026, 1, 3) + timedelta(hours=n) for n in range(160)]
    rows = ", ".join(f"('{it}', '{it.date()}', {int((it - datetime(1970, 1, 1)).total_seconds())})" for it in times)
    with postgres.connect() as theirs:
        for sql in "CREATE TABLE ev (ts TIMESTAMP, d DATE, e BIGINT)", f"INSERT INTO ev VALUES {rows}":
            cluster.ask(sql)
            theirs.execute(sql)


def compare(cluster, postgres, sql):  # noqa: F811
    in_utc = re.sub(r"\bts\b(?! AT TIME ZONE)", "(ts AT TIME ZONE 'UTC')", sql)
    with log_in(cluster) as ours, postgres.connect() as theirs:
        assert ours.execute(f"SELECT {sql}").fetchall() == theirs.execute(f"SELECT {in_utc}").fetchall()


@pytest.mark.parametrize("zone", ["America/New_York", "UTC"], ids=["new_york", "control"])
@pytest.mark.parametrize("case", CASES)
def test_zone(cluster, postgres, events, monkeypatch, case, zone):  # noqa: F811
    monkeypatch.setenv("PGTZ", zone)
    compare(cluster, postgres, CASES[case])
