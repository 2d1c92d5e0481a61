"""A long run, after tests/run has built what it needs:

    cd tests && ../.venv/bin/python -m relational --queries 100000
"""
import argparse
import random
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster
from postgres_oracle import running_postgres

from .forms import Forms
from .rounds import fuzz
from .tables import Twins

ROUND = 100  # queries


def main():
    parser = argparse.ArgumentParser(prog="python -m relational", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--queries", type=int, default=2000, help=f"in rounds of {ROUND}, each with tables of its own")
    parser.add_argument("--seed", type=int, default=random.randrange(10 ** 9), help="of the first round; the others count on")
    parser.add_argument("--threads", type=int, default=4, help="how many rounds to run side by side")
    parser.add_argument("--forms", dest="pair", action="store_const", const=Forms, default=Twins, help="also ask each query in its other forms")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[2] / "target/release/shardcount")
    options = parser.parse_args()
    seeds, total = range(options.seed, options.seed - -options.queries // ROUND), Counter()
    with (tempfile.TemporaryDirectory() as directory, Cluster(options.binary.resolve(), directory) as cluster,
          running_postgres() as postgres, ThreadPoolExecutor(options.threads) as pool):
        for failures, outcomes in pool.map(lambda seed: fuzz(cluster, postgres, seed, ROUND, options.pair), seeds):
            total += outcomes
            for failure in failures:
                print(failure, end="\n\n", flush=True)
    print(f"from seed {options.seed}: {dict(total)}")
    sys.exit(total["wrong"] > 0)


if __name__ == "__main__":
    main()
