"""The peer that runs `recover` is paused for three seconds just after its catalog starts."""
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from test_lost_log import voters_of


def test_a_recovery_goes_on_after_a_pause(start_cluster):
    cluster = start_cluster(peers=20)
    voters = voters_of(cluster)
    operator = next(peer for peer in range(20) if peer not in voters)
    log = cluster.directory / f"logs/p{operator}.log"
    cluster.kill(*voters[:5])
    with ThreadPoolExecutor() as pool:
        recovery = pool.submit(eventually, lambda: cluster.request("/v1/catalog/recover", "{}", peer=operator), "a recovery")
        while "running Raft last=T2147483648" not in log.read_text() and not recovery.done():
            time.sleep(0.002)
        time.sleep(0.1)
        with cluster.while_frozen(operator):
            time.sleep(3)
    eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (a INT, b INT)", timeout_ms=3000), "a commit")
