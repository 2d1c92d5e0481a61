"""Statements that read one aggregate several times, and so share what its leads keep."""
from .queries import Queries, Query


class Readings(Queries):
    PLANS = [{"screen": screen, "ranges": ranges} for screen in (True, False) for ranges in (True, False)]

    def next(self):
        rng, key = self.rng, self.keys(least=1)[:1]
        totals = f"WITH totals AS ({self.select(key, ['count(*)', self.exact('int', 'decimal').sql, self.exact().sql])})"
        readings = [self.reading() for _ in range(rng.randint(2, 3))]
        union = " UNION ALL ".join(f"SELECT {number}, k0 FROM ({reading}) AS r" for number, reading in enumerate(readings))
        test = " OR ".join(f"{key[0].sql} IN ({reading})" for reading in readings)
        return Query(f"{totals} {rng.choice([union, self.select(key, ['count(*)'], self.source(f'({test})'))])}")

    def reading(self):
        rng = self.rng
        order = f"ORDER BY a{rng.randrange(3)}{self.direction()}, k0"
        page = f"SELECT k0 FROM totals {order} LIMIT {rng.choice([1, 3, 20])} OFFSET {rng.choice([0, 0, 3])}"
        bests = f"SELECT k0 FROM (SELECT k0, row_number() OVER (PARTITION BY a0 % 3 {order}) AS place FROM totals) AS p WHERE place = 1"
        joined = f"SELECT x.k0 FROM totals x JOIN totals y ON x.k0 = y.k0 WHERE x.a0 > {rng.choice([1, 5])} OR y.a1 < 0"
        return rng.choice([page, page, page, bests, joined])
