"""Other ways to a query's rows, each of which must give the same: by ranges, in pages, read twice, stored, and through a view."""
import itertools
import json
import re

from cluster import Refused
from reference import Mismatch, decode

from .tables import Twins, agrees, rough_key

# What no table can keep, by docs/sql.md.
UNSTORABLE = "decimal places, which no column can|nothing was stored"
CHOICES = ["SELECT * FROM {} LIMIT 2", "SELECT row_number() OVER (), * FROM {}", "SELECT DISTINCT ON (c0 IS NULL) * FROM {}"]


def are_alike(got, want):
    return len(got) == len(want) and all(all(map(agrees, ours, theirs)) for ours, theirs in zip(got, want))


class Forms(Twins):
    """Once a query agrees with PostgreSQL, it is asked in every other form."""

    numbers = itertools.count()

    def rows(self, sql, **keys):
        answer = self.cluster.request("/v1/sql", json.dumps({"sql": sql} | keys))
        return [[decode(value, column["type"]) for value, column in zip(row, answer["columns"])] for row in answer["rows"]]

    def check(self, sql, ordered=False):
        count = super().check(sql, ordered)
        want = sorted(self.rows(sql), key=rough_key)
        for form in [self.by_ranges, self.in_pages, self.read_twice, self.stored, self.created, self.shown_view] if count else []:
            names = ", ".join(f"c{place}" for place in range(len(want[0])))
            got = form(sql, f"form{next(self.numbers)}", names)
            got = want if got is None else sorted(got, key=rough_key)
            if not are_alike(got, want):
                raise Mismatch(f"{form.__name__} gave {got[:9]} for {want[:9]}")
        if count:
            self.check_choices(f"({sql}) AS q ({names})")
        return count

    def check_choices(self, source):
        """Where SQL leaves a choice, every route makes the same."""
        for sql in (choice.format(source) for choice in CHOICES):
            by_ranges, at_the_root = (sorted(self.rows(sql, ranges=it, screen=not it), key=rough_key) for it in (True, False))
            if not are_alike(by_ranges, at_the_root):
                raise Mismatch(f"{sql}\ngave {by_ranges[:9]} by ranges, and {at_the_root[:9]} without")

    def by_ranges(self, sql, *_):
        return self.rows(sql, ranges=True, screen=False)

    def in_pages(self, sql, name, columns):
        pages = [f"SELECT * FROM ({sql}) AS {name} ({columns}) ORDER BY c0 LIMIT {page}" for page in ["1", "3 OFFSET 1", "999999 OFFSET 4"]]
        return [row for page in pages for row in self.rows(page)]

    def read_twice(self, sql, name, columns):
        return self.rows(f"WITH {name} ({columns}) AS ({sql}) (SELECT * FROM {name} ORDER BY {columns} LIMIT 2) "
                         f"UNION ALL (SELECT * FROM {name} ORDER BY {columns} OFFSET 2)")

    def stored(self, sql, name, columns):
        return self.read_back(name, f"CREATE LOOKUP TABLE {name} ({columns}) AS SELECT * FROM ({sql}) AS q LIMIT 0",
                              f"INSERT INTO {name} SELECT * FROM ({sql}) AS q")

    def created(self, sql, name, columns):
        return self.read_back(name, f"CREATE LOOKUP TABLE {name} ({columns}) AS SELECT * FROM ({sql}) AS q")

    def read_back(self, name, *statements):
        try:
            for statement in statements:
                self.cluster.ask(statement)
        except Refused as error:
            if re.search(UNSTORABLE, error.message):
                return None
            raise
        return self.rows(f"SELECT * FROM {name}")

    def shown_view(self, sql, name, columns):
        """What it reads gains a column before it is shown."""
        self.cluster.ask(f"CREATE VIEW {name}_under ({columns}) AS {sql}")
        self.cluster.ask(f"CREATE VIEW {name} AS SELECT * FROM {name}_under")
        self.cluster.ask(f"CREATE OR REPLACE VIEW {name}_under ({columns}, added) AS SELECT *, 1 FROM ({sql}) AS q")
        [[statement]] = self.cluster.rows(f"SHOW CREATE TABLE {name}")
        self.cluster.ask(statement.replace(name, f"{name}_again", 1))
        return self.rows(f"SELECT * FROM {name}_again")
