"""In the Azores the clocks go back from 01:00 to midnight."""


def test_a_day_is_one_bucket_that_starts_at_its_first_midnight(cluster):
    times = ["2026-10-24 23:30", "2026-10-25 00:30", "2026-10-25 01:30", "2026-10-26 00:30", "2026-10-26 01:30"]
    buckets = ", ".join(f"time_bucket('1 day', TIMESTAMP '{time}', 'Atlantic/Azores')" for time in times)
    assert cluster.rows(f"SELECT {buckets}") == [["2026-10-24T00:00:00Z", *["2026-10-25T00:00:00Z"] * 3, "2026-10-26T01:00:00Z"]]
