"""Random expressions over instants, dates and local times give what PostgreSQL gives in the same zone, across changes of the clocks.

The one difference is written out for the oracle: where a table's TIMESTAMP meets an instant, it gets `AT TIME ZONE 'UTC'`.
"""
import os
import random
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

import pytest

from analyst import log_in
from postgres_oracle import postgres  # noqa: F401

# Each with times, in UTC, at which its clocks change.
ZONES = {
    "Europe/Oslo": ["2026-03-29 01:00", "2026-10-25 01:00"],
    "America/New_York": ["2026-03-08 07:00", "2026-11-01 06:00"],
    "America/Sao_Paulo": ["2018-02-18 02:00", "2018-11-04 03:00"],
    "Australia/Lord_Howe": ["2026-04-04 15:00", "2026-10-03 15:30"],
    "Pacific/Apia": ["2011-12-30 10:00", "2012-03-31 14:00"],
    "Asia/Kathmandu": ["1985-12-31 18:30", "2026-12-31 18:15"],
    "CET": ["2026-03-29 01:00", "2026-10-25 01:00"],
    "GMT+03:30": ["2026-03-01 03:30", "2027-01-01 03:30"],
    "AAA3BBB,M4.1.0,M9.5.6/23": ["2026-04-05 05:00", "2026-09-27 01:00"],
    "UTC": ["2026-03-01 00:00", "2027-01-01 00:00"],
}
EXPRESSIONS = int(os.environ.get("ZONE_EXPRESSIONS", "150"))
SPANS = ["1 day", "-1 day", "1 month", "24 hours", "1 month 1 day 90 minutes", "7 days", "30 minutes", "-6 months"]
UNITS = ["second", "minute", "hour", "day", "week", "month", "quarter", "year"]
FIELDS = ["epoch", "second", "minute", "hour", "day", "dow", "doy", "week", "month", "year"]
COLUMNS = "id INT, at TIMESTAMPTZ, ts TIMESTAMP, d DATE, s VARCHAR, n INT, spare INT"


class Time(NamedTuple):
    ours: str
    theirs: str
    kind: str
    """One of instant, date, local, and utc, which is a TIMESTAMP that is made from a table's."""


def form(pattern, kind, *parts):
    return Time(pattern.format(*(it.ours for it in parts)), pattern.format(*(it.theirs for it in parts)), kind)


def as_instant(time):
    return time._replace(theirs=f"({time.theirs} AT TIME ZONE 'UTC')") if time.kind == "utc" else time


def meeting(pattern, *times):
    kind = max((it.kind for it in times), key=["date", "local", "utc", "instant"].index)
    return form(pattern, kind, *(map(as_instant, times) if kind == "instant" else times))


class Draw:
    def __init__(self, zone):
        self.rng = random.Random(zone)
        self.changes = [datetime.fromisoformat(it) for it in ZONES[zone]]

    def moment(self):
        days = self.rng.choice([0, 0, 0, 0, 1, -1, -7, -30, -31])
        return self.rng.choice(self.changes) + timedelta(days=days, minutes=15 * self.rng.randint(-8, 8) * self.rng.choice([1, 1, 7]))

    def leaf(self):
        moment = self.moment()
        return form(*self.rng.choice([
            ("at", "instant"), ("at", "instant"), ("ts", "utc"), ("d", "date"), ("s::TIMESTAMPTZ", "instant"),
            (f"TIMESTAMPTZ '{moment}'", "instant"), (f"TIMESTAMPTZ '{moment}+00'", "instant"), (f"TIMESTAMP '{moment}'", "local"),
            (f"DATE '{moment.date()}'", "date"), (f"to_timestamp({moment.replace(tzinfo=UTC).timestamp()} + 900 * n)", "instant"),
            (f"to_timestamp('{moment}', 'YYYY-MM-DD HH24:MI:SS')", "instant"), (f"(SELECT TIMESTAMP '{moment}')", "local"),
        ]))

    def time(self, depth):
        if depth == 0:
            return self.leaf()
        pick = self.rng.choice
        a, b = self.time(depth - 1), self.time(self.rng.randrange(depth))
        shifted = "local" if a.kind == "date" else a.kind
        instant = form("({})::TIMESTAMPTZ", "instant", as_instant(a))
        return pick([
            instant, form("({})::DATE", "date", a), form("date({})", "date", a),
            form("({})::TIMESTAMP", "utc" if a.kind == "utc" else "local", a),
            form(f"({{}} {pick('+-')} INTERVAL '{pick(SPANS)}')", shifted, a),
            form(f"(n * INTERVAL '{pick(SPANS)}' + {{}})", shifted, a),
            form(f"({{}} + '{pick(SPANS)}')", "instant", instant),
            form(f"date_trunc('{pick(UNITS)}', {{}})", "instant" if a.kind == "date" else a.kind, a),
            form(f"date_trunc('{pick(UNITS)}', {{}}, 'Asia/Tehran')", "instant", as_instant(a)),
            form("({} AT TIME ZONE 'America/Chicago')", "instant" if a.kind in ("local", "utc") else "local", a),
            form("({})::TEXT::TIMESTAMPTZ", "instant", a),
            meeting(f"{pick(['least', 'greatest', 'coalesce'])}({{}}, {{}})", a, b),
            meeting("CASE WHEN n > 0 THEN {} ELSE {} END", a, b),
            meeting(f"coalesce({{}}, '{self.moment()}')", instant),
            meeting("date_bin('5 hours', {}, {})", instant, b),
        ])

    def reading(self):
        pick = self.rng.choice
        a, b = self.time(self.rng.randrange(4)), self.time(self.rng.randrange(2))
        instant = form("({})::TIMESTAMPTZ", "instant", as_instant(a))
        return pick([
            a, a, form("concat({}, '|') || {}", "", a, b), form("({})::TIME", "", instant),
            form("to_char({}, 'YYYY-MM-DD HH24:MI')", "", a),
            form(f"extract({pick(FIELDS)} FROM {{}})::BIGINT", "", instant),
            form("date_part(CASE WHEN n > 0 THEN 'epoch' ELSE 'hour' END, {})::BIGINT", "", instant),
            meeting(f"{{}} {pick(['<', '=', '>=', 'IS DISTINCT FROM'])} {{}}", a, b),
            meeting(f"{{}} BETWEEN '{self.moment()}' AND {{}}", instant, b),
            meeting(f"{{}} IN ({{}}, '{self.moment()}')", instant, b),
            meeting("CASE {} WHEN {} THEN 1 ELSE 0 END", a, b),
            meeting("nullif({}, {}) IS NULL", b, instant),
            meeting("{} - {}", instant, b),
            meeting("age({} + INTERVAL '20 years', {})", instant, b),
        ])

    def rows(self):
        def row(number):
            moment = self.moment()
            text = self.rng.choice([f"{moment}", f"{moment}-02", f"{moment.date()}"])
            return f"({number}, '{moment}+00', '{self.moment()}', '{self.moment().date()}', '{text}', {self.rng.randint(-2, 2)})"

        return ", ".join([*map(row, range(1, 60)), "(0, NULL, NULL, NULL, NULL, NULL)"])


@pytest.mark.parametrize("zone", ZONES)
def test_as_in_postgresql(cluster, postgres, monkeypatch, zone):  # noqa: F811
    draw, number = Draw(zone), list(ZONES).index(zone)
    log, lookup, rows = f"log{number}", f"lookup{number}", draw.rows()
    monkeypatch.setenv("PGTZ", zone)
    with log_in(cluster) as ours, postgres.connect() as theirs:
        for session, kind, table in (ours, "TABLE", log), (ours, "LOOKUP TABLE", lookup), (theirs, "TABLE", log):
            session.execute(f"CREATE {kind} {table} ({COLUMNS})")
            session.execute(f"INSERT INTO {table} VALUES {rows}")
        for _ in range(EXPRESSIONS):
            value = draw.reading()
            expected = theirs.execute(f"SELECT id, ({value.theirs})::TEXT FROM {log} ORDER BY id").fetchall()
            on_the_peers = f"SELECT id, max(({value.ours})::TEXT) FROM {log} GROUP BY id ORDER BY id"
            at_the_root = f"SELECT id, ({value.ours})::TEXT FROM {lookup} ORDER BY id"
            for sql in on_the_peers, at_the_root:
                assert ours.execute(sql).fetchall() == expected, sql
