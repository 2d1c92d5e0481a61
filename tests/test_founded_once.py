"""All the seeds come back with empty disks, to a cluster that has grown beyond them. And a founding that is interrupted."""
import json
import shutil
import time

import pytest

import test_host
from cluster import eventually, refused
from installation import Installation, Tally, install, within  # noqa: F401
from known_issues import open_bug
from test_host import Fleet

SEEDS = range(14)
LISTENING = 10  # seconds for which a founder waits for a call, if its file does not say that the cluster exists


def drain_seeds(cluster):
    """Then the others have all that it takes to go on without them."""
    drain = lambda seed: cluster.request(f"/v1/peers/p{seed}/drain", "")
    for seed in SEEDS:
        eventually(lambda: [drain(seed)], "a drain")
    for seed in SEEDS:
        eventually(lambda: not any(drain(seed).values()), "a drained peer")
    return cluster


def forget_the_founding(cluster):
    cluster.file(0).write_text(json.dumps(json.loads(cluster.file(0).read_text()) | {"founded": False}))


def test_seeds_with_a_file_from_before_the_founding_are_found_by_their_cluster(install):
    cluster = install(1, 14)
    cluster.add_machine(20)
    tally = Tally(drain_seeds(cluster))
    tally.add()
    cluster.kill(*SEEDS)
    forget_the_founding(cluster)
    cluster.restart(*SEEDS, empty=True)
    tally.check(peer=0)
    assert json.loads(cluster.file(0).read_text())["founded"]


def test_invite_notes_that_the_cluster_exists(install):
    cluster = install(1, 14)
    forget_the_founding(cluster)
    cluster.add_machine()
    assert json.loads(cluster.file(0).read_text())["founded"]


def test_seeds_that_nobody_calls_found_nothing(start_cluster):
    """As if the rest were down or cut off, or had removed them."""
    cluster = start_cluster()
    cluster.kill(*SEEDS)
    cluster.restart(*SEEDS, empty=True, wait=False)
    eventually(lambda: all(map(cluster.listens, SEEDS)), "the seeds to start")
    time.sleep(LISTENING + 3)
    assert refused(cluster.ask, "CREATE TABLE t (a INT, b INT)").code == "no_quorum"


@open_bug(240)
def test_seeds_with_a_file_from_before_the_founding_that_nobody_calls_found_nothing(install):
    cluster = install(1, 14)
    cluster.kill(*SEEDS)
    forget_the_founding(cluster)
    cluster.restart(*SEEDS, empty=True, wait=False)
    assert not within(LISTENING + 60, lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (a INT, b INT)"))


def test_a_founder_with_all_the_seeds_returns_from_a_copy_of_its_config(binary, tmp_path, monkeypatch):
    monkeypatch.setattr(test_host, "MACHINES", 1)
    with Fleet(binary, tmp_path) as fleet:
        def start(machines, peers):
            monkeypatch.setattr(test_host, "PEERS", peers)
            for machine in machines:
                fleet.start(machine, "--threads", 1)
            return fleet.client(machines)

        start([0], len(SEEDS))
        backup = shutil.copytree(tmp_path / "0/config", tmp_path / "backup")
        tally = Tally(drain_seeds(start(range(1, 6), 4)))
        tally.add()
        fleet.stop(0)
        shutil.rmtree(tmp_path / "0")
        shutil.copytree(backup, tmp_path / "0/config")
        tally.cluster = start([0], len(SEEDS))
        tally.check()


@pytest.mark.parametrize("step", ["no seed knows of a cluster", "founding the cluster", "running Raft"])
def test_a_founder_that_is_killed_as_it_founds_goes_on(install, monkeypatch, step):
    restart = Installation.restart

    def interrupted(cluster, *peers):
        restart(cluster, *peers, wait=False)
        eventually(lambda: step in (cluster.directory / "logs/p0.log").read_text(), "that step")
        cluster.kill(0)
        restart(cluster, 0)

    monkeypatch.setattr(Installation, "restart", interrupted)
    tally = Tally(install(1, 14))
    tally.add()
    tally.check()
