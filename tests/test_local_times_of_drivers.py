"""JDBC and node-postgres write the client's offset after every local time, and count on a TIMESTAMP ignoring it.

These are the parameters that they send from a machine in Oslo for 09:15 on the 4th of January.
"""
import psycopg
import pytest
from psycopg.pq import ExecStatus

from postgres_oracle import postgres  # noqa: F401

TIMESTAMP, TIMESTAMPTZ, UNSPECIFIED = 1114, 1184, 0
DDL = "CREATE TABLE IF NOT EXISTS local_times (ts TIMESTAMP, d DATE, n INT)"
ROWS = [(f"2027-01-04 {hour:02}:15:00", f"2027-01-{hour + 1:02}", hour) for hour in range(24)]


@pytest.fixture(scope="module")
def both(cluster, postgres):
    cluster.ask(DDL)
    cluster.append("local_times", "ts,d,n\n" + "".join("%s,%s,%d\n" % row for row in ROWS))
    host, port = cluster.peers[0]["postgres"].split(":")
    with psycopg.connect(host=host, port=port, user="admin", password=cluster.token, dbname="shardcount") as ours, postgres.connect() as oracle:
        oracle.execute(DDL)
        oracle.cursor().executemany("INSERT INTO local_times VALUES (%s, %s, %s)", ROWS)
        yield ours, oracle


LOCAL = "2027-01-04 09:15:00+01"
CASES = {
    "a LocalDateTime of JDBC": ("ts = $1", TIMESTAMP, LOCAL),
    "a Timestamp of JDBC": ("ts = $1", UNSPECIFIED, LOCAL),
    "a Date of JDBC": ("d = $1", UNSPECIFIED, "2027-01-04 +01"),
    "a Date of JDBC beside a time": ("ts >= $1", UNSPECIFIED, "2027-01-04 -05"),
    "a Date of node-postgres": ("ts = $1", UNSPECIFIED, "2027-01-04T09:15:00.000+01:00"),
    "an array of those": ("ts = ANY($1)", UNSPECIFIED, '{"2027-01-04T09:15:00.000+01:00"}'),
    "a zone's name": ("ts = $1", TIMESTAMP, "2027-01-04 09:15:00 Europe/Oslo"),
    "an instant": ("ts = $1", TIMESTAMPTZ, LOCAL),
    **{test: (test, UNSPECIFIED, LOCAL) for test in [
        "$1 <= ts", "ts BETWEEN $1 AND '2028-01-01'", "ts IN ($1, '2028-01-01')", "ts = $1::timestamp", "ts = $1::timestamptz",
        "ts + INTERVAL '1 hour' >= $1", "date_trunc('hour', ts) >= $1", "ts >= $1::timestamp - INTERVAL '1 hour'",
        "ts AT TIME ZONE 'UTC' >= $1", "ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Oslo' >= $1", "ts - $1 >= INTERVAL '0'",
        "greatest(ts, $1) = ts", "CASE WHEN ts >= $1 THEN true END", "ts >= (SELECT min(ts) FROM local_times WHERE ts >= $1)",
        "true GROUP BY n HAVING max(ts) >= $1 ORDER BY 1 LIMIT 1", "ts >= $1 AT TIME ZONE 'UTC'",
        "ts >= coalesce($1, now())", "coalesce(ts, now()) >= $1", "greatest(ts, now() - INTERVAL '90 years') >= $1", "now() - (now() - ts) >= $1",
        "$1 BETWEEN ts AND ts + INTERVAL '30 minutes'", "$1 IN (ts)", "$1 - ts <= INTERVAL '0'", "ts >= nullif($1, TIMESTAMP '2020-01-01')",
        "ts >= nullif($1, '')::timestamp", "ts >= nullif($1, '')::timestamptz", "ts >= coalesce(nullif($1, ''), '2020-01-01')::timestamp",
        "ts >= (CASE WHEN $1 <> '' THEN $1 END)::timestamp", "ts >= trim($1)::timestamp",
    ]},
}


NINE = "SELECT max(ts) FROM local_times WHERE n = 9"


def agree(both, sql, oid=UNSPECIFIED, value=LOCAL):
    def answer(connection):
        result = connection.pgconn.exec_params(sql.encode(), [value.encode()], [oid])
        assert result.status == ExecStatus.TUPLES_OK, result.error_message
        return result.get_value(0, 0)

    ours, oracle = both
    assert answer(ours) == answer(oracle) is not None


@pytest.mark.parametrize("case", CASES)
def test_a_local_time_means_what_it_does_to_postgres(both, case):
    test, oid, value = CASES[case]
    agree(both, f"SELECT min(n) FROM local_times WHERE {test}", oid, value)


@pytest.mark.parametrize("sql", [
    f"SELECT $1 IN ({NINE})", f"SELECT $1 = ANY ({NINE})", f"SELECT min(t) FROM ({NINE} UNION ALL SELECT $1) AS x (t)",
    "SELECT min(t) FROM (VALUES ($1), (TIMESTAMP '2028-01-01')) AS x (t)",
    "SELECT count(*) FROM generate_series($1, TIMESTAMP '2027-01-04 12:00', INTERVAL '1 hour') AS g",
    "SELECT max(date_bin('1 day', ts, $1)) FROM local_times", "SELECT max(date_bin('1 hour', $1, ts)) FROM local_times",
    "SELECT age(max(ts), $1) FROM local_times", "SELECT age($1, min(ts)) FROM local_times", "SELECT min(n) FROM local_times WHERE nullif(ts, $1) IS NULL",
    # As text it stays what it is.
    "SELECT nullif($1, '')", "SELECT min(t) FROM (SELECT nullif($1, '') UNION ALL SELECT 'z') AS x (t)",
    "SELECT $1", "SELECT $1 || 'x'", "SELECT min(t) FROM (SELECT $1 UNION ALL SELECT 'z') AS x (t)", "SELECT min(t) FROM (VALUES ($1), ('z')) AS x (t)",
    "SELECT t FROM (SELECT $1 AS t, n FROM local_times) AS x GROUP BY t ORDER BY count(*)", "SELECT max($1::text) OVER () FROM generate_series(1, 2)",
])
def test_so_it_does_in_other_places(both, sql):
    agree(both, sql)
