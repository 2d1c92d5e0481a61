"""Promise 5: a producer's latest append, sent again, gets the first reply while the catalog commits, however slowly."""
import time

import pytest

from core_tools import attempt


@pytest.mark.parametrize("far, dead", [(4, 1), (3, 1), (5, 0), (-1, 1)],
                         ids=["four_far_voters", "control_three", "control_nobody_dead", "far_writer"])
def test_a_retry_gets_the_first_reply(start_cluster, far, dead):
    cluster = start_cluster(flags=["--drag", "--grace-seconds", 900])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    catalog = cluster.status()["catalog"]
    asked = int(catalog["leader"][1:])
    voters = [int(voter[1:]) for voter in catalog["voters"] if voter != catalog["leader"]]
    asked = voters[-1] if far < 0 else asked
    send = lambda: cluster.append("t", "a,b\n5,2\n", producer="w", sequence=1, peer=asked)
    first = send()
    cluster.kill(*voters[:dead])
    for peer in cluster.healthy():
        cluster.drag(peer, sync_ms=600)
    for peer in voters[dead:][:far] if far > 0 else [asked]:
        cluster.drag(peer, round_trip_ms=600, sync_ms=600)
    time.sleep(4)
    cluster.ask("CREATE TABLE the_catalog_commits (a INT, b INT)", peer=asked)
    retries = [attempt(send) for _ in range(4)]
    assert retries == [first] * 4, str(retries)
