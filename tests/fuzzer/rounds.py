"""One round of the fuzzer: a table, its rows, and queries on it with some peers out. A seed fixes all of them."""
import random
from concurrent.futures import ThreadPoolExecutor

from cluster import Refused
from reference import Mismatch, Reference

from .queries import Queries
from .tables import Table

# Keys of a request that change how it is answered, and must never change the answer.
PLANS = [{}, {}, {"route": "coded"}, {"route": "two_phase"}, {"route": "rebuilt"}, {"rollups": False}]


class Round:
    def __init__(self, cluster, seed):
        self.cluster, self.seed, self.rng = cluster, seed, random.Random(seed)
        self.reference, self.table = Reference(cluster), Table(self.rng, f"fuzz_{seed}")

    def load(self):
        table = self.table
        self.reference.create(table.name, [column.sql() for column in table.columns], table.layout)
        for rows in table.appends(self.rng):
            self.reference.append(table.name, rows)

    def ask(self, count, threads=4):
        """Returns a description of each query that went wrong."""
        rng, queries, snapshots = self.rng, Queries(self.rng, self.table), self.reference.snapshots
        moments = [{}] * len(snapshots) + [{"snapshot": snapshot - back} for snapshot in snapshots[1:] for back in (0, 1)]
        cases = [(queries.next(), rng.choice(PLANS) | rng.choice(moments)) for _ in range(count)]
        with ThreadPoolExecutor(threads) as pool:
            return [failure for failure in pool.map(self.failure, cases) if failure]

    def failure(self, case):
        query, keys = case
        try:
            self.reference.check(query.sql, query.ordered, **keys)
        except Mismatch as error:
            return f"seed {self.seed}, {keys}: {error}"
        except Refused as error:
            return f"seed {self.seed}, {keys}: {query.sql}\n{error}"
        return None

    def drop(self):
        self.cluster.ask(f"DROP TABLE {self.table.name}")


def fuzz(cluster, seed, queries, threads=4):
    """Asks half of the queries of a healthy cluster, and half with up to 4 peers frozen."""
    current = Round(cluster, seed)
    current.load()
    failures = current.ask(queries // 2, threads)
    with cluster.while_frozen(*current.rng.sample(range(len(cluster.peers)), current.rng.choice([1, 2, 4, 4]))):
        failures += current.ask(queries - queries // 2, threads)
    current.drop()
    return failures
