"""Seeds of the simulation that once broke a promise. Any change to the peers makes them other runs, which must keep every promise."""
import subprocess

import pytest


@pytest.mark.parametrize("seed, mode", [(900341366, "--trash")])
def test_the_cluster_finishes_its_work(binary, seed, mode):
    run = subprocess.run([binary.with_name("simulate"), str(seed), mode], capture_output=True, text=True)
    assert run.returncode == 0, run.stdout
