"""A parameter gets PostgreSQL's type, and the statement its answer: sent as text, after it was described, and in binary."""
import datetime
import itertools
import os
import random

import pytest
from psycopg import postgres as builtins
from psycopg.adapt import PyFormat, Transformer
from psycopg.pq import ExecStatus, Format

from clients_tools import connect_both
from postgres_oracle import postgres  # noqa: F401

PAIRS = int(os.environ.get("PARAMETER_PAIRS", "80"))
OSLO = datetime.timezone(datetime.timedelta(hours=1))
MOMENT = datetime.datetime(2027, 1, 5, 0, 20)
# What a driver sends for each type: as text, and as a value that it writes in binary.
VALUES = {
    "timestamptz": ("2027-01-05 00:20:00+01", MOMENT.replace(tzinfo=OSLO)),
    "timestamp": ("2027-01-05 00:20:00+01", MOMENT),
    "date": ("2027-01-05 00:20:00+01", MOMENT.date()),
    "interval": ("90 minutes", datetime.timedelta(minutes=90)),
    "time": ("00:20:00", MOMENT.time()),
}
# Items of a select list. In those of TIMES, $1 is a time.
TIMES = [
    "count(*) FILTER (WHERE at >= $1)",
    "count(*) FILTER (WHERE ts >= $1)",
    "count(*) FILTER (WHERE day >= $1)",
    "count(*) FILTER (WHERE at BETWEEN $1 AND $1 + INTERVAL '1 day')",
    "count(*) FILTER (WHERE ts NOT BETWEEN $1 AND INTERVAL '1 day' + $1)",
    "count(*) FILTER (WHERE day BETWEEN $1 AND date_trunc('month', $1))",
    "count(*) FILTER (WHERE at >= date_trunc('day', $1, 'Europe/Oslo'))",
    "count(*) FILTER (WHERE at >= date_bin('1 hour', $1, '2020-01-01'))",
    "count(*) FILTER (WHERE ts >= date_bin('1 hour', $1, TIMESTAMP '2020-01-01'))",
    "count(*) FILTER (WHERE day = date($1))",
    "count(*) FILTER (WHERE ts >= $1 AT TIME ZONE 'Asia/Tokyo')",
    "count(*) FILTER (WHERE at >= coalesce($1, at))",
    "count(*) FILTER (WHERE at > $1 AND date_bin('1 day', $2, $1) < at)",
    "count(*) FILTER (WHERE ts > $1 AND $2 >= $1)",
    "min(date_bin('1 day', at, $1))::TEXT",
    "min(date_bin('1 day', ts, $1))::TEXT",
    "min(date_bin('1 day', day, $1))::TEXT",
    "age(max(at), $1)::TEXT",
    "age($1, min(ts))::TEXT",
    "age($1, min(day))::TEXT",
    "(max(at) - $1)::TEXT",
    "($1 - max(ts))::TEXT",
    "max(day) - $1",
    "greatest(min(at), $1)::TEXT",
    "(SELECT max(slot)::TEXT FROM generate_series($1, $2, INTERVAL '1 hour') AS slot)",
    "(SELECT count(*) FROM generate_series(TIMESTAMP '2027-01-04', $1, INTERVAL '10 minutes'))",
    "(SELECT count(*) FROM generate_series(DATE '2027-01-04', $1, INTERVAL '10 minutes'))",
    "(SELECT max(t)::TEXT FROM (SELECT min(at) FROM traffic UNION SELECT $1) AS two (t))",
    "(SELECT max(t)::TEXT FROM (SELECT $1 UNION ALL SELECT min(ts) FROM traffic) AS two (t))",
    "(SELECT max(t)::TEXT FROM (VALUES ($1), (TIMESTAMPTZ '2027-01-01')) AS two (t))",
]
OTHERS = [
    "count(*) FILTER (WHERE at > TIMESTAMPTZ '2027-01-07' - ($1 + INTERVAL '1 day'))",
    "count(*) FILTER (WHERE length($1) > 0 AND bytes > $1::INT)",
    "count(*) FILTER (WHERE $1 BETWEEN day AND at)",
    "count(*) FILTER (WHERE at + $1 < TIMESTAMPTZ '2027-01-05')",
    "count(*) FILTER (WHERE at < $1 + now())",
    "(max(ts) + $1)::TEXT",
    "(INTERVAL '1 day' - $1)::TEXT",
    "($1 + INTERVAL '1 day')::TEXT",
    "(INTERVAL '1 day' / $1)::TEXT",
    "(TIME '10:00' - $1)::TEXT",
    "count(*) FILTER (WHERE INET '10.0.0.3' <<= $1)",
    "(SELECT sum(n) FROM (VALUES (1), ($1)) AS two (n))",
    "count(*) FILTER (WHERE day >= $1 AND day < $1 + 1)",
    "count(*) FILTER (WHERE day BETWEEN $1 AND $1 + 1)",
    "(SELECT count(*) FROM generate_series(TIMESTAMP '2027-01-04', TIMESTAMP '2027-01-05', $1))",
    "(SELECT count(*) FROM generate_series(1, $1))",
    "(SELECT count(*) FROM generate_series(0.5, 9, $1))",
    "(SELECT sum(n) FROM (SELECT max(bytes) FROM traffic UNION SELECT $1) AS two (n))",
]


@pytest.fixture(scope="module")
def both(cluster, postgres):  # noqa: F811
    with connect_both(cluster, postgres) as sessions:
        for session in sessions:
            session.execute("CREATE TABLE traffic (at TIMESTAMPTZ, ts TIMESTAMP, day DATE, bytes BIGINT)")
            session.execute("""INSERT INTO traffic SELECT t, t::TIMESTAMP, t::DATE, 100
                FROM generate_series(TIMESTAMPTZ '2027-01-04 00:05Z', '2027-01-07 00:05Z', INTERVAL '30 minutes') AS t""")
        yield sessions


def described(session, sql):
    session.pgconn.prepare(b"", sql.encode())
    result = session.pgconn.describe_prepared(b"")
    if result.status != ExecStatus.COMMAND_OK:
        return result.error_message
    return [builtins.types[result.param_type(place)].name for place in range(result.nparams)]


def answers(session, sql, types):
    def rows(result):
        if result.status != ExecStatus.TUPLES_OK:
            return result.error_message
        return [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]

    def binary(name):
        return Transformer().get_dumper(VALUES[name][1], PyFormat.BINARY).dump(VALUES[name][1]) if name in VALUES else None

    texts = [VALUES[name][0].encode() if name in VALUES else b"10.0.0.0/8" if name == "inet" else b"2" for name in types]
    in_utc = [text.replace(b"+01", b"+00") for text in texts]
    link, found = session.pgconn, {}
    for way, values in ("text", texts), ("text in UTC", in_utc):
        found[way] = rows(link.exec_params(sql.encode(), values))
        described(session, sql)
        found[f"described {way}"] = rows(link.exec_prepared(b"", values))
    if all(name in VALUES for name in types):
        found["binary"] = rows(link.exec_prepared(b"", [binary(name) for name in types], [Format.BINARY] * len(types)))
    return found


def differences(both, zone, statements):
    """Of those that PostgreSQL takes. Outside UTC a table's TIMESTAMP is read otherwise here, by design."""
    ours, theirs = both
    for session in both:
        session.execute(f"SET TIME ZONE '{zone}'")
    compared, found = 0, {}
    for sql in statements:
        types = described(theirs, sql)
        if isinstance(types, list) and (zone == "UTC" or "ts" not in sql):
            compared += 1
            mine, expected = ((described(session, sql), answers(session, sql, types)) for session in both)
            if mine != expected:
                found[sql] = mine, expected
    assert compared >= len(statements) // 5
    return found


@pytest.mark.parametrize("zone", ["UTC", "Europe/Oslo"])
def test_each_use_alone(both, zone):
    assert differences(both, zone, [f"SELECT {use}, count(*) FROM traffic" for use in TIMES + OTHERS]) == {}


@pytest.mark.parametrize("zone", ["UTC", "Europe/Oslo"])
def test_two_uses_of_one_parameter(both, zone):
    filters = [use.removeprefix("count(*) FILTER (WHERE ")[:-1] for use in TIMES if "FILTER" in use]
    statements = [f"SELECT {a}, {b}, count(*) FROM traffic" for a, b in itertools.product(TIMES, TIMES)]
    statements += [f"SELECT {a}, count(*) FROM traffic WHERE {b} OR bytes = 100" for a, b in itertools.product(TIMES, filters)]
    assert differences(both, zone, random.Random(1).sample(statements, min(PAIRS, len(statements)))) == {}


@pytest.mark.parametrize(("zone", "sent"), [
    ("Asia/Tokyo", "2026-10-25 +09"),
    ("America/New_York", "2026-10-25 02:30:00+00"),
    ("America/New_York", "2026-10-25T00:00:00.000Z"),
    ("America/New_York", "2026-10-25 23:30:00"),
    ("UTC", "2026-10-25T23:30:00-04:00"),
])
def test_the_day_of_a_parameter_and_of_a_string(both, zone, sent):
    """Bug 3360. A parameter is an instant, and a string has the day that is written. The first is how JDBC sends a date."""
    for session in both:
        session.execute(f"SET TIME ZONE '{zone}'")
    written = f"SELECT date('{sent}')::TEXT, date(said)::TEXT FROM (VALUES ('{sent}'::VARCHAR)) AS v (said)"
    ours, theirs = (
        (session.pgconn.exec_params(b"SELECT date($1)::TEXT", [sent.encode()]).get_value(0, 0), session.execute(written).fetchall())
        for session in both
    )
    assert ours == theirs


def test_a_padded_parameter_of_type_char_is_refused(both):
    """Bug 3361. PostgreSQL would find the row for both."""
    sql, char = b"SELECT count(*) FROM (VALUES ('NO'::VARCHAR)) AS v (s) WHERE s = $1", [builtins.types["bpchar"].oid]
    assert both[0].pgconn.exec_params(sql, [b"NO"], char).get_value(0, 0) == b"1"
    assert b"ends in a space" in both[0].pgconn.exec_params(sql, [b"NO "], char).error_message


def test_the_manuals_way_to_fill_gaps(both):
    sql = """SELECT to_char(slot, 'HH24:MI'), coalesce(total, 0) FROM generate_series($1, $2, INTERVAL '1 hour') AS slot LEFT JOIN
        (SELECT ts AS slot, sum(bytes) AS total FROM traffic WHERE ts BETWEEN $1 AND $2 GROUP BY 1) AS counted USING (slot) ORDER BY 1"""
    assert differences(both, "UTC", [sql]) == {}


@pytest.mark.parametrize("bound", ["date_trunc('hour', $1)", "time_bucket('1 hour', $1)", "to_char($1, 'YYYY-MM-DD HH24:00')::TIMESTAMPTZ"])
def test_where_postgresql_has_no_rule_it_is_an_instant_however_it_is_sent(both, bound):
    """JDBC has a statement described at its fifth run."""
    ours, sql = both[0], f"SELECT count(*) FROM traffic WHERE at >= {bound}"
    ours.execute("SET TIME ZONE 'Europe/Oslo'")
    assert described(ours, sql) == ["timestamptz"]
    assert answers(ours, sql, ["timestamptz"]) == answers(ours, sql.replace("$1", "$1::TIMESTAMPTZ"), ["timestamptz"])
