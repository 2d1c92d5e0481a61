"""DuckDB as the oracle: it gets every row that the cluster acknowledges, and is asked the same questions."""
import io
import json
import math
import re
import threading
from datetime import date, datetime
from decimal import Decimal

import duckdb
import pyarrow as pa

from cluster import ARROW, PATIENCE, eventually

# Where DuckDB's defaults or names are not PostgreSQL's.
SETTINGS = "SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc'"
MACROS = """
CREATE MACRO date_bin(stride, t, origin) AS time_bucket(stride, t, origin);
CREATE MACRO width_bucket(x, lo, hi, n) AS
    CASE WHEN x < lo THEN 0 WHEN x >= hi THEN n + 1 ELSE (x::HUGEINT - lo) * n // (hi - lo) + 1 END;
CREATE MACRO part(x) AS CASE WHEN typeof(x) = 'BOOLEAN' THEN left(x::VARCHAR, 1) ELSE x::VARCHAR END;
CREATE MACRO concat(a, b, c) AS concat_ws('', part(a), part(b), part(c));
"""
# DuckDB sums doubles with rounding at each step, so where values cancel it is the one that is off.
RELATIVE, ABSOLUTE = 1e-9, 1e-6


class Mismatch(AssertionError):
    pass


class Reference:
    """A cluster and a DuckDB that hold the same rows at every snapshot."""

    def __init__(self, cluster):
        self.cluster, self.database, self.local = cluster, duckdb.connect(config={"threads": 1}), threading.local()
        self.database.execute(MACROS)
        self.snapshots = []

    def duck(self):
        if not hasattr(self.local, "cursor"):
            self.local.cursor = self.database.cursor().execute(SETTINGS)
        return self.local.cursor

    def create(self, table, columns, layout=()):
        """`columns` and `layout` are the parts of a CREATE TABLE. Only the cluster is told of the layout."""
        self.cluster.ask(f"CREATE TABLE {table} ({', '.join([*columns, *layout])})")
        self.mirror(table, columns)

    def mirror(self, table, columns):
        self.duck().execute(f"""
            CREATE TABLE all_{table} ({', '.join(columns)}, since BIGINT);
            CREATE VIEW {table} AS SELECT * EXCLUDE (since) FROM all_{table} WHERE since <= getvariable('snapshot')""")

    def append(self, table, rows):
        """Appends an Arrow table, or a list of tuples."""
        if not isinstance(rows, pa.Table):
            schema = self.duck().sql(f"SELECT * FROM {table} LIMIT 0").to_arrow_table().schema
            rows = pa.table([pa.array(column, field.type) for column, field in zip(zip(*rows), schema)], schema=schema)
        body = io.BytesIO()
        with pa.ipc.new_stream(body, rows.schema) as writer:
            writer.write_table(rows)
        snapshot = self.cluster.deliver(table, body.getvalue(), ARROW)["snapshot"]
        self.duck().register("arrived", rows).execute(f"INSERT INTO all_{table} SELECT *, {snapshot} FROM arrived")
        self.snapshots.append(snapshot)
        return snapshot

    def truth(self, sql, snapshot):
        exact = re.sub(r"approx_count_distinct\(", "count(DISTINCT ", sql.replace("approx_quantile", "quantile_disc"))
        return self.duck().execute(f"SET VARIABLE snapshot = {snapshot}").execute(exact).fetchall()

    def check(self, sql, ordered=False, oracle=None, **keys):
        """Asks both, and returns the cluster's answer. `oracle` is how DuckDB says it, if otherwise, and `keys` are
        further keys of the request.

        Unless `ordered`, rows are matched by sorting, so those that tell them apart must come first.
        """
        request = json.dumps({"sql": sql, "timeout_ms": PATIENCE * 500} | keys)
        answer = eventually(lambda: self.cluster.request("/v1/sql", request), "an answer")
        snapshot, columns = answer["snapshot"], answer["columns"]
        if snapshot != keys.get("snapshot", snapshot) or "snapshot" not in keys and snapshot < max(self.snapshots, default=0):
            raise Mismatch(f"{sql}\nwas answered at snapshot {snapshot}")
        got = [[decode(value, column["type"]) for value, column in zip(row, columns, strict=True)] for row in answer["rows"]]
        want = self.truth(oracle or sql, snapshot)
        if not ordered:
            got, want = sorted(got, key=sort_key), sorted(want, key=sort_key)
        if len(got) != len(want):
            raise Mismatch(f"{sql}\ngave {len(got)} rows, not {len(want)}:\n{got[:5]}\n{want[:5]}")
        misses = [(ours, theirs) for ours, theirs in zip(got, want)
                  if not all(agrees(*each) for each in zip(ours, theirs, columns, strict=True))]
        if len(misses) > allowed_misses(got, columns) or not all(only_unlucky(*miss, columns) for miss in misses):
            raise Mismatch(f"{sql}\ngave   {misses[0][0]}\nand not {list(misses[0][1])}\nin {columns}")
        return answer


def decode(value, kind):
    """A value of an answer, which must be written as the interface says."""
    if value is None:
        return None
    if kind == "DOUBLE":
        assert type(value) in (int, float) or value in ("NaN", "Infinity", "-Infinity"), value
        return float(value)
    form, parse = {
        "BOOLEAN": (bool, bool), "VARCHAR": (str, str), "DECIMAL": (str, Decimal), "DATE": (str, date.fromisoformat),
        "TIMESTAMP": (str, lambda text: datetime.fromisoformat(text[:-1] if text.endswith("Z") else "")),
    }.get(kind.split("(")[0].removesuffix("TZ"), (int, int))
    assert type(value) is form, f"{value!r} is not how a {kind} is written"
    return parse(value)


def sort_key(row):
    return [(2, 0) if value is None else (1, 0) if value != value else (0, value) for value in row]


def agrees(ours, theirs, column):
    if ours is None or theirs is None or ours != ours or theirs != theirs:
        return repr(ours) == repr(theirs)
    if bound := column.get("bound"):
        room = bound["error"] * (abs(float(theirs)) if bound["kind"] == "relative" else 1)
        return ours == theirs or abs(float(ours) - float(theirs)) <= room
    if column["type"] == "DOUBLE":
        return math.isclose(ours, theirs, rel_tol=RELATIVE, abs_tol=ABSOLUTE)
    return ours == theirs and type(ours) is type(theirs)


def confidence(column):
    return column.get("bound", {}).get("confidence", 1)


def allowed_misses(rows, columns):
    """A bound that holds with some probability may fail now and then, but hardly more often than it says."""
    expected = len(rows) * sum(1 - confidence(column) for column in columns)
    return math.ceil(expected + 4 * math.sqrt(expected))


def only_unlucky(ours, theirs, columns):
    """Whether a row is wrong only in values that may be, and those by less than twice their bound."""
    def wider(column):
        return column if confidence(column) == 1 else column | {"bound": column["bound"] | {"error": 2 * column["bound"]["error"]}}

    return all(agrees(a, b, wider(column)) for a, b, column in zip(ours, theirs, columns))
