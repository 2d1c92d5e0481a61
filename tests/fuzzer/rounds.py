"""One round of the fuzzer: a table, its rows, and queries on it with some peers out. A seed fixes all of them."""
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import Refused, eventually, refused
from reference import Mismatch, Reference

from .queries import Queries
from .tables import Table

# So that most tables have both sealed stripes and an open one.
FLAGS = ["--stripe-rows", 500]
# Keys of a request that change how it is answered, and must never change the answer.
PLANS = [{}, {}, {"route": "coded"}, {"route": "two_phase"}, {"route": "rebuilt"}, {"rollups": False}]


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
        return [(queries.next(), rng.choice(PLANS) | rng.choice(moments)) for _ in range(count)]

    def ask(self, cases, threads=4):
        """Returns a description of each query that went wrong."""
        with ThreadPoolExecutor(threads) as pool:
            return [failure for failure in pool.map(self.failure, cases) if failure]

    def failure(self, case):
        query, keys = case
        try:
            self.routes.update(self.reference.check(query.sql, query.ordered, **keys)["stats"]["routes"])
        except Mismatch as error:
            return f"seed {self.seed}, {keys}: {error}"
        except (Refused, AssertionError) as error:
            return f"seed {self.seed}, {keys}: {query.sql}\n{error}"
        return None

    def drop(self):
        self.cluster.ask(f"DROP TABLE {self.table.name}")


def fuzz(cluster, seed, queries, threads=4, confined=None, make=Queries):
    """Asks half of the queries of a healthy cluster, and half with up to 4 peers frozen.

    `confined` is the beginning of a query that only some of the frozen peers may evaluate, and those peers (see "Every
    expression on barely 14 peers" in docs/promises.md).

    Returns the failures, and how many answers used each route.
    """
    current = Round(cluster, seed, make)
    current.load()
    failures = current.ask(current.cases(queries // 2), threads)
    frozen = current.rng.sample(range(len(cluster.peers)), current.rng.choice([1, 2, 4, 4]))
    cases = current.cases(queries - queries // 2)
    beginning, places = confined or ((), ())
    apart = [case for case in cases if case[0].sql.startswith(beginning)]
    assert len(apart) == bool(confined) and set(places) <= set(frozen)
    with cluster.while_frozen(*frozen):
        failures += current.ask([case for case in cases if case not in apart], threads)
    for case in apart:
        failures += ask_confined(current, case, frozen, places)
    current.drop()
    return failures, current.routes


def ask_confined(current, case, frozen, places):
    """Any one of the `places` is enough, with as many peers frozen as before. Without them all it is refused."""
    cluster, sql, failures = current.cluster, case[0].sql, []
    another = min(set(cluster.healthy()) - set(frozen))
    for place in places:
        with cluster.while_frozen(*({another, *frozen} - {place})):
            failures += current.ask([case])
    with cluster.while_frozen(*frozen):
        assert refused(cluster.ask, sql, timeout_ms=10_000).code == "too_few_peers"
    cluster.kill(*places)
    eventually(lambda: refused(cluster.ask, sql).code == "too_few_peers", "a refusal that says why")
    cluster.restart(*places)
    cluster.await_whole()
    return failures
