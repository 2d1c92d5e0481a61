"""Every voter loses its log. The best that is left is that of a former voter, which is neither a seed nor an arbiter."""
import json
import shutil
from pathlib import Path

import pytest

from cluster import eventually
from installation import Tally, install  # noqa: F401


def drain_voter(cluster, voter):
    """Returns the peer that has taken over its vote."""
    before = set(cluster.voters())
    cluster.command("drain", f"p{voter}")
    [successor] = eventually(lambda: set(cluster.voters()) - before, "a new voter")
    for peer in cluster.healthy():
        eventually(lambda: f"p{voter}" not in cluster.status(peer=peer)["catalog"]["voters"], "all to know the voters")
    return successor


@pytest.mark.parametrize("named_by", ["the view", "an older log"])
def test_recover_takes_the_log_of_a_drained_peer(install, named_by):
    cluster = install(17)
    old, gone, *_ = cluster.voters()
    drain_voter(cluster, old)
    best = drain_voter(cluster, gone)
    cluster.kill(gone)
    tally = Tally(cluster)
    tally.add()
    drain_voter(cluster, best)
    lost = cluster.voters()
    [asked] = set(cluster.healthy()) - {old, best, *lost}

    # As if it had been invited later. Its only seed has an old log, or will have none.
    cluster.kill(asked)
    file = json.loads(cluster.file(asked).read_text())
    file["peer"]["seeds"] = [seed for seed in file["peer"]["seeds"] if seed[0] == (lost[0] if named_by == "the view" else old)]
    cluster.file(asked).write_text(json.dumps(file))
    if named_by == "the view":
        cluster.restart(asked)
    cluster.kill(*lost)
    catalog = lambda peer: Path(cluster.peers[peer]["dir"], "catalog")
    for voter in lost:
        shutil.rmtree(catalog(voter))
    cluster.restart(*cluster.dead - {gone}, wait=False)
    eventually(lambda: all((catalog(peer) / "roster").exists() and cluster.listens(peer) for peer in cluster.healthy()), "all to be back")

    assert cluster.request("/v1/catalog/recover", "{}", peer=asked)["source"] == f"p{best}"
    tally.check(peer=asked)
