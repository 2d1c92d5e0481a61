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
    "whole_text": ("SELECT 1", f"({LATE})::TEXT"),
    "from_a_subquery": ("SELECT 1", f"(SELECT {LATE})::DATE"),
    "control": ("RESET ALL", f"({LATE})::DATE"),
}


@pytest.mark.parametrize("case", [pytest.param(case, marks=[open_bug(1046)] if case in ("whole_text", "from_a_subquery") else []) for case in CASES])
def test_as_in_postgresql_or_refused(cluster, postgres, monkeypatch, case):  # noqa: F811
    monkeypatch.setenv("PGTZ", "Asia/Kolkata")
    first, value = CASES[case]
    ask = lambda session: session.execute(first) and session.execute(f"SELECT {value}").fetchone()
    with log_in(cluster) as ours, postgres.connect() as theirs, contextlib.suppress(psycopg.errors.FeatureNotSupported):
        assert ask(ours) == ask(theirs)
