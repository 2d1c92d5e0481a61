"""Promises 23, 48 and 170: appends go on while 14 machines are up and can store them."""
import time

import pytest

from cluster import eventually
from installation import Tally, install, within  # noqa: F401
from record_tools import outcomes

ROW = "n,word\n1,w\n"


def appends(cluster):
    counts = outcomes(lambda peer: cluster.append("numbers", ROW, peer=peer), cluster.healthy()[:3], seconds=8, pause=0.3)
    print({key: cluster.status()[key] for key in ("peers", "stripes")})
    return set(counts)


@pytest.mark.parametrize("drains", [True, False], ids=["drain", "control"])
def test_one_machine_is_down_and_another_is_drained(install, drains):
    cluster = install(15, 2)
    Tally(cluster).add(times=3)
    cluster.kill(*cluster.on(14))
    time.sleep(8)
    have_ended = lambda: not [peer for peer in cluster.on(13) * drains if any(cluster.request(f"/v1/peers/p{peer}/drain", "").values())]
    within(20, have_ended)
    assert appends(cluster) == {"ok"}
    cluster.restart(*cluster.on(14))
    eventually(have_ended, "the drains to end")
