"""A blackout comes just after a recovery, and at most four peers stay away."""
import shutil
import time
from pathlib import Path

import pytest

from cluster import eventually
from installation import install, within  # noqa: F401
from test_recover_finds_the_best_log import voters_without


@pytest.mark.parametrize("peers, retirees", [(19, 4), (15, 0)], ids=["retired_arbiters", "few_voters"])
def test_the_cluster_serves_again(install, peers, retirees):
    cluster = install(peers)
    old, *_ = voters = voters_without(cluster)
    retired = sorted(set(range(peers)) - set(voters))[:retirees]
    cluster.kill(old)
    for peer in [*retired, old]:
        cluster.command("drain", f"p{peer}")
    cluster.kill(*retired)
    lost = voters_without(cluster, old)
    asked = min(set(cluster.healthy()) - set(lost))
    cluster.kill(*lost)
    catalog = lambda peer: Path(cluster.peers[peer]["dir"], "catalog")
    for voter in lost:
        shutil.rmtree(catalog(voter))
    cluster.restart(old, *lost, wait=False)
    eventually(lambda: all((catalog(peer) / "roster").exists() and cluster.listens(peer) for peer in cluster.healthy()), "all to be back")
    cluster.request("/v1/catalog/recover", "{}", peer=asked)

    time.sleep(2)
    voters, living = cluster.voters(), cluster.healthy()
    cluster.kill(*living)
    away = sorted(lost, key=lambda peer: peer in voters)[:3] if retired else voters[-1:]
    cluster.restart(*set(living) - set(away), wait=False)
    assert within(25, lambda: cluster.ask("CREATE TABLE IF NOT EXISTS numbers (n BIGINT, word VARCHAR)", timeout_ms=3000))
