"""Random scalar expressions that mean the same to PostgreSQL and to DuckDB, and that no row can make fail."""
import math
from datetime import date, datetime
from decimal import Decimal
from typing import NamedTuple

from .tables import START

KINDS = ["int", "decimal", "double", "text", "bool", "date", "time"]
COMPARISONS = ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]


class Expr(NamedTuple):
    sql: str
    kind: str
    size: float = math.inf


def literal(value):
    if isinstance(value, str):
        return "'" + value.replace("'", "''") + "'"
    if isinstance(value, (datetime, date)):
        return f"{'TIMESTAMP' if isinstance(value, datetime) else 'DATE'} '{value}'"
    if isinstance(value, float):
        return f"'{value}'::DOUBLE"
    if isinstance(value, Decimal):
        return f"({value:f})" if value.as_tuple().exponent else f"({value}.0)"
    return f"({value})"


class Expressions:
    """Every expression names at least one of `columns`, unless none has a kind that can lead to its own."""

    def __init__(self, rng, columns):
        self.rng, self.columns = rng, columns

    def column(self, *kinds):
        fitting = [column for column in self.columns if not kinds or column.kind in kinds]
        return self.rng.choice(fitting) if fitting else None

    def any(self, depth):
        return self.of(self.column().kind, depth) if self.rng.random() < 0.8 else self.of(self.rng.choice(KINDS), depth)

    def number(self, depth):
        column = self.column("int", "decimal", "double")
        return self.of(column.kind if column else "int", depth)

    def of(self, kind, depth):
        column = self.column(kind)
        if column and (depth <= 0 or self.rng.random() < 0.45):
            return Expr(column.name, kind, column.size)
        if depth < 0:
            return self.constant(kind)
        if self.rng.random() < 0.2:
            return self.choice(kind, depth - 1)
        return getattr(self, "make_" + kind)(depth - 1)

    def constant(self, kind):
        rng = self.rng
        value = {"int": rng.randint(-9, 99), "decimal": Decimal(rng.randint(-999, 999)).scaleb(-2), "text": "north",
                 "double": rng.randint(-40, 40) / 4, "bool": rng.random() < 0.5, "date": START.date(), "time": START}[kind]
        return Expr(literal(value), kind, 100)

    def choice(self, kind, depth):
        a, b = self.of(kind, depth), self.constant(kind) if self.rng.random() < 0.5 else self.of(kind, depth)
        test = self.test(depth)
        forms = [f"CASE WHEN {test} THEN {a.sql} ELSE {b.sql} END", f"CASE WHEN {test} THEN {a.sql} END",
                 f"coalesce({a.sql}, {b.sql})", f"nullif({a.sql}, {b.sql})",
                 f"greatest({a.sql}, {b.sql})", f"least({a.sql}, {b.sql})"]
        return Expr(self.rng.choice(forms), kind, max(a.size, b.size))

    def make_int(self, depth):
        rng, kind = self.rng, self.column().kind
        if kind == "text":
            return Expr(f"length({self.of('text', depth).sql})", "int", 10_000)
        if kind in ("time", "date"):
            field = rng.choice(["year", "month", "day", "dow", "doy"] + ["hour", "minute"] * (kind == "time"))
            return Expr(f"extract({field} FROM {self.of(kind, depth).sql})::INT", "int", 3000)
        if kind == "bool":
            return Expr(f"CAST({self.test(depth)} AS INT)", "int", 1)
        if kind != "int":
            a = self.of(kind, depth)
            return Expr(f"CAST({a.sql} AS BIGINT)", "int", a.size + 1) if a.size < 1e15 else self.constant("int")
        a, b, n = self.of("int", depth), self.of("int", depth), rng.choice([2, 7, 100, -3])
        wide = f"CAST({a.sql} AS BIGINT)"
        forms = [(f"({a.sql} / {literal(n)})", a.size), (f"({a.sql} % {literal(n)})", 100),
                 (f"({wide} + {b.sql})", a.size + b.size), (f"({wide} - {b.sql})", a.size + b.size),
                 (f"({wide} * {b.sql})", a.size * b.size), (f"abs({wide})", a.size), (f"(-{wide})", a.size),
                 (f"({wide} / nullif({b.sql}, 0))", a.size),
                 (f"CASE WHEN {b.sql} <> 0 THEN {wide} % {b.sql} END", a.size),
                 (f"width_bucket({a.sql}, {rng.randint(-5, 5)}, {rng.choice([10, 1000])}, {rng.randint(1, 30)})", 31)]
        sql, size = rng.choice([form for place, form in enumerate(forms) if place < 2 or form[1] < 2 ** 62])
        return Expr(sql, "int", size)

    def make_decimal(self, depth):
        a, b = self.of("decimal", -1), self.of(self.rng.choice(["int", "decimal"]), -1)
        if max(a.size, b.size) > 1e9:
            return a
        return Expr(self.rng.choice([f"(CAST({a.sql} AS DECIMAL(20, 4)) {self.rng.choice('+-*')} {b.sql})",
                                     f"CAST({b.sql} AS DECIMAL(14, 1))", f"abs({a.sql})", f"round({a.sql}, 1)"]),
                    "decimal", (a.size + 1) * (b.size + 1))

    def make_double(self, depth):
        a, b = self.of("double", depth), self.of(self.rng.choice(["int", "double"]), depth)
        if max(a.size, b.size) > 1e4:
            return Expr(f"abs({a.sql})", "double", a.size)
        forms = [f"({a.sql} {self.rng.choice('+-*')} {b.sql})", f"floor({a.sql})", f"({a.sql} / 2.5)", f"({a.sql} + 0.1)"]
        return Expr(self.rng.choice(forms), "double", (a.size + 1) * (b.size + 1))

    def make_text(self, depth):
        rng, a = self.rng, self.of("text", depth).sql
        other = self.of(rng.choice(["text", "int", "date", "bool"]), depth).sql
        return Expr(rng.choice([f"lower({a})", f"upper({a})", f"substr({a}, {rng.randint(1, 4)}, {rng.randrange(5)})",
                                f"({a} || CAST({other} AS VARCHAR))", f"split_part({a}, '.', 2)", f"trim({a})",
                                f"replace({a}, 'o', '0')", f"concat({a}, '-', {other})"]), "text")

    def make_time(self, depth):
        rng, a = self.rng, self.of("time", depth).sql
        unit = rng.choice(["second", "minute", "hour", "hour", "day", "day", "week", "month", "quarter", "year"])
        stride = rng.choice(["5 minutes", "90 minutes", "1 hour", "6 hours", "1 day"])
        origin = rng.choice(["2001-01-01", "2030-06-01 00:30:00"])
        return Expr(rng.choice([f"date_trunc('{unit}', {a})", f"date_trunc('{unit}', {a})",
                                f"date_bin(INTERVAL '{stride}', {a}, TIMESTAMP '{origin}')",
                                f"({a} {rng.choice('+-')} INTERVAL '{rng.choice([stride, '1 month'])}')",
                                f"CAST({self.of('date', depth).sql} AS TIMESTAMP)"]), "time")

    def make_date(self, depth):
        return Expr(self.rng.choice([f"CAST({self.of('time', depth).sql} AS DATE)",
                                     f"({self.of('date', depth).sql} + {self.rng.randrange(40)})"]), "date")

    def make_bool(self, depth):
        return Expr(self.test(depth), "bool")

    def near(self, column):
        """A constant that some rows of the column may have, at times spelled in another type."""
        rng, value = self.rng, column.draw(self.rng)
        if column.kind == "int" and rng.random() < 0.15 and abs(value) < 1e15:
            return literal(value + Decimal("0.5"))
        if column.kind == "time" and rng.random() < 0.5:
            return rng.choice([literal(str(value)), literal(value.replace(minute=0, second=0, microsecond=0)),
                               literal(value.date()), f"({literal(value)} - INTERVAL '1 hour')"])
        return literal(value)

    def test(self, depth):
        rng, column, pick = self.rng, self.column(), self.rng.random()
        maybe_not = rng.choice(["", "", "NOT "])
        if depth > 0 and pick < 0.25:
            return f"({maybe_not}({self.test(depth - 1)} {rng.choice(['AND', 'OR'])} {self.test(depth - 1)}))"
        if depth >= 0 and pick < 0.45:
            a = self.any(depth)
            mixed = a.kind in ("int", "decimal") and rng.random() < 0.3
            return f"({a.sql} {rng.choice(COMPARISONS)} {self.of('int' if mixed else a.kind, depth - 1).sql})"
        if column.kind == "text" and pick < 0.7:
            pattern = rng.choice(["%o%", "s%th", "10.1.%", "%1", "_o%", "", "%", "%db8%", "W___"])
            return f"({column.name} {maybe_not}{rng.choice(['LIKE', 'ILIKE'])} '{pattern}')"
        if column.kind == "time" and pick < 0.6:
            coarse = rng.choice([f"{column.name}::DATE", f"date_trunc('{rng.choice(['hour', 'day', 'week'])}', {column.name})"])
            edge = column.draw(rng).replace(minute=rng.choice([0, 0, 30]), second=0, microsecond=0)
            return f"({coarse} {rng.choice(COMPARISONS)} {literal(rng.choice([edge, edge.date()]))})"
        listed = [literal(column.draw(rng)) for _ in range(rng.choice([1, 3, 20]))] + ["NULL"] * (rng.random() < 0.1)
        return "(" + rng.choice([
            f"{column.name} {rng.choice(COMPARISONS)} {self.near(column)}",
            f"{column.name} {rng.choice(['<', '>='])} {self.near(column)}",
            f"{self.near(column)} {rng.choice(['<', '<=', '>', '>='])} {column.name}",
            f"{column.name} {maybe_not}BETWEEN {self.near(column)} AND {self.near(column)}",
            f"{column.name} {maybe_not}IN ({', '.join(listed)})",
            f"{column.name} IS {maybe_not}NULL",
        ]) + ")"
