"""Bug 1846. A `TIMESTAMP` that holds UTC's time is read as UTC, whoever reads it."""
import pytest

from analyst import log_in


@pytest.fixture(scope="module", autouse=True)
def views(cluster):
    cluster.ask("CREATE TABLE raw (seconds BIGINT, n INT, spare INT)")
    cluster.ask("INSERT INTO raw SELECT extract(epoch FROM now())::BIGINT")
    cluster.ask("CREATE VIEW events AS SELECT to_timestamp(seconds)::TIMESTAMP AS ts FROM raw")
    cluster.ask("CREATE VIEW hours AS SELECT date_trunc('hour', ts) AS ts FROM events GROUP BY 1")
    cluster.ask("CREATE VIEW clock AS SELECT localtimestamp AS ts")
    cluster.ask("CREATE VIEW constant AS SELECT TIMESTAMP '2027-01-05' AS ts")
    cluster.ask("CREATE LOOKUP TABLE stored AS SELECT ts FROM clock")


@pytest.mark.parametrize("zone", ["UTC", "Asia/Tokyo", "America/Los_Angeles"])
def test_an_instant_that_a_view_has_cast_in_utc_keeps_its_meaning(cluster, monkeypatch, zone):
    monkeypatch.setenv("PGTZ", zone)
    with log_in(cluster) as session:
        for source in "events", "hours", "clock", "(SELECT lag(TIMESTAMP '2000-01-01', 1, ts) OVER () AS ts FROM stored) AS lagged":
            recent = f"SELECT count(*) FROM {source} WHERE ts BETWEEN now() - INTERVAL '2 hours' AND now() + INTERVAL '2 hours'"
            assert session.execute(recent).fetchone() == (1,), source
        assert session.execute("SELECT ts = TIMESTAMPTZ '2027-01-05' FROM constant").fetchone() == (True,)
