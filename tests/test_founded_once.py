"""All the seeds come back with empty disks, to a cluster that has grown beyond them. And a founding that is interrupted."""
import json
import shutil
import socket
import subprocess

import pytest

import test_host
from cluster import PATIENCE, Cluster, eventually, program, refused
from installation import Installation, Tally, within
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


def start_unasked(plan):
    """Says whether p0 waits."""
    plan.founds = False
    plan.restart(*SEEDS, wait=False)
    return decides_to_wait(plan.directory / "logs/p0.log")


def test_status_before_the_founding_says_what_to_do(plan):
    assert start_unasked(plan)
    said = plan.command("status", ok=False)
    assert "no_quorum" in said and "Only if the cluster is new, then run `shardcount found" in said


@pytest.mark.skipif(not shutil.which("strace"), reason="strace makes the lock fail")
def test_a_peer_that_cannot_lock_its_directory_does_not_start(plan):
    no_locks = ["strace", "-Df", "-o", "/dev/null", "-e", "trace=flock", "-e", "inject=flock:error=ENOLCK"]
    with program(*no_locks, plan.binary, "peer", "--config", plan.file(1), stderr=subprocess.PIPE, text=True) as peer:
        assert peer.wait(PATIENCE) == 1 and "cannot lock" in peer.stderr.read()


@pytest.mark.parametrize("parts", [["data"], ["data", "config"]], ids=["its_disk", "its_whole_machine"])
def test_an_image_of_p0_from_before_the_founding_founds_nothing(plan, parts):
    """The image is taken at the last moment: p0 has been asked, and waits for one more seed."""
    log = plan.directory / "logs/p0.log"
    plan.restart(*SEEDS[:-1], wait=False)
    with plan.while_frozen(*SEEDS[:-1]):
        images = {plan.directory / part: shutil.copytree(plan.directory / part, plan.directory / "image" / part) for part in parts}
    plan.restart(SEEDS[-1])
    plan.kill(*SEEDS)
    for part, image in images.items():
        shutil.rmtree(part)
        shutil.copytree(image, part)
    log.unlink()
    plan.restart(*SEEDS, wait=False)
    assert decides_to_wait(log)


def test_the_request_ends_with_p0s_process_and_can_be_made_again(plan):
    plan.founds = False
    plan.restart(*SEEDS[:-1], wait=False)
    asked = plan.found()
    assert asked.returncode == 0 and "p13. Run this again if p0 restarts" in asked.stdout
    plan.kill(0)
    plan.restart(0, SEEDS[-1], wait=False)
    assert decides_to_wait(plan.directory / "logs/p0.log")
    assert plan.found().returncode == 0
    tally = Tally(plan)
    tally.add()
    tally.check()


def test_found_says_to_start_p0_first_and_leaves_nothing_behind(plan):
    before = {file: file.read_bytes() for file in plan.directory.rglob("*") if file.is_file()}
    asked = plan.found()
    assert asked.returncode == 1 and "and then run `shardcount found` again" in asked.stderr
    assert {file: file.read_bytes() for file in plan.directory.rglob("*") if file.is_file()} == before
    assert start_unasked(plan)


def test_found_lets_p0_found_once(plan):
    assert start_unasked(plan)
    assert "not the first seed" in plan.found(1).stderr
    assert plan.found().returncode == 0
    tally = Tally(plan)
    tally.add()
    assert "exists already" in plan.found().stderr
    plan.kill(0)
    plan.restart(0, empty=True, wait=False)
    assert "exists already" in plan.found().stderr
    tally.check(peer=0)


def test_only_p0s_own_key_can_ask(plan, binary, tmp_path):
    assert start_unasked(plan)
    other = Installation(binary, tmp_path, 1, 14)
    other.lay_out()
    file = json.loads(other.file(0).read_text())
    file["peer"]["listen"] = json.loads(plan.file(0).read_text())["peer"]["listen"]
    other.file(0).write_text(json.dumps(file))
    assert other.found().returncode == 1
    assert decides_to_wait(plan.directory / "logs/p0.log")


def test_found_needs_to_write_no_file(plan):
    """Not even root can write to a pipe."""
    assert start_unasked(plan)
    argv = [plan.binary, "found", "--config", "/dev/fd/0"]
    subprocess.run(argv, input=plan.file(0).read_text(), text=True, check=True, timeout=PATIENCE)
    Tally(plan).add()


@pytest.mark.parametrize("machines", ["127.0.0.1,192.0.2.1", "127.0.0.1,127.0.0.2"])
def test_init_says_to_run_found_and_writes_nothing_for_it(binary, tmp_path, machines):
    argv = [binary, "init", "--out", tmp_path, "--data", tmp_path / "data", "--machines", machines, "--peers-per-machine", "7"]
    assert "shardcount found" in subprocess.run(argv, capture_output=True, text=True, check=True, timeout=PATIENCE).stdout
    assert not (tmp_path / "data").exists()


def test_dev_that_was_killed_before_the_founding_makes_a_cluster_when_it_is_run_again(binary, tmp_path):
    with program(binary, "dev", "--peers", len(SEEDS), "--dir", tmp_path):
        eventually((tmp_path / "config").exists, "its files", every=0.0002)
    with Cluster(binary, tmp_path) as cluster:
        Tally(cluster).add()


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
def test_a_founder_that_is_killed_as_it_founds_goes_on(plan, step):
    """It is asked again, as `found` says. Once its log is on its disk it needs no request."""
    plan.founds = False
    plan.restart(*SEEDS, wait=False)
    with program(plan.binary, "found", "--config", plan.file(0)):
        eventually(lambda: step in (plan.directory / "logs/p0.log").read_text(), "that step", every=0.001)
        plan.kill(0)
    plan.founds = step != "running Raft"
    plan.restart(0)
    tally = Tally(plan)
    tally.add()
    tally.check()
    eventually(lambda: plan.status()["catalog"]["complete"], "all voters")


def test_a_founding_host_that_is_killed_before_the_founding_says_what_to_run(binary, tmp_path, monkeypatch):
    monkeypatch.setattr(test_host, "MACHINES", 2)
    monkeypatch.setattr(test_host, "PEERS", 7)
    with Fleet(binary, tmp_path) as fleet:
        fleet.start(0)
        with socket.create_server((f"{fleet.subnet}.2", 7400)):
            fleet.start(1)
            assert fleet.hosts[1].wait(PATIENCE), "one of its seeds cannot listen"
        fleet.stop(0)
        for machine in range(2):
            fleet.start(machine)
        advice = next(line for line in fleet.hosts[0].stderr if "never formed" in line)
        subprocess.run([binary, *advice.split("`")[1].split()[1:]], check=True, timeout=PATIENCE)
        Tally(fleet.client(range(2))).add()
