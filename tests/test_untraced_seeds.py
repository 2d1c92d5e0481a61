"""Seeds of the simulation that are known to break a promise. Any change to the peers makes them other runs."""
import subprocess

import pytest

from known_issues import open_bug


@open_bug(1660, every_time=False)
@pytest.mark.parametrize("seed, mode", [(900341366, "--trash")])
def test_the_cluster_finishes_its_work(binary, seed, mode):
    run = subprocess.run([binary.with_name("simulate"), str(seed), mode], capture_output=True, text=True)
    assert run.returncode == 0, run.stdout
