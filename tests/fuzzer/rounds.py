"""One round of the fuzzer: a table, its rows, and queries on it with some peers out. A seed fixes all of them."""
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import Refused, eventually
from reference import Mismatch, Reference

from .queries import Queries
from .tables import Table

# So that most tables have both sealed stripes and an open one.
FLAGS = ["--stripe-rows", 500]


class Round:
    def __init__(self, cluster, seed, make=Queries):
        self.cluster, self.seed, self.rng = cluster, seed, random.Random(seed)
        self.reference, self.table = Reference(cluster), Table(self.rng, f"fuzz_{seed}")
        self.queries, self.routes = make(self.rng, self.table), Counter()

    def load(self):
        """Rollups are declared before and after the rows arrive. Most rounds wait for them to be built."""
        table = self.table
        self.reference.create(table.name, [column.sql() for column in table.columns], table.layout)
        self.declare_rollup("early")
        for rows in table.appends(self.rng):
            self.reference.append(table.name, rows)
        self.declare_rollup("late")
        if self.rng.random() < 0.7:
            eventually(lambda: not self.cluster.status()["rollups"]["pending"], "rollups to be built")

    def declare_rollup(self, name):
        try:
            self.cluster.ask(f"CREATE ROLLUP {self.table.name}_{name} AS {self.queries.rollup()}")
        except Refused as error:
            if "complete records" not in error.message:
                raise

    def cases(self, count):
        rng, queries, snapshots = self.rng, self.queries, self.reference.snapshots
        moments = [{}] * len(snapshots) + [{"snapshot": snapshot - back} for snapshot in snapshots[1:] for back in (0, 1)]
        return [(queries.next(), rng.choice(queries.PLANS) | rng.choice(moments)) for _ in range(count)]

    def ask(self, cases, threads=4):
        """Returns a description of each query that went wrong."""
        with ThreadPoolExecutor(threads) as pool:
            return [failure for failure in pool.map(self.failure, cases) if failure]

    def failure(self, case):
        query, keys = case
        try:
            self.routes.update(self.reference.check(query.sql, query.ordered, query.oracle, **keys)["stats"]["routes"])
        except Mismatch as error:
            return f"seed {self.seed}, {keys}: {error}"
        except (Refused, AssertionError) as error:
            return f"seed {self.seed}, {keys}: {query.sql}\n{error}"
        return None

    def drop(self):
        self.cluster.ask(f"DROP TABLE {self.table.name}")


def fuzz(cluster, seed, queries, threads=4, make=Queries):
    """Asks half of the queries of a healthy cluster, and half with up to 4 peers frozen.

    Returns the failures, and how many answers used each route.
    """
    current = Round(cluster, seed, make)
    current.load()
    failures = current.ask(current.cases(queries // 2), threads)
    frozen = current.rng.sample(range(len(cluster.peers)), current.rng.choice([1, 2, 4, 4]))
    cases = current.cases(queries - queries // 2)
    with cluster.while_frozen(*frozen):
        failures += current.ask(cases, threads)
    current.drop()
    return failures, current.routes
