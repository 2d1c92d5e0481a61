"""Accuracy and bounds on data made to break them. The truth is worked out in fractions, since DuckDB rounds."""
import math
import random
import statistics
from fractions import Fraction

import pytest

from reference import Reference


def cancelling(rng):
    large = [rng.uniform(1, 2) * 10 ** rng.randint(0, 140) for _ in range(500)]
    return large + [-value for value in large] + [rng.random() * 1e-9 for _ in range(7)]


DOUBLES = {
    "cancelling": cancelling,
    "far_from_zero": lambda rng: [1e15 + rng.randrange(4) / 8 for _ in range(1000)],
    "every_magnitude": lambda rng: [rng.choice([-1, 0, 1]) * 10 ** rng.uniform(-300, 140) for _ in range(1000)],
    "one_outlier": lambda rng: [1e-7] * 999 + [-1e100],
    "near_one": lambda rng: [1.001 ** rng.randint(-60, 60) for _ in range(1000)],
}


@pytest.mark.parametrize("name", DOUBLES)
def test_doubles(cluster, name):
    rng, reference = random.Random(name), Reference(cluster)
    values = DOUBLES[name](rng)
    rng.shuffle(values)
    reference.create(name, ["n INT", "x DOUBLE", "other INT"])
    for part in range(3):
        reference.append(name, [(n, x, 0) for n, x in list(enumerate(values))[part::3]])

    exact = list(map(Fraction, values))
    truth = [sum(exact), statistics.mean(exact), statistics.pvariance(exact), math.sqrt(statistics.variance(exact))]
    # On the peers, and above another aggregate.
    for source in (name, f"(SELECT n, max(x) AS x FROM {name} GROUP BY 1) AS each_one"):
        [answer] = cluster.rows(f"SELECT sum(x), avg(x), var_pop(x), stddev_samp(x) FROM {source}")
        assert answer == pytest.approx(list(map(float, truth)), rel=1e-9, abs=0)
    quantiles = ", ".join(f"approx_quantile(x, {q})" for q in (0, 0.001, 0.25, 0.5, 0.999, 1))
    assert all(column["bound"]["error"] <= 0.01 for column in reference.check(f"SELECT {quantiles} FROM {name}")["columns"])


def test_distinct_counts_of_regular_values(cluster):
    """Counters, and multiples of large powers of two, are what a weak hash gets wrong."""
    reference = Reference(cluster)
    reference.create("strides", ["shift INT", "size INT", "x BIGINT", "text VARCHAR"])
    rows = [(shift, size, n << shift, f"10.0.{n >> 8 & 255}.{n & 255}")
            for shift in (0, 8, 32, 46) for size in (1, 30, 700, 9000, 60_000) for n in range(size)]
    reference.append("strides", rows)
    reference.check("""SELECT shift, size, approx_count_distinct(x), approx_count_distinct(x::DOUBLE),
                              approx_count_distinct(text) FROM strides GROUP BY 1, 2""")
