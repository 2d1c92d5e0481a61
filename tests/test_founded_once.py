"""All the seeds come back with empty disks, to a cluster that has grown beyond them. And a founding that is interrupted."""
import json
import shutil
import subprocess
from pathlib import Path

import pytest

import test_host
from cluster import PATIENCE, eventually, program, refused
from installation import Installation, Tally, install, within  # noqa: F401
from known_issues import open_bug
from test_host import Fleet

SEEDS = range(14)
WAITING = "no seed knows of the cluster"
FOUNDING = "founding the cluster"


def drain_seeds(cluster):
    """Then the others have all that it takes to go on without them."""
    drain = lambda seed: cluster.request(f"/v1/peers/p{seed}/drain", "")
    for seed in SEEDS:
        eventually(lambda: [drain(seed)], "a drain")
    for seed in SEEDS:
        eventually(lambda: not any(drain(seed).values()), "a drained peer")
    return cluster


@pytest.fixture
def plan(binary, tmp_path_factory):
    """The files of a cluster whose peers have yet to start."""
    cluster = Installation(binary, tmp_path_factory.mktemp("plan"), 1, 14)
    cluster.lay_out()
    yield cluster
    cluster.stop()
    shutil.rmtree(cluster.directory)


def decides_to_wait(log):
    """What p0 does once all seeds have told it that they know of no cluster."""
    said = eventually(lambda: log.exists() and [line for line in log.read_text().splitlines() if WAITING in line or FOUNDING in line], "p0 to decide")
    return not any(FOUNDING in line for line in said)


def found(cluster, peer=0):
    return subprocess.run([cluster.binary, "found", "--config", cluster.file(peer)], capture_output=True, text=True, timeout=PATIENCE)


def test_seeds_with_a_file_from_before_the_founding_are_found_by_their_cluster(plan):
    original = plan.file(0).read_bytes()
    plan.restart(*SEEDS)
    plan.add_machine(20)
    tally = Tally(drain_seeds(plan))
    tally.add()
    plan.kill(*SEEDS)
    plan.file(0).write_bytes(original)
    plan.restart(*SEEDS, empty=True)
    tally.check(peer=0)


def test_seeds_with_a_file_from_before_the_founding_that_nobody_calls_found_nothing(plan):
    """As if the rest were down or cut off, or had removed them. To p0 a read-only file is just such a copy."""
    original, log = plan.file(0).read_bytes(), plan.directory / "logs/p0.log"
    plan.restart(*SEEDS)
    plan.kill(*SEEDS)
    plan.file(0).write_bytes(original)
    log.unlink()
    plan.restart(*SEEDS, empty=True, wait=False)
    assert decides_to_wait(log)
    assert not within(70, lambda: plan.ask("CREATE TABLE IF NOT EXISTS t (a INT, b INT)"))


def test_dev_founds_nothing_when_it_is_run_again_on_empty_disks(start_cluster):
    cluster = start_cluster()
    cluster.stop()
    shutil.rmtree(cluster.directory / "logs")
    for peer in cluster.peers:
        shutil.rmtree(peer["dir"])
    with program(cluster.binary, "dev", "--peers", len(SEEDS), "--dir", cluster.directory):
        assert decides_to_wait(cluster.directory / "logs/p0.log")


def test_seeds_that_nobody_calls_found_nothing(start_cluster):
    cluster = start_cluster()
    cluster.kill(*SEEDS)
    cluster.restart(*SEEDS[1:], empty=True, wait=False)
    shutil.rmtree(cluster.peers[0]["dir"])
    log = cluster.directory / "again.log"
    with open(log, "w") as file, program(*cluster.peers[0]["argv"], stderr=file):
        assert decides_to_wait(log)
        assert not within(13, lambda: FOUNDING in log.read_text())
        assert refused(cluster.ask, "CREATE TABLE t (a INT, b INT)", peer=1).code == "no_quorum"


def start_elsewhere(plan):
    """The peers' machines have their files, and nothing else that `init` wrote."""
    shutil.rmtree(plan.directory / "data", ignore_errors=True)
    plan.restart(*SEEDS, wait=False)
    return decides_to_wait(plan.directory / "logs/p0.log")


def test_found_refuses_to_found_again_on_an_empty_disk(plan):
    data = Path(plan.peers[0]["dir"])
    assert [found(plan).returncode for _ in range(2)] == [0, 0]
    shutil.rmtree(data)
    assert "was run for this cluster before" in found(plan).stderr
    assert not data.exists()


@pytest.mark.skipif(not shutil.which("strace"), reason="strace makes the lock fail")
def test_a_peer_that_cannot_lock_its_directory_does_not_start(plan):
    no_locks = ["strace", "-Df", "-o", "/dev/null", "-e", "trace=flock", "-e", "inject=flock:error=ENOLCK"]
    with program(*no_locks, plan.binary, "peer", "--config", plan.file(1), stderr=subprocess.PIPE, text=True) as peer:
        assert peer.wait(PATIENCE) == 1 and "cannot lock" in peer.stderr.read()


@pytest.mark.parametrize("parts", [["data"], pytest.param(["data", "config"], marks=open_bug(1023))], ids=["its_disk", "its_whole_machine"])
def test_an_image_of_p0_from_before_the_founding_founds_nothing(plan, parts):
    log = plan.directory / "logs/p0.log"
    images = {plan.directory / part: shutil.copytree(plan.directory / part, plan.directory / "image" / part) for part in parts}
    plan.restart(*SEEDS)
    eventually(lambda: any(plan.file(0).parent.glob("cluster-exists-*")), "the founding to be noted")
    plan.kill(*SEEDS)
    for part, image in images.items():
        shutil.rmtree(part)
        shutil.copytree(image, part)
    log.unlink()
    plan.restart(*SEEDS, wait=False)
    assert decides_to_wait(log)


def test_the_permit_of_found_lapses_with_the_boot_and_can_be_given_again(plan):
    """An image of the whole machine starts in just this state."""
    shutil.rmtree(plan.directory / "data")
    assert found(plan).returncode == 0
    [permit] = Path(plan.peers[0]["dir"]).glob("permit*")
    permit.write_text(permit.read_text().replace(Path("/proc/sys/kernel/random/boot_id").read_text(), "an earlier boot"))
    plan.restart(*SEEDS, wait=False)
    assert decides_to_wait(plan.directory / "logs/p0.log")
    assert found(plan).returncode == 0
    tally = Tally(plan)
    tally.add()
    tally.check()
    eventually(lambda: not any(permit.parent.glob("permit*")), "the permit to be used up")


def test_found_refuses_for_a_cluster_that_formed_without_it(plan):
    plan.restart(*SEEDS)
    eventually(lambda: any(plan.file(0).parent.glob("cluster-exists-*")), "the founding to be noted")
    plan.kill(0)
    shutil.rmtree(plan.peers[0]["dir"])
    assert "has formed before" in found(plan).stderr


def test_found_lets_p0_found_once(plan):
    assert start_elsewhere(plan)
    assert "not the first seed" in found(plan, 1).stderr
    assert found(plan).returncode == 0
    tally = Tally(plan)
    tally.add()
    tally.check()
    data = plan.directory / "data/p0"
    eventually(lambda: (data / "catalog/roster").exists() and not any(data.glob("permit*")), "the permit to be used up")
    assert "holds a cluster already" in found(plan).stderr


def test_a_permit_that_a_disk_hid_founds_nothing_once_that_disk_is_gone(plan):
    data, hidden, log = plan.directory / "data", plan.directory / "hidden", plan.directory / "logs/p0.log"
    data.rename(hidden)
    assert found(plan).returncode == 0
    plan.restart(*SEEDS)
    plan.kill(*SEEDS)
    shutil.rmtree(data)
    hidden.rename(data)
    log.unlink()
    plan.restart(*SEEDS, wait=False)
    assert decides_to_wait(log)


def test_found_voids_that_permit_for_a_peer_that_is_given_a_copy_of_its_file(plan, tmp_path):
    """As the shipped unit gives it."""
    data, hidden, installed = plan.directory / "data", plan.directory / "hidden", tmp_path / "peer.json"
    shutil.copy(plan.file(0), installed)
    installed.chmod(0o640)
    data.rename(hidden)
    for _ in range(2):
        subprocess.run([plan.binary, "found", "--config", installed], check=True, timeout=PATIENCE)
    assert installed.stat().st_mode & 0o777 == 0o640
    assert json.loads(plan.file(0).read_text()).items() <= json.loads(installed.read_text()).items()
    shutil.copy(installed, plan.file(0))
    shutil.rmtree(data)
    hidden.rename(data)
    plan.restart(*SEEDS, wait=False)
    assert decides_to_wait(plan.directory / "logs/p0.log")


def test_found_permits_though_it_cannot_write_to_the_file(plan):
    """Not even root can mark a pipe."""
    shutil.rmtree(plan.directory / "data")
    argv = [plan.binary, "found", "--config", "/dev/fd/0"]
    said = subprocess.run(argv, input=plan.file(0).read_text(), capture_output=True, text=True, check=True, timeout=PATIENCE)
    assert "Cannot write /dev/fd/0:" in said.stderr
    plan.restart(*SEEDS)


def test_p0_gets_its_directory_after_init_and_leaves_no_permit_outside_it(plan):
    data = plan.directory / "data"
    (data / "p0").mkdir()
    plan.restart(*SEEDS)
    eventually(lambda: not any(data.rglob("permit*")), "the permit to be used up")


def test_init_leaves_no_permit_for_a_cluster_that_spans_machines(binary, tmp_path):
    argv = [binary, "init", "--out", tmp_path, "--data", tmp_path / "data", "--machines", "127.0.0.1,192.0.2.1", "--peers-per-machine", "7"]
    assert "shardcount found" in subprocess.run(argv, capture_output=True, text=True, check=True, timeout=PATIENCE).stdout
    assert not (tmp_path / "data").exists()


@open_bug(248)
def test_a_plan_from_another_machine_forms_once_its_peers_start(plan):
    assert not start_elsewhere(plan)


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


@pytest.mark.parametrize("step", ["started", FOUNDING, "running Raft"])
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
