"""Random arithmetic has PostgreSQL's very digits, wherever its values have been. They are compared as text, so scales count.

FUZZ_SEEDS asks for a longer run.
"""
import os
import random
from collections import Counter

import psycopg
import pytest

from cluster import Refused
from postgres_oracle import postgres  # noqa: F401
from reference import Mismatch
from relational.tables import Twins

COLUMNS = {"g": "INT", "i": "INT", "b": "BIGINT", "d": "DECIMAL(12, 3)", "ts": "TIMESTAMP", "spare": "INT"}
FIELDS = ["i", "i", "b", "b", "d", "extract(hour FROM ts)", "extract(second FROM ts)", "extract(epoch FROM ts)"]
CONSTANTS = ["2", "3", "7", "100", "(-4)", "1024", "3000000000", "0.5", "1000.0", "3.0", "0.007", "1e9"]
#: Each gives the columns g and x from those of `rows`.
PASSAGES = [
    "SELECT g, x FROM rows",
    "SELECT * FROM rows",
    "SELECT g, again.* FROM rows, LATERAL (VALUES (x), (x + 1)) AS again",
    "SELECT * FROM rows NATURAL FULL JOIN rows AS again",
    "(SELECT * FROM rows EXCEPT ALL SELECT * FROM rows WHERE g = 1) ORDER BY 2",
    "SELECT DISTINCT ON (x) * FROM rows ORDER BY x, g",
    "SELECT DISTINCT g, x FROM rows",
    "SELECT g, x FROM rows GROUP BY 1, 2",
    "SELECT g, x FROM rows GROUP BY ROLLUP (g, x)",
    "SELECT g, x FROM rows UNION SELECT g, x FROM rows",
    "SELECT g, x FROM rows UNION ALL SELECT g, g / 7.0 FROM rows",
    "SELECT g, x FROM rows INTERSECT SELECT g, x FROM rows",
    "SELECT g, x FROM rows JOIN rows AS again USING (g, x)",
    "SELECT g, x FROM rows WHERE x IN (SELECT x / 1.0 FROM rows WHERE g > 2)",
    "SELECT g, x FROM rows WHERE (g, x) IN (SELECT g, x / 1.0 FROM rows)",
    "SELECT g, x FROM rows WHERE x >= ALL (SELECT x / 1.0 FROM rows WHERE x IS NOT NULL)",
    "SELECT g, x FROM rows ORDER BY x DESC, g LIMIT 3",
    "SELECT g, (SELECT rows.x + max(g) FROM rows AS again WHERE again.g < rows.g) FROM rows",
    "SELECT g, lag(x) OVER (ORDER BY g) FROM rows",
    "SELECT g, sum(x) OVER (ORDER BY g ROWS 1 PRECEDING) FROM rows",
    "SELECT g, avg(x) OVER (ORDER BY x RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING) FROM rows",
    "SELECT g, x / nullif(sum(x) OVER (), 0) FROM rows",
    "SELECT g, rank() OVER (ORDER BY x) + count(*) OVER (PARTITION BY x) FROM rows",
    "SELECT g % 2, var_samp(x) FROM rows GROUP BY 1",
]


def number(rng, leaf, depth):
    if depth == 0:
        return leaf()
    a = number(rng, leaf, depth - 1)
    b = rng.choice(CONSTANTS) if rng.random() < 0.5 else number(rng, leaf, rng.randrange(depth))
    # A choice among plain decimals has one scale here, so one of these is always a quotient.
    quotient, places = f"({a} / {rng.choice(['3.0', '8.0', '1000.0'])})", rng.choice([-1, 0, 2, 5, 17])
    return rng.choice([
        *[f"({a} / nullif({b}, 0))"] * 4, f"({b} / nullif({a}, 0))", f"({a} + {b})", f"({a} - {b})", f"({a} * {b})", f"(- {a})", f"abs({a})",
        f"({a} % nullif({b}, 0))", f"div({a}, nullif({b}, 0))", f"({a})::NUMERIC", f"({a})::BIGINT", f"({a})::NUMERIC(30, 4)", f"({a} / '7')",
        f"{rng.choice(['floor', 'ceil', 'round', 'trunc', 'sign'])}({quotient})", f"{rng.choice(['round', 'trunc'])}({quotient}, {places})",
        f"sqrt(abs({quotient}))", f"power({quotient}, {rng.choice([2, 3])})", f"coalesce(round({quotient}, 2), 0)",
        f"CASE WHEN {a} > {b} THEN {quotient} ELSE {b} END", f"CASE WHEN {quotient} <= {b} THEN 1 ELSE 0 END", f"width_bucket({quotient}, -1, 9, 30)",
    ])


def statement(rng):
    def aggregate():
        value = number(rng, lambda: rng.choice(FIELDS), rng.randrange(3))
        # Which of several equal values is kept is open, and so is its scale.
        return rng.choice([*["sum({})"] * 5, "avg({})", "avg({})", "var_pop({})", "count(DISTINCT {})", "round(min({} / 3.0), 12)",
                           "round(percentile_disc(0.4) WITHIN GROUP (ORDER BY {} / 7.0), 20)"]).format(value)

    return (f"WITH rows (g, x) AS (SELECT g, {number(rng, aggregate, rng.randrange(2))} FROM readings GROUP BY g) "
            f"SELECT g, ({number(rng, lambda: 'x', rng.randrange(3))})::TEXT AS digits FROM ({rng.choice(PASSAGES)}) AS passed (g, x)")


@pytest.fixture(scope="module")
def twins(cluster, postgres):  # noqa: F811
    rng = random.Random(0)

    def some(digits):
        return None if rng.random() < 0.1 else rng.randrange(-10, 10 ** rng.randint(1, digits))

    rows = [[row % 7, some(4), some(12), (some(8) or 0) / 1000, f"2027-01-04 {rng.randrange(24):02}:15:{rng.randrange(60000) / 1000:06.3f}"]
            for row in range(60)]
    with postgres.connect() as oracle:
        both = Twins(cluster, oracle)
        both.create("readings", COLUMNS, [[*row, 0] for row in [*rows, [7, None, None, None, None]]])
        yield both


@pytest.mark.parametrize("seed", range(int(os.environ.get("FUZZ_SEEDS", 3))))
def test_arithmetic_has_the_digits_of_postgresql(twins, seed):
    rng, outcomes, wrong = random.Random(seed), Counter(), []
    for sql in (statement(rng) for _ in range(400)):
        try:
            twins.check(sql)
            outcomes["agreed"] += 1
        except psycopg.errors.NumericValueOutOfRange:
            outcomes["no oracle"] += 1
        except (Mismatch, Refused) as error:
            if isinstance(error, Refused) and error.code == "unsupported" and "digits" in error.message:
                outcomes["refused"] += 1
            else:
                wrong.append(f"{sql}\n    {error}")
    assert not wrong, f"{len(wrong)} are wrong:\n" + "\n".join(sorted(wrong, key=len)[:8])
    assert outcomes["agreed"] > 0.9 * outcomes.total(), outcomes
