"""Random queries over aggregated results. Each has one right answer, whatever order its rows come in."""
import itertools
from collections import Counter

from .expressions import KINDS, Expressions, Scope
from .tables import COLUMNS


def names_for(kinds):
    """i1, s1, i2, ...: few names, so that many relations share them."""
    seen = Counter()
    return [f"{kind}{seen.update(kind) or seen[kind]}" for kind in kinds]


class Relation:
    """Part of a FROM clause. `bare` lists the names that need no table, once for each column that has them."""

    def __init__(self, sql, qualified, bare):
        self.sql, self.qualified, self.bare = sql, qualified, bare

    def unambiguous(self):
        return [name for name in self.bare if self.bare.count(name) == 1]

    def columns(self):
        return self.qualified + [(name, name[0]) for name in self.unambiguous()]


class Queries(Expressions):
    def __init__(self, rng, tables):
        super().__init__(rng)
        self.tables, self.ctes, self.aliases = tables, [], itertools.count()

    def next(self):
        """A query, and whether it orders its rows."""
        self.ctes, self.aliases, definitions = [], itertools.count(), []
        for name in ["w1", "w2"][:self.rng.choice([0, 0, 1, 2])]:
            kinds = self.kinds()
            definitions.append(f"{name} ({', '.join(names_for(kinds))}) AS ({self.query(kinds, Scope([], depth=self.rng.randrange(2)))})")
            self.ctes.append((name, kinds))
        scope, kinds = Scope([], depth=self.rng.choice([1, 1, 2, 2, 3])), self.kinds()
        ordered = self.chance(0.3)
        if self.chance(0.1):
            sql, ordered = f"SELECT * FROM {self.relations(scope).sql}", False
        elif ordered:
            sql = self.unordered(kinds, scope) + self.order(kinds) + self.limit()
        else:
            sql = self.select(kinds + "x", scope) if self.chance(0.3) else self.query(kinds, scope)
        return (f"WITH {', '.join(definitions)} " if definitions else "") + sql, ordered

    def kinds(self):
        return "".join(self.rng.choices(KINDS, k=self.rng.randint(1, 3)))

    def query(self, kinds, scope, one_row=False):
        if one_row and self.chance(0.6):
            return self.grouped(kinds, scope, by_keys=False)
        if self.chance(0.08):
            return self.first_of_sorted(kinds, scope, 1 if one_row else 3)
        if self.chance(0.1):
            return self.first_by_other_keys(kinds, scope, 1 if one_row else 3)
        sql = self.unordered(kinds, scope)
        if one_row:
            return f"{sql}{self.order(kinds)} LIMIT 1{self.rng.choice(['', '', ' OFFSET 1'])}"
        return sql + self.order(kinds) + self.limit() if self.chance(0.15) else sql

    def order(self, kinds):
        """By all columns, so that a limit has no choice."""
        keys = [self.rng.choice([name, place + 1]) for place, name in enumerate(names_for(kinds))]
        return " ORDER BY " + ", ".join(f"{key}{self.direction()}" for key in self.rng.sample(keys, len(keys)))

    def limit(self):
        count = self.rng.choice([0, 1, 2, 3, 5, 8])
        return self.rng.choice(["", f" LIMIT {count}", f" LIMIT {count}", f" LIMIT {count} OFFSET 1", " OFFSET 2", f" FETCH FIRST {count} ROWS ONLY"])

    def unordered(self, kinds, scope):
        if scope.depth >= 0 and self.chance(0.15):
            side = lambda: f"({self.query(kinds, Scope([], scope.outer, scope.depth - 1))})"
            return f"{side()} {self.rng.choice(['UNION', 'EXCEPT', 'INTERSECT'])}{self.rng.choice(['', ' ALL'])} {side()}"
        return self.select(kinds, scope)

    def select(self, kinds, scope):
        if scope.depth < 0 and not scope.outer:
            return self.of_table(kinds)
        return self.pick(*[lambda: self.plain(kinds, scope)] * 2 * ("x" not in kinds), lambda: self.windowed(kinds, scope),
                         lambda: self.grouped(kinds, scope, by_keys=self.chance(0.7)))

    def listed(self, kinds, items):
        return ", ".join(f"{item} AS {name}" for item, name in zip(items, names_for(kinds)))

    def of_table(self, kinds):
        """The aggregate that the peers compute."""
        rows = Scope([(name, name[0]) for name in COLUMNS])
        keys = [self.column(kind, rows) if self.chance(0.75) else None for kind in kinds]
        items = [key or self.aggregate(kind, rows) for key, kind in zip(keys, kinds)]
        # A key that is not shown makes rows repeat.
        keys = [key for key in keys if key] + self.rng.sample(list(COLUMNS), self.rng.choice([0, 1, 1]))
        where = f" WHERE {self.test(rows)}" if self.chance(0.15) else ""
        return f"SELECT {self.listed(kinds, items)} FROM {self.rng.choice(self.tables)}{where}" + (f" GROUP BY {', '.join(keys)}" if keys else "")

    def source(self, scope):
        """FROM and WHERE, and the scope of what follows them."""
        relation = self.relations(scope)
        # A bare name of an enclosing query's might mean one of these.
        rows = Scope(relation.columns(), [column for column in scope.outer if "." in column[0]], scope.depth)
        tests = [self.link(rows.own, rows.outer)] if rows.outer and self.chance(0.7) else []
        tests += [self.test(rows)] if self.chance(0.4) else []
        tests += [self.link(rows.own, rows.own, equal=True)] if self.chance(0.1) else []
        self.rng.shuffle(tests)
        return f" FROM {relation.sql}" + (f" WHERE {' AND '.join(tests)}" if tests else ""), rows

    def plain(self, kinds, scope):
        source, rows = self.source(scope)
        items = self.listed(kinds, [self.value(kind, rows) for kind in kinds])
        if self.chance(0.12):
            key = self.rng.choice(rows.own)[0] if self.chance(0.5) else self.rng.choice(names_for(kinds))
            order = self.order(kinds).replace(" ORDER BY ", f" ORDER BY {key}{self.direction()}, ")
            return f"SELECT * FROM (SELECT DISTINCT ON ({key}) {items}{source}{order}) AS firsts"
        return f"SELECT {'DISTINCT ' * self.chance(0.15)}{items}{source}"

    def first_by_other_keys(self, kinds, scope, count):
        """Orders by what it does not show."""
        source, rows = self.source(scope)
        keys = [sql + self.direction() for sql, _ in self.rng.sample(rows.own, len(rows.own)) if "." in sql]
        return f"SELECT {self.listed(kinds, [self.value(kind, rows) for kind in kinds])}{source} ORDER BY {', '.join(keys)} LIMIT {count}"

    def first_of_sorted(self, kinds, scope, count):
        """Counts on the order of a subquery, which a filter and a limit keep."""
        alias, names = f"t{next(self.aliases)}", names_for(kinds)
        rows = Scope([(f"{alias}.{name}", name[0]) for name in names], [column for column in scope.outer if "." in column[0]])
        ordered = self.unordered(kinds, scope) + self.order(kinds)
        return f"SELECT * FROM ({ordered}) AS {alias} WHERE {self.link(rows.own, rows.outer)} LIMIT {count}"

    def windowed(self, kinds, scope):
        source, rows = self.source(scope)
        items = [self.window_of_peers(kind, rows) if kind == "x" or self.chance(0.4) else self.value(kind, rows) for kind in kinds]
        if self.chance(0.6):
            items[-1] = self.window_of_rows(kinds[-1], rows)
        return f"SELECT {self.listed(kinds, items)}{source}"

    def grouped(self, kinds, scope, by_keys):
        source, rows = self.source(scope)
        named = [column for column in rows.own if "." in column[0]]
        keys = self.rng.sample(named, min(len(named), self.rng.randint(1, 2))) if by_keys else []
        groups, listed = Scope(keys, rows.outer, scope.depth), ", ".join(sql for sql, _ in keys)
        call = lambda kind: self.aggregate_of_results(kind, rows)
        items = [self.value(kind, groups) if kind != "x" and keys and self.chance(0.5) else call(kind) for kind in kinds]
        if keys and kinds[-1] == "i" and self.chance(0.3):
            items[-1] = self.rng.choice([f"grouping({listed})", f"rank() OVER (ORDER BY {call('i')})", f"sum({call('i')}) OVER ()"])
        forms = [listed] * 5 + [f"ROLLUP ({listed})", f"CUBE ({listed})", f"GROUPING SETS (({listed}), (), {listed})"]
        group_by = f" GROUP BY {self.rng.choice(forms)}" if keys else ""
        having = f" HAVING {self.test(Scope([(call('i'), 'i')]) if self.chance(0.6) else groups)}" if self.chance(0.25) else ""
        return f"SELECT {self.listed(kinds, items)}{source}{group_by}{having}"

    def relations(self, scope):
        left = self.relation(scope)
        for _ in range(self.rng.choice([0, 0, 0, 1, 1, 2] if scope.depth > 0 else [0, 0, 0, 1])):
            left = self.join(left, scope)
        return left

    def relation(self, scope, lateral=()):
        alias, kinds = f"t{next(self.aliases)}", self.kinds() + self.rng.choice(["", "i", "s"])
        if lateral:
            outer = [column for column in scope.outer if "." in column[0]]
            sql = f"LATERAL ({self.query(kinds, Scope([], [*lateral, *outer], scope.depth - 1))})"
        elif self.ctes and self.chance(0.4):
            sql, kinds = self.rng.choice(self.ctes)
        elif scope.depth > 0 and self.chance(0.3):
            sql = f"({self.query(kinds, Scope([], scope.outer, scope.depth - 1))})"
        elif self.chance(0.1):
            rows = [", ".join(self.column(kind, Scope([], scope.outer)) for kind in kinds) for _ in range(self.rng.randint(1, 3))]
            sql = f"(VALUES ({'), ('.join(rows)}))"
        else:
            sql = f"({self.of_table(kinds)})"
        names = names_for(kinds)
        return Relation(f"{sql} AS {alias} ({', '.join(names)})", [(f"{alias}.{name}", name[0]) for name in names], names)

    def join(self, left, scope):
        kind = self.rng.choice(["INNER", "CROSS", "LEFT", "LEFT", "RIGHT", "FULL", "FULL"])
        is_lateral = kind not in ("RIGHT", "FULL") and self.chance(0.3)
        right = self.relation(scope, left.qualified if is_lateral else ())
        qualified, bare = left.qualified + right.qualified, left.bare + right.bare
        keys = [name for name in left.unambiguous() if name in right.bare]
        if kind == "CROSS":
            return Relation(f"{left.sql} CROSS JOIN {right.sql}", qualified, bare)
        if keys and self.chance(0.5):
            is_natural = set(keys) == set(left.bare) & set(right.bare) and self.chance(0.3)
            keys = keys if is_natural else self.rng.sample(keys, self.rng.randint(1, min(2, len(keys))))
            sql = f"NATURAL {kind} JOIN {right.sql}" if is_natural else f"{kind} JOIN {right.sql} USING ({', '.join(keys)})"
            return Relation(f"{left.sql} {sql}", qualified, keys + [name for name in bare if name not in keys])
        # PostgreSQL needs an equality for a full join, and we need a subquery in an outer join to read one side.
        tests = [self.link(left.qualified, right.qualified, equal=kind == "FULL")]
        outer = [column for column in scope.outer if "." in column[0]]
        sides = [Scope(qualified, outer, scope.depth * (kind == "INNER")), Scope(self.rng.choice([left, right]).qualified, [], scope.depth)]
        tests += [self.test(self.rng.choice(sides))] if self.chance(0.3) else []
        return Relation(f"{left.sql} {kind} JOIN {right.sql} ON {' AND '.join(tests)}", qualified, bare)
