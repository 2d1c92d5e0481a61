"""A long run, after tests/run has built what it needs:

    cd tests && ../.venv/bin/python -m fuzzer --queries 100000 --clusters 4
"""
import argparse
import random
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from cluster import Cluster

from .queries import Queries
from .readings import Readings
from .rounds import FLAGS, fuzz

ROUND = 200  # queries


def work(binary, peers, make, seeds):
    failed = 0
    with tempfile.TemporaryDirectory() as directory, Cluster(binary, directory, peers, FLAGS) as cluster:
        for seed in seeds:
            failures, routes = fuzz(cluster, seed, ROUND, threads=8, make=make)
            failed += len(failures)
            print(*failures, f"seed {seed}: {ROUND - len(failures)} of {ROUND} agree; {dict(routes)}", sep="\n\n", flush=True)
    return failed


def main():
    parser = argparse.ArgumentParser(prog="python -m fuzzer", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--queries", type=int, default=2000, help=f"in rounds of {ROUND}, each with a table of its own")
    parser.add_argument("--seed", type=int, default=random.randrange(10 ** 9), help="of the first round; the others count on")
    parser.add_argument("--clusters", type=int, default=1, help="how many to run side by side")
    parser.add_argument("--peers", type=int, default=14, help="in each cluster")
    parser.add_argument("--readings", dest="make", action="store_const", const=Readings, default=Queries, help="read each aggregate several times")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[2] / "target/release/shardcount")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed - -options.queries // ROUND)
    shares = [seeds[i::options.clusters] for i in range(options.clusters)]
    with ProcessPoolExecutor(options.clusters) as pool:
        failed = sum(pool.map(partial(work, options.binary.resolve(), options.peers, options.make), shares))
    print(f"{failed} of {len(seeds) * ROUND} queries went wrong, from seed {options.seed}")
    sys.exit(failed > 0)


if __name__ == "__main__":
    main()
