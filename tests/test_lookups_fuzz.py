"""Random joins of a log with look-up tables under an aggregate, compared with PostgreSQL. ROUNDS=500 makes a long run."""
import os
import random
from collections import Counter

import psycopg

from cluster import Refused
from postgres_oracle import postgres  # noqa: F401
from reference import Mismatch
from relational.tables import COLUMNS, Twins, random_rows

ROUNDS, QUERIES = int(os.environ.get("ROUNDS", 4)), 60
CONSTANTS = {"i": "1", "n": "1.00", "f": "0.25", "s": "'ab'", "b": "true", "d": "DATE '2027-01-03'"}


class Writer:
    def __init__(self, rng):
        self.rng = rng

    def column(self, aliases, kinds="infsbd"):
        return f"{self.rng.choice(aliases)}.{self.rng.choice([name for name in COLUMNS if name[0] in kinds])}"

    def value(self, aliases, kinds):
        column = self.column(aliases, kinds)
        return self.rng.choice([column] * 4 + [f"coalesce({column}, {CONSTANTS[column.split('.')[1][0]]})"])

    def test(self, ours, theirs):
        kinds = self.rng.choice(["i", "i", "in", "inf", "s", "s", "d", "b"])
        a, b, c = self.value(ours, kinds), self.value(theirs, kinds), self.value(theirs, kinds)
        order = lambda: self.rng.choice(["<", "<=", ">", ">="])
        return self.rng.choice([f"{a} = {b}", f"{b} = {a}"] * 4 + [
            f"{a} BETWEEN {b} AND {c}", f"{b} {order()} {a} AND {a} {order()} {c}", f"{a} <> {b}", f"{a} IS NOT DISTINCT FROM {b}",
            f"({a} = {b} OR {a} = {c})"])

    def lone_test(self, aliases):
        column = self.column(aliases)
        return f"{column} {self.rng.choice(['IS NULL', 'IS NOT NULL', 'IS NOT NULL', '>= ' + CONSTANTS[column.split('.')[1][0]]])}"

    def condition(self, ours, theirs):
        more = [self.test(ours, theirs), self.lone_test(ours), self.lone_test(theirs)]
        return " AND ".join([self.test(ours, theirs)] + [test for test in more if self.rng.random() < 0.2])

    def source(self, table, alias):
        columns = ", ".join(self.rng.choice([name, name, f"coalesce({name}, {CONSTANTS[name[0]]}) AS {name}"]) for name in COLUMNS)
        return self.rng.choice([table] * 3 + [f"(SELECT {columns} FROM {table} x WHERE {self.lone_test(['x'])})"]) + f" {alias}"

    def subquery(self, aliases):
        body = f"FROM {self.rng.choice(['one', 'two'])} q WHERE {self.condition(aliases, ['q'])}"
        first = f"(SELECT q.i1 + {self.column(aliases, 'i')} {body} ORDER BY q.s1 DESC, q.i1 LIMIT 1)"
        return self.rng.choice([f"EXISTS (SELECT 1 {body})", f"NOT EXISTS (SELECT * {body})", f"{first} > 1", f"{first} IS NULL",
                                f"{first} BETWEEN 1 AND 2.5"])

    def query(self):
        tables = [("log", "l")] + [(self.rng.choice(["one", "two"]), alias) for alias in "ab"[:self.rng.choice([0, 1, 1, 1, 2, 2])]]
        self.rng.shuffle(tables)
        sources, aliases, tests = self.source(*tables[0]), [tables[0][1]], []
        has_commas = self.rng.random() < 0.15
        for table, alias in tables[1:]:
            source, condition = self.source(table, alias), self.condition(aliases, [alias])
            if self.rng.random() < 0.1:
                condition += f" AND {self.subquery(self.rng.choice([aliases, [alias]]))}"
            kind = self.rng.choice(["", "", "LEFT", "LEFT", "RIGHT", "FULL"])
            sources += f", {source}" if has_commas else f" {kind} JOIN {source} ON {condition}"
            tests += [condition] * has_commas
            aliases.append(alias)
        tests += [test for test in (self.lone_test(aliases), self.subquery(aliases)) if self.rng.random() < 0.3]
        keys = [self.value(aliases, "insbd") for _ in range(self.rng.randrange(3))] + [self.subquery(aliases)] * (len(tables) == 1)
        calls = ["count(*)", f"count({self.rng.choice(aliases)}.*)", f"count(DISTINCT {self.column(aliases)})",
                 f"sum({self.column(aliases, 'i')} * {self.value(aliases, 'in')})", f"max({self.value(aliases, 'insd')})",
                 f"percentile_disc(0.5) WITHIN GROUP (ORDER BY {self.column(aliases, 'ins')})",
                 f"count(*) FILTER (WHERE {self.test(aliases, aliases)})"]
        outputs = keys + self.rng.sample(calls, self.rng.randint(1, 3))
        places = [str(place + 1) for place in range(len(outputs))]
        return " ".join([f"SELECT {', '.join(f'{output} AS c{place}' for output, place in zip(outputs, places))} FROM {sources}",
                         *[f"WHERE {' AND '.join(tests)}"] * bool(tests), *[f"GROUP BY {', '.join(places[:len(keys)])}"] * bool(keys),
                         *[f"ORDER BY {' DESC, '.join(reversed(places))} LIMIT 3"] * (self.rng.random() < 0.3)])


def test_random_joins_give_postgresqls_answers(cluster, postgres):
    outcomes, failures = Counter(), []
    with postgres.connect() as oracle:
        twins = Twins(cluster, oracle)
        for seed in range(ROUNDS):
            rng = random.Random(seed)
            twins.create("log", COLUMNS, [row for _ in range(5) for row in random_rows(rng)])
            for table in ("one", "two"):
                twins.create(table, COLUMNS, random_rows(rng)[:8], "LOOKUP TABLE")
            for sql in (Writer(rng).query() for _ in range(QUERIES)):
                try:
                    twins.check(sql)
                    outcomes["compared"] += 1
                except psycopg.errors.FeatureNotSupported:
                    outcomes["a full join that PostgreSQL cannot do"] += 1
                except (Refused, Mismatch) as error:
                    if "may meet more than 64" not in str(error):
                        failures.append(f"seed {seed}: {sql}\n    {error}")
                    outcomes["too many matches"] += 1
            for table in ("log", "one", "two"):
                twins.drop(table)
    assert not failures, "\n".join(failures[:10])
    assert outcomes["compared"] > 0.9 * ROUNDS * QUERIES, outcomes
