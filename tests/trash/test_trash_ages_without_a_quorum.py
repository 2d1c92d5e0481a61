"""The trash's period is counted while the cluster runs (181). In the control all peers are off for as long."""
import time

import pytest

from cluster import eventually
from core_tools import attempt
from installation import Tally


@pytest.mark.parametrize("case", ["five_voters_paused", "control"])
def test_an_outage_does_not_use_up_the_trash(start_cluster, case):
    cluster = start_cluster(flags=["--trash-seconds", 35])
    eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
    tally = Tally(cluster)
    tally.add()
    voters = [int(name[1:]) for name in cluster.status()["catalog"]["voters"]]
    off = cluster.healthy() if case == "control" else cluster.most_dispensable(5, voters)
    cluster.ask(cluster.dated("DROP TABLE numbers"))
    time.sleep(5)  # it ages only from the next tick on
    stop, resume = (cluster.kill, cluster.restart) if case == "control" else (cluster.freeze, cluster.thaw)
    stop(*off)
    assert case == "control" or attempt(cluster.ask, "UNDROP TABLE numbers") == "no_quorum"
    time.sleep(40)
    resume(*off)
    time.sleep(12)
    eventually(lambda: cluster.ask("UNDROP TABLE numbers"), "the table")
    tally.check()
