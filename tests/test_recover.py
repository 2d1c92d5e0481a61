"""Restarting a catalog that has lost too many voters."""
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import PATIENCE, eventually, refused
from known_issues import BugShown, open_bug, shows_the_bug


def operate(cluster, *words):
    command = [cluster.binary, *words, "--cluster", cluster.directory]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)


def test_only_an_operator_can_give_up_a_lost_majority(start_cluster):
    cluster = start_cluster(peers=28, flags=["--cell-size", 14])
    lost = [int(voter[1:]) for voter in cluster.status()["catalog"]["voters"]]
    # Four voters in one cell and three in the other: the catalog's majority, but no stripe's ten.
    cells = {peer: cluster.status(peer=peer)["cell"] for peer in lost}
    lost = sorted(lost, key=cells.get)
    lost = lost[:4] + lost[-3:]
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    for _ in range(28):
        cluster.deliver("t", "a,b\n" + "1,2\n" * 50)
    survivor = ["--peer", cluster.peers[next(peer for peer in range(28) if peer not in lost)]["http"]]
    assert "nothing to recover" in operate(cluster, "recover", "--accept-loss", *survivor).stderr

    cluster.kill(*lost[2:])
    assert refused(cluster.ask, "CREATE TABLE u (a INT, b INT)").code == "no_quorum"
    assert refused(cluster.ask, "SELECT count(*) FROM t").code == "no_quorum"
    assert "nothing can be committed" in cluster.command("status", ok=False)
    cluster.kill(*lost[:2])
    assert refused(cluster.ask, "SELECT count(*) FROM t").code == "no_quorum"
    assert "no majority" in cluster.command("status", ok=False)
    assert "--accept-loss" in operate(cluster, "recover", *survivor).stderr
    recovery = operate(cluster, "recover", "--accept-loss", *survivor)
    assert recovery.returncode == 0 and all(f"p{peer}" in recovery.stdout for peer in lost), recovery.stderr
    assert eventually(lambda: cluster.rows("SELECT count(*) FROM t"), "an answer") == [[1400]]
    cluster.restart(*lost, empty=True)
    cluster.await_whole()
    cluster.deliver("t", "a,b\n1,2\n")
    assert cluster.rows("SELECT count(*) FROM t") == [[1401]]


@open_bug(206, raises=BugShown)
def test_over_half_of_the_peers_are_enough(start_cluster):
    cluster = start_cluster()
    cluster.await_whole()
    lost = [int(voter[1:]) for voter in cluster.status()["catalog"]["voters"][:6]]
    cluster.kill(*lost)
    survivor = cluster.peers[next(peer for peer in range(14) if peer not in lost)]["http"]
    recovery = operate(cluster, "recover", "--accept-loss", "--peer", survivor)
    with shows_the_bug():
        assert recovery.returncode == 0, recovery.stderr


def lose_five_voters(cluster):
    """Their catalog files are gone for good, and no fragment is. Returns the peers that never voted."""
    voters = [int(voter[1:]) for voter in cluster.status()["catalog"]["voters"]]
    cluster.kill(*voters[:5])
    for peer in voters[:5]:
        shutil.rmtree(Path(cluster.peers[peer]["dir"], "catalog"))
    cluster.restart(*voters[:5], wait=False)
    return [peer for peer in cluster.healthy() if peer not in voters]


def recover_at(cluster, peer):
    return operate(cluster, "recover", "--accept-loss", "--peer", cluster.peers[peer]["http"])


def test_of_two_recoveries_at_once_exactly_one_succeeds(start_cluster):
    cluster = start_cluster(peers=18)
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    snapshot = cluster.deliver("t", "a,b\n1,2\n")["snapshot"]
    with ThreadPoolExecutor() as pool:
        outcomes = pool.map(lambda peer: recover_at(cluster, peer), lose_five_voters(cluster)[:2])
        winner, loser = sorted(outcomes, key=lambda outcome: outcome.returncode)
    assert winner.returncode == 0, winner.stderr
    assert loser.returncode != 0 and "recover" in loser.stderr
    for rows, peer in enumerate(cluster.healthy(), 2):
        acknowledged = cluster.deliver("t", "a,b\n1,2\n", peer=peer)["snapshot"]
        answer = eventually(lambda: cluster.ask("SELECT count(*) FROM t"), "an answer")
        assert snapshot < acknowledged <= answer["snapshot"] and answer["rows"] == [[rows]]
        snapshot = answer["snapshot"]


def test_while_the_catalog_is_down_only_a_valid_administrator_can_recover(start_cluster):
    cluster = start_cluster(peers=16)
    root = cluster.token
    heir, analyst = (
        operate(cluster, "token", "create", role, "--role", role).stdout.strip() for role in ["admin", "read"]
    )
    assert operate(cluster, "token", "revoke", "root").returncode == 0
    cluster.token = heir
    voters = [int(voter[1:]) for voter in cluster.status()["catalog"]["voters"]]
    kept, emptied = [peer for peer in cluster.healthy() if peer not in voters][:2]
    for peer in cluster.healthy():
        cluster.ask("SELECT 1", peer=peer)
    # The tokens are saved in the background.
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n1,2\n")
    cluster.kill(*cluster.healthy())
    for peer in voters[:5]:
        shutil.rmtree(Path(cluster.peers[peer]["dir"], "catalog"))
    cluster.restart(emptied, empty=True, wait=False)
    cluster.restart(*cluster.dead.copy(), wait=False)
    eventually(lambda: all(map(cluster.listens, cluster.healthy())), "all to listen")

    def recover(peer, token):
        return cluster.request("/v1/catalog/recover", "{}", peer=peer, token=token)

    with ThreadPoolExecutor(8) as pool:
        recoveries = [pool.submit(refused, recover, peer, token) for peer in [kept, emptied] for token in [root, analyst]]
        metrics = [pool.submit(refused, cluster.request, "/metrics", peer=peer, token=root) for peer in [kept, emptied]]
    assert [refusal.result().code for refusal in recoveries] == ["unauthorized", "forbidden"] * 2
    assert {refusal.result().code for refusal in metrics} <= {"unauthorized", "no_quorum"}
    assert "shardcount_snapshot" in cluster.request("/metrics", peer=kept, token=analyst)

    recover(emptied, heir)
    assert eventually(lambda: cluster.rows("SELECT count(*) FROM t", peer=emptied), "an answer") == [[1]]
    assert refused(cluster.ask, "SELECT 1", peer=emptied, token=root).code == "unauthorized"
    cluster.await_whole()
