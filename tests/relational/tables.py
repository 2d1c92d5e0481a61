"""Small tables with few distinct values and many NULLs, so that rows often match, tie, repeat and go missing."""
import csv
import io
import math
from datetime import date
from decimal import Decimal

from cluster import NDJSON, eventually
from reference import Mismatch, decode, sort_key

# A column's first letter is its kind, in a table and in every query on it. So columns of one name can be joined.
VALUES = {
    "i": [-1, 0, 1, 2, 3, 5],
    "n": ["-1.50", "0.00", "1.00", "2.00", "2.25"],
    # Sums and products of these are exact, so that both sides agree on which are equal.
    "f": [-1.5, 0.0, 0.25, 1.0, 2.0, 3.0],
    "s": ["a", "ab", "B", "b", "é"],
    "b": [True, False],
    "d": [date(2027, 1, day) for day in (1, 2, 3, 5, 9)],
}
ODD_DOUBLES = [-0.0, math.nan, math.inf, -math.inf]
COLUMNS = {"i1": "INT", "i2": "BIGINT", "i3": "SMALLINT", "n1": "DECIMAL(6, 2)", "f1": "DOUBLE PRECISION", "s1": "VARCHAR",
           "s2": "VARCHAR", "b1": "BOOLEAN", "d1": "DATE"}


def random_rows(rng):
    values = VALUES | {"f": VALUES["f"] + ODD_DOUBLES * rng.choice([0, 0, 1])}
    nulls = {name: rng.choice([0, 0.15, 0.15, 0.4]) for name in COLUMNS}
    count = rng.choice([0, 1, 4, 8, 8, 12, 12, 20, 20])
    return [[None if rng.random() < nulls[name] else rng.choice(values[name[0]]) for name in COLUMNS] for _ in range(count)]


def as_csv(rows):
    csv.writer(text := io.StringIO()).writerows(rows)
    return text.getvalue()


class Twins:
    """A cluster and a PostgreSQL that hold the same tables."""

    def __init__(self, cluster, postgres):
        self.cluster, self.postgres = cluster, postgres

    def create(self, table, columns, rows, sort="TABLE"):
        """`columns` maps names to types."""
        ddl = f"CREATE TABLE {table} ({', '.join(f'{name} {kind}' for name, kind in columns.items())})"
        self.cluster.ask(ddl.replace("TABLE", sort, 1))
        # A peer takes a row of only NULLs as NDJSON, and not as CSV.
        filled = [row for row in rows if len(row) == 1 or any(value not in (None, "") for value in row)]
        if filled:
            self.cluster.deliver(table, as_csv([columns, *filled]))
        if len(filled) < len(rows):
            self.cluster.deliver(table, "{}\n" * (len(rows) - len(filled)), NDJSON)
        self.postgres.execute(ddl)
        with self.postgres.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(as_csv([columns, *rows]))

    def drop(self, table):
        self.cluster.ask(f"DROP TABLE {table} CASCADE")
        self.postgres.execute(f"DROP TABLE {table}")

    def check(self, sql, ordered=False):
        """Raises what PostgreSQL does, or Refused, or Mismatch. Returns the number of rows."""
        cursor = self.postgres.execute(sql)
        names, want = [column.name for column in cursor.description], [list(row) for row in cursor]
        answer = eventually(lambda: self.cluster.ask(sql), "an answer")
        if [column["name"] for column in answer["columns"]] != names:
            raise Mismatch(f"named its columns {answer['columns']}, not {names}")
        got = [[decode(value, column["type"]) for value, column in zip(row, answer["columns"])] for row in answer["rows"]]
        if not ordered:
            got, want = sorted(got, key=rough_key), sorted(want, key=rough_key)
        misses = [(ours, theirs) for ours, theirs in zip(got, want) if not all(map(agrees, ours, theirs))]
        if len(got) != len(want) or misses:
            raise Mismatch(f"gave {len(got)} rows for {len(want)}; ours and theirs: {misses[:2] or (got[-2:], want[-2:])}")
        return len(got)


def rough_key(row):
    return sort_key([round(float(value), 6) if isinstance(value, (float, Decimal)) else value for value in row])


def agrees(ours, theirs):
    if ours is None or theirs is None or ours != ours or theirs != theirs:
        return (ours is None, ours != ours) == (theirs is None, theirs != theirs)
    if isinstance(ours, float):
        # PostgreSQL rounds at each step, so where values cancel it is the one that is off.
        return math.isclose(ours, theirs, rel_tol=1e-11, abs_tol=1e-11)
    return ours == theirs and isinstance(ours, bool) == isinstance(theirs, bool)
