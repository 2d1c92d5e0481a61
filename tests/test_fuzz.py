"""A short run of the fuzzer. `python -m fuzzer` makes long ones."""
import pytest

from conftest import running
from fuzzer.rounds import FLAGS, fuzz

# Keys that name every family but one. Only three members may see them all, and this seed freezes those very three.
CONFINED = {7: ("SELECT c1 AS k0, CASE WHEN (c0 < TIMESTAMP '2025-12-30 21:20:17.500683') THEN c1", (3, 8, 9))}


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    with running(binary, tmp_path_factory.mktemp("cluster"), flags=FLAGS) as started:
        yield started


@pytest.mark.parametrize("seed", range(10))
def test_random_queries_agree_with_duckdb(cluster, seed):
    failures, _ = fuzz(cluster, seed, queries=60, confined=CONFINED.get(seed))
    assert not failures, "\n\n".join(failures)
