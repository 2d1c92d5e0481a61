"""A long run: cd tests && ../.venv/bin/python -m scalars --seeds 100"""
import argparse
import sys
import tempfile
from pathlib import Path

from cluster import Cluster
from postgres_oracle import running_postgres

from . import fuzz

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--binary", default=Path(__file__).parents[2] / "target/release/shardcount")
parser.add_argument("--first", type=int, default=1000, help="the first seed")
parser.add_argument("--seeds", type=int, default=8)
options = parser.parse_args()

with tempfile.TemporaryDirectory() as directory, Cluster(options.binary, directory) as cluster, running_postgres() as postgres:
    agreed, refused, wrong = fuzz(cluster, postgres, range(options.first, options.first + options.seeds))
print(*wrong, f"most refused: {refused.most_common(12)}", sep="\n")
print(f"{agreed.total()} values agreed, {refused.total()} were refused, {len(wrong)} were wrong")
sys.exit(bool(wrong))
