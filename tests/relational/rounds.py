"""One round: three tables, and queries on them. A seed fixes all of it."""
import random
import re
from collections import Counter

import psycopg

from cluster import Refused
from reference import Mismatch

from .queries import Queries
from .tables import COLUMNS, Twins, random_rows

# Longer ones find little more, are hard to read, and reach the limit on subqueries.
MAX_CHARACTERS = 2500

# The documented refusals that the generator can meet. Any other counts as wrong.
EXCUSES = {"too_large": "too complex", "unsupported": "both sides of an outer join|Conflicting ordering requirements"}


def is_excused(error):
    return isinstance(error, Refused) and error.code in EXCUSES and re.search(EXCUSES[error.code], error.message)


def fuzz(cluster, postgres, seed, queries, pair=Twins):
    """Returns a description of each query that went wrong, and how many had each outcome."""
    rng, tables = random.Random(seed), [f"r{seed}_{letter}" for letter in "abc"]
    failures, outcomes = [], Counter()
    with postgres.connect() as connection:
        twins, generator = pair(cluster, connection), Queries(rng, tables)
        for table in tables:
            twins.create(table, COLUMNS, random_rows(rng))
        while outcomes.total() < queries:
            sql, ordered = generator.next()
            if len(sql) > MAX_CHARACTERS:
                continue
            try:
                outcomes["rows" if twins.check(sql, ordered) else "no rows"] += 1
            except psycopg.Error:
                outcomes["refused by PostgreSQL"] += 1
            except (Refused, Mismatch) as error:
                if is_excused(error):
                    outcomes["refused by us"] += 1
                    continue
                outcomes["wrong"] += 1
                failures.append(f"seed {seed}: {sql}\n{error}")
        for table in tables:
            twins.drop(table)
    return failures, outcomes
