"""A load whose requests are all slow."""
import subprocess
import time

from cluster import PATIENCE
from test_horizon import gateway


def test_a_load_has_several_appends_under_way_when_each_request_is_slow(cluster):
    cluster.ask("CREATE TABLE t (n BIGINT, w VARCHAR)")
    starts, delay = [], 0.1

    def hold(path):
        if "sequence=" in path:
            starts.append(time.monotonic())
        time.sleep(delay)

    with gateway(cluster, hold) as address:
        argv = [cluster.binary, "load", "t", "-", "--format", "csv", "--batch-rows", "1", "--peer", address, "--token", cluster.token]
        subprocess.run(argv, input="n\n" + "1\n" * 12, text=True, capture_output=True, check=True, timeout=PATIENCE)
    assert len(starts) == 12
    assert min(later - earlier for earlier, later in zip(starts, starts[1:])) < delay
