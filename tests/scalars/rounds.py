"""One round: a table of edge values in both systems, and every form evaluated on it in each of three places.

`under` is on the peers, `above` is over an aggregate's results, and `constant` is folded by the planner. A value must
be PostgreSQL's, an error must be one there too, and what we cannot do must be refused as `unsupported`.
"""
import math
import random
import re
from collections import Counter
from decimal import Decimal
from typing import NamedTuple

import psycopg

from cluster import Refused

from .forms import ALIKE, FAMILIES, FORMS
from .values import DOMAINS, draw, quoted

ROWS, COPIES, ATTEMPTS = 48, 3, 4
PLACES = ["under", "above", "constant"]
#: No column has these types, so they are stored as strings.
UNSTORED = {"TIME", "INTERVAL", "INET", "CIDR", "NUMERIC"}
#: PostgreSQL's types by their numbers, and the domains whose arguments their values can be.
TYPES = {16: "boolean", 21: "smallint", 23: "int", 20: "bigint", 1700: "numeric", 701: "double", 25: "text", 1043: "text",
         1082: "date", 1114: "timestamp", 1184: "timestamp", 1083: "time", 1186: "interval", 869: "inet", 650: "cidr"}
#: PostgreSQL's errors where we have a value. The last is for the greatest double, whose 15 digits are too great for one.
LENIENT = ["underflow", "not supported for type date", "^(date|timestamp) out of range", 'type time: "[-0-9]+T',
           '^"-?17976931348623']


class Expr(NamedTuple):
    """`$name$` stands for a column."""
    ours: str
    oracle: str


class Failure(NamedTuple):
    code: str
    message: str


class Round:
    def __init__(self, seed, cluster, connect):
        self.seed, self.rng, self.cluster, self.table = seed, random.Random(seed), cluster, f"scalars_{seed}"
        self.oracle = connect()
        self.columns = {f"{name}{copy}": name for name in DOMAINS for copy in range(COPIES)}
        self.rows = [{column: None if self.rng.random() < 0.06 else draw(self.rng, name) for column, name in self.columns.items()}
                     for _ in range(ROWS)]
        #: Expressions that were right, by their domain. Later ones take them as arguments.
        self.proven = {}
        self.agreed, self.refused, self.wrong = Counter(), Counter(), []
        self.load()

    def type_of(self, column):
        return DOMAINS[self.columns[column]].type

    def load(self):
        stored = {column: "VARCHAR" if self.type_of(column) in UNSTORED else self.type_of(column) for column in self.columns}
        self.cluster.ask(f"CREATE TABLE {self.table} (id INT, {', '.join(f'{column} {ty}' for column, ty in stored.items())})")
        header = ",".join(["id", *stored])
        field = lambda value: "" if value is None else '"' + value.replace('"', '""') + '"'
        lines = [",".join([str(id), *map(field, row.values())]) for id, row in enumerate(self.rows)]
        self.cluster.deliver(self.table, "\n".join([header, *lines]) + "\n")

    # Making expressions

    def argument(self, name, copy):
        rng, pick = self.rng, self.rng.random()
        if pick < 0.15 and name in self.proven:
            return rng.choice(self.proven[name])
        if pick < 0.75:
            return Expr(*[f"${name}{copy % COPIES}$"] * 2)
        value, ty = None if pick > 0.98 else draw(rng, name), DOMAINS[name].type
        spellings = [f"({quoted(value)}::{ty})"]
        if value is not None and ty not in ("DOUBLE PRECISION", "SMALLINT", "INT"):
            is_number = name in ("bigint", "money", "precise")
            spellings += [f"({value}{'::BIGINT' * (name == 'bigint')})" if is_number else f"({ty.split('(')[0]} {quoted(value)})"]
        return Expr(*[rng.choice(spellings)] * 2)

    def expression(self, form):
        family = self.rng.choice(FAMILIES)
        names = [self.rng.choice(family if domains == ALIKE else domains) for domains in form.parameters]
        first = self.rng.randrange(COPIES)
        arguments = [self.argument(name, first + place) for place, name in enumerate(names)]
        # A literal in quotes takes its type from what it meets.
        if len(names) > 1 and form.parameters[-1] == ALIKE and self.rng.random() < 0.15:
            arguments[-1] = Expr(*[quoted(draw(self.rng, names[-2]))] * 2)
        return Expr(form.template.format(*(argument.ours for argument in arguments)),
                    (form.oracle or form.template).format(*(argument.oracle for argument in arguments)))

    def with_values(self, sql, id, one_zero=False):
        def value(match):
            text = self.rows[id][match[1]]
            is_zero = one_zero and self.columns[match[1]] == "double" and text == "-0"
            return f"({quoted('0' if is_zero else text)}::{self.type_of(match[1])})"

        return re.sub(r"\$(\w+)\$", value, sql)

    # Asking

    def expected(self, expr, id, one_zero=False):
        """PostgreSQL's type and text, or its error."""
        try:
            result = self.oracle.execute(f"SELECT {self.with_values(expr.oracle, id, one_zero)}".encode()).pgresult
        except psycopg.Error as error:
            return Failure(error.sqlstate, error.diag.message_primary)
        value = result.get_value(0, 0)
        return TYPES[result.ftype(0)], value if value is None else value.decode()

    def needs_constants(self, expr):
        """Whether PostgreSQL cannot read a literal once the columns are columns: in a list after IN, only constants have a say in its type."""
        columns = ", ".join(f"NULL::{self.type_of(column)} AS {column}" for column in set(re.findall(r"\$(\w+)\$", expr.oracle)))
        sql = re.sub(r"\$(\w+)\$", r"\1", expr.oracle)
        try:
            self.oracle.execute(f"PREPARE typed AS SELECT {sql} FROM (SELECT {columns}) AS columns; DEALLOCATE typed".encode())
        except psycopg.Error as error:
            return error.sqlstate == "22P02"
        return False

    def query(self, sql, place, ids):
        if place == "constant":
            return " UNION ALL ".join(f"SELECT {id}, {self.with_values(sql, id)}" for id in ids)
        used = sorted(set(re.findall(r"\$(\w+)\$", sql)))
        read = lambda match: f"({match[1]}::{ty})" if (ty := self.type_of(match[1])) in UNSTORED else match[1]
        sql, rows = re.sub(r"\$(\w+)\$", read, sql), f"{self.table} WHERE id IN ({', '.join(map(str, ids))})"
        if place == "under":
            return f"SELECT id, {sql} FROM {rows} GROUP BY 1, 2"
        return f"SELECT id, {sql} FROM (SELECT DISTINCT {', '.join(['id', *used])} FROM {rows}) AS groups"

    def actual(self, sql, place, ids):
        """Our type and value for each row, or its error."""
        try:
            answer = self.cluster.ask(self.query(sql, place, ids))
        except Refused as error:
            if len(ids) == 1:
                return {ids[0]: Failure(error.code, error.message)}
            # A few rows are enough to learn from, and asking for all would take long.
            return {id: self.actual(sql, place, [id])[id] for id in self.rng.sample(ids, min(len(ids), 6))}
        assert sorted(id for id, _ in answer["rows"]) == sorted(ids), self.query(sql, place, ids)
        return {id: (answer["columns"][1]["type"], value) for id, value in answer["rows"]}

    def check(self, form):
        expr = self.expression(form)
        ids = range(ROWS) if "$" in re.sub("'[^']*'", "", expr.ours) else range(1)
        truths = {id: self.expected(expr, id) for id in ids}
        # Errors of class 42 say that PostgreSQL has no such function. We are allowed to.
        if any(isinstance(truth, Failure) and truth.code.startswith("42") for truth in truths.values()):
            return
        kind = next((truth[0] for truth in truths.values() if not isinstance(truth, Failure)), None)
        is_exact = not any(isinstance(truth, Failure) for truth in truths.values())
        for place in PLACES:
            if place == "above":
                truths_here = {id: self.expected(expr, id, True) if "-0" in self.rows[id].values() else truth for id, truth in truths.items()}
            else:
                truths_here = truths
            is_exact &= self.check_place(form, expr, kind, place, truths_here)
        if is_exact and len(ids) > 1 and len(expr.ours) < 150:
            self.proven.setdefault(kind, []).append(expr)

    def check_place(self, form, expr, kind, place, truths):
        """Whether all values, and their type, were the very same."""
        as_text = kind in ("date", "timestamp") or kind == "interval" and place == "under"
        sql = f"({expr.ours})::VARCHAR" if as_text else expr.ours
        good = [id for id, truth in truths.items() if not isinstance(truth, Failure)]
        bad = [id for id in truths if id not in good]
        batches = [[id] for id in self.rng.sample(bad, min(len(bad), 1))]
        if place == "constant":
            batches += [[id] for id in self.rng.sample(good, min(len(good), 3))]
        elif good:
            batches.append(good)
        is_exact = True
        for ids in batches:
            for id, ours in self.actual(sql, place, ids).items():
                truth = truths[id]
                if isinstance(ours, Failure) and ours.code == "unsupported":
                    self.refused[form.name] += 1
                elif agrees(ours, truth):
                    self.agreed[form.name, place] += not isinstance(truth, Failure) and truth[1] is not None
                elif place != "constant" and isinstance(ours, Failure) and ours.code == "bad_sql" and self.needs_constants(expr):
                    pass
                elif not is_documented(ours, truth):
                    self.wrong.append(f"seed {self.seed}, {place}: {self.with_values(sql, id)} is {tuple(ours)}, not {tuple(truth)}")
                    return False
                is_exact &= is_identical(ours, truth)
        return is_exact

    def run(self):
        for form in self.rng.sample(FORMS, len(FORMS)):
            # Some draws give only NULLs or errors, which show little.
            for _ in range(ATTEMPTS):
                self.check(form)
                if all(self.agreed[form.name, place] for place in PLACES):
                    break
        self.oracle.close()
        self.cluster.ask(f"DROP TABLE {self.table}")
        return self


def agrees(ours, truth):
    if isinstance(ours, Failure) or isinstance(truth, Failure):
        return isinstance(truth, Failure) and isinstance(ours, Failure) and ours.code == "bad_sql"
    (ty, value), (kind, text) = ours, truth
    if value is None or text is None:
        return value is text
    if kind == "boolean":
        return value is (text == "t")
    if kind not in ("smallint", "int", "bigint", "numeric", "double"):
        return value == text
    if ty != "DOUBLE":
        return ty != "VARCHAR" and Decimal(value) == Decimal(text)
    value, wanted = float(value), float(text)
    return math.isclose(value, wanted, rel_tol=1e-13 if kind == "double" else 1e-10) or math.isnan(value) and math.isnan(wanted)


def is_identical(ours, truth):
    if isinstance(ours, Failure) or isinstance(truth, Failure):
        return isinstance(ours, Failure) == isinstance(truth, Failure)
    (ty, value), (kind, text) = ours, truth
    if kind in ("smallint", "int", "bigint", "double", "numeric"):
        return ty.lower() == kind and (value is None or repr(float(value) + 0.0) == repr(float(text)))
    return True


def is_documented(ours, truth):
    """Whether just one side has an error, in a way that docs/sql.md lists."""
    if isinstance(ours, Failure) == isinstance(truth, Failure):
        return False
    if isinstance(ours, Failure):
        return truth[0] == "numeric" and "out of range" in ours.message and abs(Decimal(truth[1] or 0)) > 1e37
    return any(re.search(message, truth.message) for message in LENIENT)
