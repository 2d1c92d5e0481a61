"""Random queries with the less common aggregates, subtotals, rows under IN, and buckets of local time."""
from .expressions import Expr
from .queries import Queries, Query

ZONES = ["Europe/Oslo", "America/Chicago", "Asia/Kolkata"]


class FieldQueries(Queries):
    def next(self):
        return self.rng.choice([super().next, self.plain, self.subtotals, self.rows_in, self.of_keys])()

    def keys(self, least=0):
        keys, time, zone = super().keys(least), self.table.time, self.rng.choice(ZONES)
        if keys and time and self.rng.random() < 0.3:
            local = f"({time.name} AT TIME ZONE 'UTC' AT TIME ZONE '{zone}')"
            width = self.rng.choice(["20 minutes", "3 hours", "1 day", "2 months"])
            keys[0] = Expr(f"time_bucket(INTERVAL '{width}', {self.rng.choice([time.name, local])})", "time")
        return keys

    def aggregate(self):
        rng, value, number = self.rng, self.exprs.any(self.depth()).sql, self.exprs.number(self.depth())
        # A bare column might complete a record, which is refused.
        value = f"coalesce({value}, NULL)"
        # Rows that tie in the order have the same value, so that it does not matter which is picked.
        forms = [f"{rng.choice(['arg_min', 'arg_max'])}({value}, {value})", f"count(DISTINCT ({value}, ({value}) IS NULL))"]
        if number.size <= 1e5:
            other = f"{number.sql} % 7" if number.kind != "double" else f"abs({number.sql})"
            forms += [f"median(({number.sql})::DOUBLE)", f"{rng.choice(['covar_pop', 'covar_samp', 'regr_avgx', 'regr_count'])}({number.sql}, {other})"]
        if number.kind == "int":
            forms += [f"{name}(({number.sql})::BIGINT)" for name in ("bit_or", "bit_and")]
        return self.filtered(rng.choice(forms))

    def of_keys(self):
        """What a rollup can tell of its own keys, beside what it keeps."""
        keys, aggregates = self.rng.choice(self.rollups)
        calls = [self.filtered(f"{name} {key.sql}{more})") for key in keys for name, more in [("count(DISTINCT", ""), ("quantile_disc(", ", 0.5")]]
        calls = self.rng.sample(calls, min(len(calls), 1)) + [self.rng.choice(aggregates)]
        return Query(self.select(keys[:self.rng.randrange(2)], calls, f"FROM {self.table.name}"))

    def subtotals(self):
        keys = list(dict.fromkeys(f"({key.sql})" for key in self.keys(least=2)))
        named = ", ".join(f"k{place}" for place in range(len(keys)))
        calls = [self.rng.choice(["count(*)", "max(k0)", "count(k0)", "count(DISTINCT k0)"]) for _ in range(2)]
        rows = f"SELECT {', '.join(f'{key} AS k{place}' for place, key in enumerate(keys))} {self.source()}"
        return Query(f"SELECT {named}, grouping({named}), {', '.join(calls)} FROM ({rows}) AS s GROUP BY {self.rng.choice(['ROLLUP', 'CUBE'])} ({named})")

    def rows_in(self):
        """DuckDB's rules for NULLs in rows are not PostgreSQL's, so there are none."""
        row = [key.sql for key in self.keys(least=2)[:2]]
        known, row = [f"({field}) IS NOT NULL" for field in row], ", ".join(row)
        test = f"({row}) {self.rng.choice(['', 'NOT '])}IN (SELECT {row} {self.source(*known)})"
        return Query(self.select(self.keys(), ["count(*)"], self.source(*known, test)))
