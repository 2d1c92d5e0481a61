"""Seeds of the simulation that show open bugs. Any change to what peers do may give them other faults."""
import subprocess

import pytest

from cluster import PATIENCE
from known_issues import open_bug


@pytest.mark.parametrize("seed", [
    pytest.param(150, marks=open_bug(416, every_time=False)),
    pytest.param(8100035, marks=open_bug(416, every_time=False)),
])
def test_every_promise_holds(binary, seed):
    done = subprocess.run([binary.with_name("simulate"), str(seed), "--alter"], capture_output=True, text=True, timeout=4 * PATIENCE)
    assert done.returncode == 0, done.stdout
