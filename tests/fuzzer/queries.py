"""Random queries over one table. In each answer the columns that tell rows apart come first."""
from typing import NamedTuple

from .expressions import Expr, Expressions
from .tables import Column

AS_NUMERIC = "<with its fraction>"
FRACTIONS = ["0", "0.01", "0.1", "0.35", "0.5", "0.7", "0.99", "1"]


class Query(NamedTuple):
    sql: str
    ordered: bool = False
    #: How DuckDB says it, if otherwise.
    oracle: str = None


class Queries:
    # Keys of a request that change how it is answered, and must never change the answer.
    PLANS = [{}, {"screen": True}, {"route": "coded"}, {"route": "two_phase"}, {"route": "rebuilt"}, {"rollups": False, "screen": True}]

    def __init__(self, rng, table):
        self.rng, self.table, self.exprs = rng, table, Expressions(rng, table.columns)
        self.rollups = []  # the keys and the aggregates of each

    def next(self):
        shapes = {self.plain: 10, self.top: 4, self.having: 2, self.distinct: 1, self.nested: 2, self.with_subquery: 2,
                  self.joined: 2, self.union: 1, self.windowed: 2, self.twice: 2, self.computed: 2,
                  self.rolled_up: 6 * len(self.rollups)}
        return self.rng.choices(list(shapes), list(shapes.values()))[0]()

    # Parts

    def depth(self):
        return self.rng.choice([0, 0, 1, 1, 2, 3])

    def source(self, *tests):
        tests = [*tests, *(self.exprs.test(self.depth() - 1) for _ in range(self.rng.choice([0, 0, 1, 1, 2, 3])))]
        return f"FROM {self.table.name}" + (" WHERE " + " AND ".join(tests) if tests else "")

    def keys(self, least=0):
        """Fewer than the table has columns, since grouping by all of them is refused."""
        count = min(max(least, self.rng.choice([0, 0, 1, 1, 1, 2, 3])), len(self.table.columns) - 1)
        return [self.exprs.any(self.depth()) for _ in range(count)]

    def filtered(self, call):
        return call + (f" FILTER (WHERE {self.exprs.test(self.depth() - 1)})" if self.rng.random() < 0.2 else "")

    def exact(self, *kinds):
        """An aggregate whose value both sides get to the last digit, so that it can be sorted and compared by."""
        rng, value, number = self.rng, self.exprs.any(self.depth()), self.exprs.number(self.depth())
        forms = [Expr("count(*)", "int", 1e5), Expr(f"count({value.sql})", "int", 1e5),
                 Expr(f"count(DISTINCT {value.sql})", "int", 1e5),
                 value._replace(sql=f"{rng.choice(['min', 'max'])}({value.sql})"),
                 value._replace(sql=f"quantile_disc({value.sql}, {rng.choice(FRACTIONS)})")]
        forms += [Expr(f"sum({number.sql})", number.kind, number.size * 1e5)] * 3 * (number.kind != "double")
        form = rng.choice([form for form in forms if not kinds or form.kind in kinds])
        return form._replace(sql=self.filtered(form.sql))

    def aggregate(self):
        rng, number, pick = self.rng, self.exprs.number(self.depth()), self.rng.random()
        if pick < 0.08:
            return self.filtered(f"approx_count_distinct({self.exprs.any(self.depth()).sql})")
        if pick < 0.16:
            return self.filtered(f"approx_quantile({number.sql}, {rng.choice(FRACTIONS)})")
        # DuckDB's own rounding would exceed the tolerance on larger values.
        if pick < 0.4 and number.size <= 1e5:
            name = rng.choice(["sum", "avg", "avg", "var_pop", "var_samp", "stddev_pop", "stddev_samp"])
            return self.filtered(f"{name}({number.sql})")
        return self.exact().sql

    def select(self, keys, aggregates, source=None):
        outputs = [f"{key.sql} AS k{i}" for i, key in enumerate(keys)] + [f"{a} AS a{i}" for i, a in enumerate(aggregates)]
        by = [self.rng.choice([str(i + 1), f"k{i}"]) for i in range(len(keys))]
        return f"SELECT {', '.join(outputs)} {source or self.source()}" + (f" GROUP BY {', '.join(by)}" if keys else "")

    def direction(self):
        return self.rng.choice(["", " DESC", " DESC", " DESC NULLS LAST", " ASC NULLS FIRST"])

    def rollup(self):
        """The SELECT of a new rollup. Some of the later queries are such that it can serve them."""
        rng, time = self.rng, self.table.time
        exprs = Expressions(rng, [column for column in self.table.columns if column is not time])
        keys = [exprs.any(rng.choice([0, 0, 1])) for _ in range(min(rng.randrange(3), len(self.table.columns) - 2))]
        aggregates = ["count(*)"]
        for number in (self.exprs.number(rng.choice([0, 0, 1])) for _ in range(3)):
            forms = ["count({})", "approx_quantile({}, 0.9)"] + ["sum({})"] * 3 * (number.kind != "double")
            forms += ["sum({})", "avg({})", "stddev_pop({})"] * (number.size <= 1e5)
            aggregates.append(self.filtered(rng.choice(forms).format(number.sql)))
        self.rollups.append((keys, aggregates))
        bucket = [Expr(f"date_trunc('{rng.choice(['hour', 'hour', 'day'])}', {time.name})", "time")] if time else []
        return self.select(bucket + keys, aggregates, f"FROM {self.table.name}")

    # Shapes

    def rolled_up(self):
        rng, time = self.rng, self.table.time
        keys, aggregates = rng.choice(self.rollups)
        tests = [f"{key.sql} {rng.choice(['<', '>=', '='])} {self.exprs.constant(key.kind).sql}" for key in keys]
        if time:
            tests += [f"{time.name} >= {self.exprs.near(time)}", f"{time.name} < {self.exprs.near(time)}"]
            keys = [*keys, Expr(f"date_trunc('{rng.choice(['hour', 'day', 'week', 'month'])}', {time.name})", "time")]
        tests, keys = ([part for part in parts if rng.random() < 0.5] for parts in (tests, keys))
        source = f"FROM {self.table.name}" + (" WHERE " + " AND ".join(tests) if tests else "")
        return Query(self.select(keys, rng.sample(aggregates, rng.randint(1, 3)), source))

    def plain(self, source=None):
        return Query(self.select(self.keys(), [self.aggregate() for _ in range(self.rng.randint(1, 4))], source))

    def top(self):
        rng, keys = self.rng, self.keys(least=1)
        order = ["a0"] * (rng.random() < 0.9) + [f"k{i}" for i in range(len(keys))]
        return Query(self.select(keys, [self.exact().sql, *(self.aggregate() for _ in range(rng.randrange(3)))])
                     + f" ORDER BY {', '.join(column + self.direction() for column in order)}"
                     + f" LIMIT {rng.choice([0, 1, 3, 10, 100])}" + rng.choice(["", "", " OFFSET 2"]), ordered=True)

    def having(self):
        test = f"{self.exact('int', 'decimal').sql} {self.rng.choice(['>', '<=', '<>'])} {self.rng.choice([0, 1, 2.5, 40])}"
        return Query(f"{self.plain().sql} HAVING {test}")

    def distinct(self):
        return Query(f"SELECT DISTINCT {', '.join(key.sql for key in self.keys(least=1))} {self.source()}")

    def nested(self):
        """An aggregate over a subquery that only projects and filters."""
        made = [self.exprs.any(self.depth()) for _ in range(len(self.table.columns))]
        inner = f"SELECT {', '.join(f'{expr.sql} AS m{i}' for i, expr in enumerate(made))} {self.source()}"
        outer = Queries(self.rng, self.table)
        samples = {column.kind: column.draw for column in self.table.columns}
        columns = [Column(f"m{i}", "", expr.kind, samples[expr.kind], expr.size)
                   for i, expr in enumerate(made) if expr.kind in samples]
        if not columns:
            return self.plain()
        outer.exprs = Expressions(self.rng, columns)
        return outer.plain(f"FROM ({inner}) AS s WHERE {outer.exprs.test(0)}")

    def with_subquery(self):
        rng, value = self.rng, self.exprs.any(self.depth()).sql
        return self.plain(self.source(rng.choice([
            f"{value} {rng.choice(['<', '=', '>='])} (SELECT quantile_disc({value}, 0.5) {self.source()})",
            f"{value} {rng.choice(['', 'NOT '])}IN (SELECT {value} {self.source()} GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 30)",
            f"{rng.choice(['', 'NOT '])}EXISTS (SELECT count(*) {self.source()} HAVING count(*) > 50)",
        ])))

    def joined(self):
        key = self.keys(least=1)[:1]
        left, right = (self.select(key, [self.exact().sql]) for _ in range(2))
        how, on = self.rng.choice([(how, "=") for how in ("INNER", "LEFT", "RIGHT", "FULL")] + [("INNER", "IS NOT DISTINCT FROM")])
        return Query(f"WITH x AS ({left}), y AS ({right}) SELECT x.k0, y.k0, x.a0, y.a0 FROM x {how} JOIN y ON x.k0 {on} y.k0")

    def union(self):
        key = self.keys(least=1)[:1]
        left, right = (self.select(key, [self.exact("int").sql]) for _ in range(2))
        return Query(f"{left} {self.rng.choice(['UNION', 'UNION ALL', 'EXCEPT', 'INTERSECT'])} {right}")

    def windowed(self):
        inner = self.select(self.keys(least=1)[:1], [self.exact("int", "decimal").sql])
        frame = self.rng.choice(["", " ROWS BETWEEN 2 PRECEDING AND CURRENT ROW", " ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING"])
        calls = [f"{name}(a0) OVER (ORDER BY k0{frame})" for name in ("sum", "min", "count")]
        calls += [f"rank() OVER (ORDER BY a0{self.direction()}) / 2", "sum(a0) OVER ()",
                  "a0::DECIMAL(30, 4) - lag(a0) OVER (ORDER BY k0)", f"quantile_disc(a0, 0.5) OVER (ORDER BY k0{frame})"]
        return Query(f"SELECT k0, {', '.join(self.rng.sample(calls, 2))} FROM ({inner}) AS s")

    def twice(self):
        """An aggregate of aggregates."""
        inner = self.select(self.keys(least=1), ["count(*)", self.exact("int", "decimal").sql])
        calls = ["count(*)", "sum(a1)", "max(k0)", "count(DISTINCT a1)", "avg(a0)", "stddev_samp(a0)",
                 f"quantile_disc(a1, {self.rng.choice(FRACTIONS)})"]
        by = self.rng.choice(["", "a0 % 3"])
        return Query(f"SELECT {by and by + ', '}{', '.join(self.rng.sample(calls, 3))} FROM ({inner}) AS s{by and ' GROUP BY 1'}")

    def divisible(self):
        """An exact aggregate. DuckDB truncates any quotient of integers, so a sum says whether it is of INTs, and if not
        it comes with a hole for the cast that makes DuckDB keep the fraction."""
        total = self.exact("int", "decimal")
        if total.kind != "int" or not total.sql.startswith("sum("):
            return total, total.sql
        value, word, test = total.sql.removeprefix("sum").partition(" FILTER ")
        ty = "INT" if total.size < 1e14 and self.rng.random() < 0.5 else "BIGINT"
        return total, f"sum({value}::{ty}){word}{test}" + AS_NUMERIC * (ty == "BIGINT")

    def computed(self):
        (a, top), (b, bottom) = self.divisible(), self.divisible()
        forms = [f"{top} / nullif({bottom}, 0)", f"({a.sql})::DOUBLE / nullif({b.sql}, 0)", f"{top} / 7",
                 f"{a.sql} > {b.sql}", f"coalesce({a.sql}, 0) % 5", f"CASE WHEN {b.sql} = 0 THEN 0 ELSE 1000 / {bottom} END"]
        forms += [f"{a.sql} * 1.5 - {b.sql}"] * (max(a.size, b.size) < 1e12)
        sql = self.select(self.keys(), self.rng.sample(forms, 2))
        return Query(sql.replace(AS_NUMERIC, ""), oracle=sql.replace(AS_NUMERIC, "::DOUBLE"))
