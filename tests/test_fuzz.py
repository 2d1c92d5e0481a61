"""A short run of the fuzzer. `python -m fuzzer` makes long ones."""
import pytest

from conftest import running
from fuzzer.readings import Readings
from fuzzer.rounds import FLAGS, fuzz


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    with running(binary, tmp_path_factory.mktemp("cluster"), flags=FLAGS) as started:
        yield started


@pytest.mark.parametrize("seed", range(10))
def test_random_queries_agree_with_duckdb(cluster, seed):
    failures, _ = fuzz(cluster, seed, queries=60)
    assert not failures, "\n\n".join(failures)


@pytest.mark.parametrize("seed", range(10, 13))
def test_so_do_several_readings_of_one_aggregate(cluster, seed):
    failures, _ = fuzz(cluster, seed, queries=40, make=Readings)
    assert not failures, "\n\n".join(failures)
