"""Every voter loses its log. The best that is left is that of a former voter, which is neither a seed nor an arbiter."""
import json
import shutil
from pathlib import Path

import pytest

from cluster import eventually
from installation import Tally, install  # noqa: F401


def voters_without(cluster, drained=None):
    """The 13 voters, once all peers name the same."""

    def agreed():
        first, *others = ({int(name[1:]) for name in cluster.status(peer=peer)["catalog"]["voters"]} for peer in cluster.healthy())
        return len(first) == 13 and drained not in first and all(it == first for it in others) and sorted(first)

    return eventually(agreed, "all to know the voters")


def drain_voter(cluster, voter):
    """Returns the voters that are left, with the one that has taken over."""
    cluster.command("drain", f"p{voter}")
    return voters_without(cluster, voter)


@pytest.mark.parametrize("named_by", ["the view", "an older log"])
def test_recover_takes_the_log_of_a_drained_peer(install, named_by):
    cluster = install(17)
    old, gone, *_ = voters_without(cluster)
    known_to_old = drain_voter(cluster, old)
    [best] = set(drain_voter(cluster, gone)) - set(known_to_old)
    cluster.kill(gone)
    tally = Tally(cluster)
    tally.add()
    lost = drain_voter(cluster, best)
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
