"""Every voter loses its log. The best that is left is that of a former voter, which is neither a seed nor an arbiter."""
import json
import shutil
import time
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


@pytest.mark.parametrize("restarted", [False, True])
def test_recover_takes_the_log_of_a_drained_peer_that_joined_after_the_other_logs_end(install, restarted):
    cluster = install(14)
    old, gone, *_ = voters_without(cluster)
    # Neither its log nor its panel will name a newcomer.
    cluster.kill(old)
    for _ in range(3):
        cluster.add_machine()
    drain_voter(cluster, old)
    # One founder had no vote, so one of the two goes to a newcomer.
    best = max(drain_voter(cluster, gone))
    cluster.kill(gone)
    tally = Tally(cluster)
    tally.add()
    lost = drain_voter(cluster, best)
    [asked] = set(cluster.healthy()) - {best, *lost}
    catalog = lambda peer: Path(cluster.peers[peer]["dir"], "catalog")
    # The arbiters learn only a moment later that the change of the panel is over.
    names = lambda file, peer: f"{cluster.machines[peer]}:".encode() in (catalog(asked) / file).read_bytes()
    eventually(lambda: all(names(file, lost[0]) and not names(file, best) for file in ["panels", "roster"]), "it to be forgotten")

    # As if it had been invited first, since a newcomer's seeds include those before it.
    file = json.loads(cluster.file(asked).read_text())
    file["peer"]["seeds"] = [seed for seed in file["peer"]["seeds"] if seed[0] != best]
    cluster.file(asked).write_text(json.dumps(file))
    cluster.kill(*lost, *[asked] * restarted)
    for voter in lost:
        shutil.rmtree(catalog(voter))
    cluster.restart(*cluster.dead - {gone}, wait=False)
    eventually(lambda: all((catalog(peer) / "roster").exists() and cluster.listens(peer) for peer in cluster.healthy()), "all to be back")

    assert cluster.request("/v1/catalog/recover", "{}", peer=asked)["source"] == f"p{best}"
    tally.check(peer=asked)


def test_recover_is_not_refused_while_every_peer_answers(install):
    """Only newcomers without a vote have the newest panel."""
    cluster = install(14)
    old, *others = voters = voters_without(cluster)
    retired = [*set(range(14)) - set(voters), *others[:3]]
    cluster.kill(old)
    for _ in range(6):
        cluster.add_machine()
    for peer in [*retired, old]:
        cluster.command("drain", f"p{peer}")
    cluster.kill(*retired)
    lost = voters_without(cluster, old)

    cluster.kill(*lost)
    catalog = lambda peer: Path(cluster.peers[peer]["dir"], "catalog")
    for voter in lost:
        shutil.rmtree(catalog(voter))
    cluster.restart(old, *lost, wait=False)
    eventually(lambda: all((catalog(peer) / "roster").exists() and cluster.listens(peer) for peer in cluster.healthy()), "all to be back")
    assert cluster.request("/v1/catalog/recover", "{}", peer=lost[0])["source"] == f"p{old}"


@pytest.mark.parametrize("added", [0, 14], ids=["retired", "replaced"])
def test_two_peers_restart_soon_after_a_recovery(install, added):
    """The log that is kept lists peers as up that have been retired since."""
    cluster = install(27)
    old, *_ = voters = voters_without(cluster)
    retired = sorted(set(range(27)) - set(voters))[:12]
    cluster.kill(old)
    for _ in range(added):
        cluster.add_machine()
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

    # The panel is looked at within this time, and the retired peers are not yet marked as down.
    time.sleep(2)
    cluster.kill(*lost[:2])
    cluster.restart(*lost[:2], wait=False)
    eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS numbers (n BIGINT, word VARCHAR)", timeout_ms=3000), "a commit")
