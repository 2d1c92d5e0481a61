"""Random tables: their columns, their layout, and appends of awkward sizes and values."""
import math
from dataclasses import dataclass
from datetime import datetime, timedelta
from decimal import Decimal
from typing import Callable

START = datetime(2025, 12, 30, 21)
WORDS = ["north", "south", "West", "", " ", "örebro", "日本", "it's", 'mill, "old"', "100%", "a_b", "a" * 40, "null"]


@dataclass
class Column:
    name: str
    type: str
    kind: str  # int, decimal, double, text, bool, date or time
    draw: Callable  # rng -> a value that is not NULL
    size: float = math.inf  # no value is larger in magnitude; arithmetic is generated only where it cannot overflow
    nulls: float = 0

    def sql(self):
        return f"{self.name} {self.type}" + ("" if self.nulls else " NOT NULL")


def integers(rng):
    name, bits = rng.choice([("SMALLINT", 15), ("INT", 31), ("BIGINT", 63)])
    most, few = 2 ** bits - 1, rng.choice([1, 3, 20, 500])
    edges = [-most - 1, most, 0, -1, *(sign * 2 ** 55 + step for sign in (1, -1) for step in (-1, 0, 1) if bits > 55)]
    draw, size = rng.choice([
        (lambda r: r.randrange(few), few),
        (lambda r: r.randint(-few, few), few),
        (lambda r: int(30_000 * r.random() ** 6), 30_000),
        (lambda r: min(int(r.lognormvariate(6, 4)), most, 10 ** 12), min(most, 10 ** 12)),
        (lambda r: r.choice(edges) if r.random() < 0.3 else r.randint(-most, most), most + 1),
    ])
    return name, "int", draw, size


def decimals(rng):
    precision = rng.choice([3, 5, 12, 18])
    scale, most = rng.randint(0, min(precision, 4)), rng.choice([min(precision, 2), precision])
    return (f"DECIMAL({precision}, {scale})", "decimal",
            lambda r: Decimal(r.randrange(1 - 10 ** most, 10 ** most)).scaleb(-scale), 10 ** (precision - scale))


def doubles(rng):
    hostile = [0.0, -0.0, math.nan, math.inf, -math.inf, 1e300, -1e300, 1e-300, 0.1]
    draw, size = rng.choice([
        (lambda r: r.randint(-40, 40) / 8, 5),
        (lambda r: r.uniform(-1000, 1000), 1000),
        (lambda r: round(min(r.expovariate(0.01), 9000), 3), 9000),
        (lambda r: r.choice(hostile) if r.random() < 0.3 else r.gauss(0, 1) * 10 ** r.randint(-20, 20), math.inf),
    ])
    return "DOUBLE", "double", draw, size


def texts(rng):
    def address(r):
        return r.choice([f"10.{r.randrange(3)}.0.{r.randrange(256)}", f"2001:db8::{r.randrange(1, 300):x}",
                         f"010.0.0.{r.randrange(9)}", f"2001:DB8:0::{r.randrange(9)}"])

    def sentence(r):
        return " ".join(r.choices(WORDS, k=r.randrange(4))) + str(r.randrange(300))

    def word(r):
        return WORDS[int(len(WORDS) * r.random() ** 2)]

    return "VARCHAR", "text", rng.choice([word, word, address, sentence, lambda r: r.choice([word, address, sentence])(r)])


def times(rng):
    start = rng.choice([START, START, START, datetime(1969, 12, 31, 20)])
    span, step = rng.choice([1, 5, 60, 24 * 70]) * 3_600_000_000, rng.choice([1, 1000, 60_000_000, 1_800_000_000])
    return "TIMESTAMP", "time", lambda r: start + timedelta(microseconds=r.randrange(span) // step * step)


def dates(rng):
    span = rng.choice([3, 40, 30_000])
    return "DATE", "date", lambda r: START.date() - timedelta(days=r.randrange(span))


def booleans(rng):
    share = rng.choice([0.5, 0.97])
    return "BOOLEAN", "bool", lambda r: r.random() < share


class Table:
    def __init__(self, rng, name):
        makers = rng.choices([integers, decimals, doubles, texts, times, dates, booleans], [6, 2, 2, 4, 1, 1, 1],
                             k=rng.choice([2, 3, 4, 6, 8, 12]))
        if rng.random() < 0.8:
            makers[rng.randrange(len(makers))] = times
        self.name = name
        self.columns = [Column(f"c{i}", *make(rng), nulls=rng.choice([0, 0, 0, 0.02, 0.3, 0.3, 0.99]))
                        for i, make in enumerate(makers)]
        self.time = next((column for column in self.columns if column.kind == "time"), None)
        self.layout = self.random_layout(rng)

    def random_layout(self, rng):
        """FAMILY and INDEX clauses that keep the rules: no family has over half the columns, or only bounded ones."""
        time = self.time
        others = rng.sample([column for column in self.columns if column is not time], len(self.columns) - bool(time))
        if len(others) < 5 or rng.random() < 0.4:
            return []
        count = rng.randint(3, min(5, len(others) - 1))
        members = others + [time] * bool(time)
        clauses = [f"FAMILY f{i} ({', '.join(column.name for column in members[i::count])})" for i in range(count)]
        index = [column.name for column in others[count:] if column.kind in ("int", "decimal", "date")][:rng.randrange(3)]
        return clauses + [f"INDEX ({', '.join(index)})"] * bool(index)

    def appends(self, rng):
        """Lists of rows. Half of the tables get theirs nearly in order of time, as logs come."""
        sizes = rng.choices([1, 2, 9, 10, 11, 65, 300, 2000, 6000], [2, 1, 1, 1, 1, 4, 3, 2, 0.5], k=rng.randint(1, 12))
        rows = [[None if rng.random() < column.nulls else column.draw(rng) for column in self.columns]
                for _ in range(sum(sizes))]
        if self.time and rng.random() < 0.5:
            time = self.columns.index(self.time)
            rows.sort(key=lambda row: (row[time] or START) + timedelta(hours=30 * (rng.random() < 0.01)))
        for size in sizes:
            yield rows[:size]
            del rows[:size]
