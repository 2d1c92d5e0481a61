"""Random expressions: plain ones, subqueries, aggregates and window functions. None can fail, and each has one right value."""
from dataclasses import dataclass, field

from .tables import VALUES

KINDS = "iiiinfssbd"
NUMBERS = "inf"
TYPES = {"i": "INT", "n": "DECIMAL(6, 2)", "f": "DOUBLE PRECISION", "s": "VARCHAR", "b": "BOOLEAN", "d": "DATE"}
COMPARISONS = ["=", "=", "=", "<>", "<", "<=", ">", ">="]


@dataclass
class Scope:
    """The columns that can be named, as pairs of SQL and kind."""
    own: list
    outer: list = field(default_factory=list)
    depth: int = 0  # how many more levels of subqueries there may be

    def inner(self, own=()):
        return Scope(list(own), self.own + self.outer, self.depth - 1)

    def flat(self):
        return Scope(self.own, self.outer, 0)


class Expressions:
    """A subclass gives `query(kinds, scope, ...)`."""

    def __init__(self, rng):
        self.rng = rng

    def chance(self, probability):
        return self.rng.random() < probability

    def pick(self, *choices):
        """Calls one of them."""
        return self.rng.choice(choices)()

    def constant(self, kind):
        if self.chance(0.1):
            return f"NULL::{TYPES[kind]}"
        value = self.rng.choice(VALUES[kind])
        return {"s": f"'{value}'::VARCHAR", "d": f"DATE '{value}'", "f": f"({value})::DOUBLE PRECISION"}.get(kind, f"({value})")

    def column(self, kind, scope):
        own, outer = ([sql for sql, its in columns if its == kind] for columns in (scope.own, scope.outer))
        columns = outer if outer and self.chance(0.2) else own or outer
        return self.rng.choice(columns) if columns else self.constant(kind)

    def some_kind(self, scope):
        return self.rng.choice([kind for _, kind in scope.own] or KINDS)

    def comparable(self, kind):
        return self.rng.choice(NUMBERS) if kind in NUMBERS and self.chance(0.2) else kind

    def value(self, kind, scope):
        if self.chance(0.65):
            return self.column(kind, scope)
        if scope.depth > 0 and self.chance(0.35):
            return f"({self.query(kind, scope.inner(), one_row=True)})"
        if kind == "b":
            return f"({self.test(scope)})"
        operand = lambda: self.column(kind, scope)
        arithmetic = lambda: f"({operand()} {self.rng.choice('+-*')} {self.constant('i')})"
        # A quotient of decimals is rounded as a decimal is, though it is a double here. A day is divided as one too.
        rounded = lambda: self.pick(lambda: f"({operand()} / 2.0)::INT", lambda: f"(extract(day FROM {self.column('d', scope)}) / 2)::INT")
        return self.pick(lambda: self.constant(kind), lambda: f"coalesce({operand()}, {self.constant(kind)})",
                         lambda: f"CASE WHEN {self.test(scope.flat())} THEN {operand()} ELSE CASE WHEN {self.test(scope.flat())} THEN {operand()} END END",
                         *[rounded] * (kind == "i"),
                         lambda: f"CASE WHEN {self.test(scope)} THEN {operand()} ELSE {operand()} END",
                         *[arithmetic] * (kind in NUMBERS))

    def test(self, scope):
        if self.chance(0.25):
            return self.pick(lambda: f"({self.test(scope)} {self.rng.choice(['AND', 'OR', 'OR'])} {self.test(scope)})",
                             lambda: f"NOT ({self.test(scope)})",
                             lambda: f"({self.test(scope)}) IS {self.rng.choice(['NOT TRUE', 'NOT FALSE', 'NULL'])}")
        kind, negation = self.some_kind(scope), self.rng.choice(["", "NOT "])
        left = self.constant(kind) if self.chance(0.1) else self.value(kind, scope)
        if scope.depth > 0 and self.chance(0.6):
            values = self.query(self.comparable(kind), scope.inner())
            quantified = f"{self.rng.choice(COMPARISONS)} {self.rng.choice(['ANY', 'ALL'])}"
            return self.rng.choice([f"{left} {negation}IN ({values})", f"{left} {quantified} ({values})", f"{negation}EXISTS ({values})"])
        if self.chance(0.15):
            return f"{left} IS {negation}NULL"
        if self.chance(0.1):
            return f"{left} {negation}BETWEEN {self.value(self.comparable(kind), scope)} AND {self.value(self.comparable(kind), scope)}"
        return self.comparison(left, self.value(self.comparable(kind), scope))

    def comparison(self, left, right):
        return f"{left} {self.rng.choice([*COMPARISONS, 'IS DISTINCT FROM', 'IS NOT DISTINCT FROM'])} {right}"

    def link(self, left, right, equal=False):
        """A comparison of a column from each list."""
        pairs = [(ours, theirs) for ours, a in left for theirs, b in right if a == b or {a, b} <= set(NUMBERS)]
        if not pairs:
            return "true"
        ours, theirs = self.rng.choice(pairs)
        return f"{ours} = {theirs}" if equal or self.chance(0.5) else self.comparison(ours, theirs)

    def aggregate(self, kind, scope, in_window=False):
        """Kind `x` is a double that has been rounded, and so may only be shown."""
        own = Scope(scope.own)  # an aggregate of outer columns alone would belong to the outer query
        of = lambda kind: self.value(kind, own)
        order = lambda: f" ORDER BY {of(self.some_kind(own))}{self.direction()}" if not in_window and self.chance(0.2) else ""
        number, distinct = lambda: of(self.rng.choice(NUMBERS)), "" if in_window else self.rng.choice(["", "DISTINCT "])
        calls = [lambda: f"{self.rng.choice(['min', 'max'])}({of(kind)})"] if kind not in "bx" else []
        calls += {
            "i": [lambda: "count(*)", lambda: f"count({distinct}{of(self.some_kind(own))})", lambda: f"sum({of('i')}{order()})",
                  lambda: f"count({of(self.some_kind(own))}{order()})"],
            "n": [lambda: f"sum({of('n')})"],
            "f": [lambda: f"sum({of('f')})"],
            "b": [lambda: f"{self.rng.choice(['bool_and', 'bool_or'])}({of('b')})"],
            "x": [lambda: f"{self.rng.choice(['avg', 'var_pop', 'var_samp', 'stddev_pop', 'stddev_samp'])}({number()})"],
        }.get(kind, [])
        return self.pick(*calls) + (f" FILTER (WHERE {self.test(own)})" if self.chance(0.2) else "")

    def aggregate_of_results(self, kind, scope):
        """Also those that are offered only above an aggregate."""
        own = Scope(scope.own)
        if self.chance(0.6):
            return self.aggregate(kind, scope)
        value, number = self.value(kind if kind != "x" else "i", own), lambda: self.value(self.rng.choice(NUMBERS), own)
        fraction = self.rng.choice(["0", "0.25", "0.5", "0.75", "1"])
        if kind == "x":
            pair = self.rng.choice(["corr", "covar_pop", "covar_samp", "regr_slope", "regr_intercept", "regr_r2"])
            return self.pick(lambda: f"{pair}({number()}, {number()})",
                             lambda: f"percentile_cont({self.rng.random():.3f}) WITHIN GROUP (ORDER BY {number()}{self.direction()})")
        calls = [f"percentile_disc({fraction}) WITHIN GROUP (ORDER BY {value})"]
        calls += {"s": [f"string_agg({value}, ',' ORDER BY {value}{self.direction()})", f"string_agg(DISTINCT {value}, ',')"],
                  "i": [f"{self.rng.choice(['bit_and', 'bit_or'])}({value}::BIGINT)"]}.get(kind, [])
        return self.rng.choice(calls)

    def direction(self):
        return self.rng.choice(["", "", " ASC", " DESC", " DESC"]) + self.rng.choice(["", "", " NULLS FIRST", " NULLS LAST"])

    def partition(self, scope):
        keys = [self.value(self.some_kind(scope), scope.flat()) for _ in range(self.rng.choice([0, 1, 1, 2]))]
        return f"PARTITION BY {', '.join(keys)} " if keys else ""

    def frame(self, unit, distance, spell=str):
        before = [f"{spell(each)} PRECEDING" for each in sorted([distance(), distance()], reverse=True)]
        after = [f"{spell(each)} FOLLOWING" for each in sorted([distance(), distance()])]
        edges = ["UNBOUNDED PRECEDING", *before, "CURRENT ROW", "CURRENT ROW", *after, "UNBOUNDED FOLLOWING"]
        start, end = sorted(self.rng.sample(range(len(edges)), 2))
        return f" {unit} BETWEEN {edges[start]} AND {edges[end]}"

    def window_of_peers(self, kind, scope):
        """Gives rows that tie the same value, so any order will do."""
        by = self.some_kind(scope)
        window = f"{self.partition(scope)}ORDER BY {self.column(by, scope)}{self.direction()}"
        if kind in "ix" and self.chance(0.35):
            return f"{self.rng.choice(['rank', 'dense_rank', '-rank'] if kind == 'i' else ['percent_rank', 'cume_dist'])}() OVER ({window})"
        steps = lambda: self.rng.randrange(3)
        distance = {"i": lambda: self.rng.choice([steps(), steps(), 2 ** 15 - 1, 2 ** 31 - 1]),
                    "n": lambda: self.rng.choice(["0.25", "1"]), "f": lambda: self.rng.choice(["0.75", "1"]),
                    "d": lambda: self.rng.choice([0, 1, 12, 24, 36, 48, 60])}.get(by)
        spell = "INTERVAL '{} hours'".format if by == "d" else str
        window = self.pick(lambda: self.partition(scope), lambda: window, lambda: window + self.frame("GROUPS", steps),
                           lambda: window + (self.frame("RANGE", distance, spell) if distance else ""))
        return f"{self.aggregate(kind, scope, in_window=True)} OVER ({window})"

    def window_of_rows(self, kind, scope):
        """Depends on each row's place, so it orders by all columns. Two of these might tell equal rows apart differently."""
        order = ", ".join(sql + self.direction() for sql, _ in self.rng.sample(scope.own, len(scope.own)))
        window, steps = f"{self.partition(scope)}ORDER BY {order}", lambda: self.rng.randrange(3)
        framed = window + (self.frame("ROWS", steps) if self.chance(0.7) else "")
        if kind == "x" or self.chance(0.3):
            return f"{self.aggregate(kind, scope, in_window=True)} OVER ({framed})"
        value = self.value(kind, scope.flat())
        shift = self.rng.choice(["", f", {steps()}", ", -1", f", {steps()}, {self.constant(kind)}", f", 1, {self.column(kind, scope)}"])
        calls = [f"{self.rng.choice(['lag', 'lead'])}({value}{shift}) OVER ({window})", f"nth_value({value}, {steps() + 1}) OVER ({framed})",
                 f"{self.rng.choice(['first_value', 'last_value'])}({value}) OVER ({framed})"]
        return self.rng.choice(calls + [f"row_number() OVER ({window})", f"ntile({steps() * 2 + 1}) OVER ({window})"] * (kind == "i"))
