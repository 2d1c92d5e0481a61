"""A process whose directory says that its id runs elsewhere does not end that one."""
import contextlib
import json
import subprocess

import pytest

from cluster import PATIENCE, eventually, own_address, program
from installation import within
from known_issues import BugShown, open_bug, shows_the_bug
from operator_tools import copy_out, put_back
from recovery.lost_end import PATIENT, files, voters_now
from recovery.restoring import above_all, declare, file_of, incarnation_file, trial_of
from test_after_recover import start_twin

ALL, COUNT = range(14), "SELECT count(*) FROM t"


def test_backups_that_are_started_at_other_addresses_leave_the_cluster_alone(start_cluster, tmp_path, capfd):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n1,1\n")
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*ALL)
    cluster.deliver("t", "a,b\n1,1\n")

    with contextlib.ExitStack() as stack:
        copies = [stack.enter_context(start_twin(cluster, peer, tmp_path / "backup")) for peer in ALL]
        assert [copy.wait(PATIENCE) for copy in copies] == [1] * len(ALL)

    assert capfd.readouterr().err.count("is running at") == len(ALL)
    assert [cluster.rows(COUNT, peer=peer) for peer in ALL] == [[[2]]] * len(ALL)
    assert cluster.status()["catalog"]["lost_snapshot"] is None


def test_a_process_that_gave_way_stays_out_until_the_other_has_gone(start_cluster, tmp_path):
    cluster = start_cluster()
    with start_twin(cluster, 5, tmp_path) as twin:
        eventually(lambda: not cluster.listens(5), "the first process to end")
        cluster.dead.add(5)
        for _ in range(2):
            again = subprocess.run(cluster.peers[5]["argv"], capture_output=True, text=True, timeout=PATIENCE)
            assert again.returncode == 1 and "p5 is running at" in again.stderr
        assert twin.poll() is None
    cluster.restart(5)
    cluster.await_whole()


@pytest.mark.parametrize("other", ["a_copy", "its_old_machine"])
def test_an_earlier_directory_does_not_end_a_peer_that_has_moved_since(start_cluster, tmp_path, other):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    eventually(lambda: files(cluster, 5, "catalog/address"), "its address to be noted")
    cluster.kill(5)
    for folder in "moved", "trial":
        copy_out(cluster, tmp_path / folder, [5])
    with start_twin(cluster, 5, tmp_path / "moved") as moved:
        address = json.loads((tmp_path / "moved/p5.json").read_text())["peer"]["listen"]
        others = cluster.healthy()
        eventually(lambda: all(address.encode() in files(cluster, peer, "catalog/roster")[0].read_bytes() for peer in others), "the move")
        for peer in others:
            eventually(lambda peer=peer: cluster.ask(COUNT, peer=peer), "a fresh view")
        with start_twin(cluster, 5, tmp_path / "trial") if other == "a_copy" else program(*cluster.peers[5]["argv"]) as copy:
            eventually(lambda: copy.poll() or moved.poll(), "one to end")
            assert (copy.poll(), moved.poll()) == (1, None)


@pytest.fixture
def live_and_trial(start_cluster, tmp_path):
    """A cluster with two rows, and a trial of its backup with one, whose peers have yet to start."""
    cluster = start_cluster(flags=PATIENT)
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n1,1\n")
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*ALL)
    cluster.deliver("t", "a,b\n1,1\n")
    trial = trial_of(cluster, tmp_path / "backup", tmp_path / "trial", own_address())
    declare(trial, ALL, above_all(cluster))
    yield cluster, trial
    trial.stop()


def counts(cluster):
    return {eventually(lambda peer=peer: cluster.rows(COUNT, peer=peer), "an answer")[0][0] for peer in ALL}


@pytest.mark.parametrize("live", ["running", "paused", "off", "four_emptied"])
def test_a_trial_with_the_command_takes_no_place_and_is_followed_by_nobody(live_and_trial, live):
    cluster, trial = live_and_trial
    if live != "running":
        (cluster.freeze if live == "paused" else cluster.kill)(*ALL)
    trial.restart(*ALL)
    for _ in range(4):
        trial.deliver("t", "a,b\n1,1\n")
    # A trial that starts calls the real addresses, and its catalog has now worked. Eight real peers are too few for theirs.
    trial.kill(*ALL)
    cluster.thaw(*cluster.frozen)
    cluster.restart(*sorted(cluster.dead)[:4], empty=live == "four_emptied", wait=False)
    cluster.restart(*sorted(cluster.dead)[:4], wait=False)
    trial.restart(*ALL)
    assert not within(8, lambda: any(incarnation_file(cluster, peer).exists() for peer in ALL))
    cluster.restart(*cluster.dead)
    cluster.deliver("t", "a,b\n1,1\n")
    assert (counts(cluster), counts(trial)) == ({3}, {5})
    assert cluster.status()["catalog"]["lost_snapshot"] is None


def test_a_trial_does_not_take_in_a_real_peer_with_a_new_disk(start_cluster, tmp_path):
    """Only the trial's failure detector calls a peer that is down, and in a large cluster that is none of its seeds."""
    cluster, broken, others = start_cluster(peers=16, flags=PATIENT), 15, range(15)
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n1,1\n")
    cluster.kill(broken)
    eventually(lambda: (it := cluster.status())["peers"]["down"] and it["catalog"]["complete"], "the cluster to do without it")
    seed = next(peer for peer in reversed(others) if peer not in voters_now(cluster))
    cluster.kill(*others)
    copy_out(cluster, tmp_path / "backup", others)
    (tmp_path / f"backup/p{broken}").mkdir()
    trial = trial_of(cluster, tmp_path / "backup", tmp_path / "trial", own_address())
    file = json.loads(file_of(cluster, broken).read_text())
    file["peer"]["seeds"] = [it for it in file["peer"]["seeds"] if it[0] == seed]
    file_of(cluster, broken).write_text(json.dumps(file))

    with contextlib.ExitStack() as stack:
        stack.callback(trial.stop)
        declare(trial, others, 10**14)
        trial.restart(*others)
        trial.deliver("t", "a,b\n1,1\n")
        trial.kill(seed)
        cluster.restart(broken, empty=True, wait=False)
        assert not within(12, incarnation_file(cluster, broken).exists)
        cluster.restart(*others)
        assert eventually(lambda: cluster.rows(COUNT, peer=broken), "an answer") == [[1]]


def test_an_earlier_trial_does_not_follow_a_real_restore(live_and_trial, tmp_path):
    cluster, trial = live_and_trial
    after = above_all(cluster) + 10**12
    trial.restart(*ALL)
    trial.deliver("t", "a,b\n1,1\n")
    trial.kill(*ALL)
    cluster.kill(*ALL)
    put_back(cluster, tmp_path / "backup", ALL)
    declare(cluster, ALL, after)
    cluster.restart(*ALL)
    file = json.loads(trial.peers[5]["argv"][-1].read_text())
    file["peer"]["seeds"] = json.loads((cluster.directory / "config/p5.json").read_text())["peer"]["seeds"]
    trial.peers[5]["argv"][-1].write_text(json.dumps(file))
    trial.restart(5, wait=False)
    assert not within(10, (tmp_path / "trial/p5/set-aside").exists)
    assert counts(cluster) == {1}


@open_bug(1300, raises=BugShown)
def test_a_copy_does_not_end_a_peer_that_was_paused_as_it_started(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.freeze(5)
    copy_out(cluster, tmp_path / "trial", [5])
    with start_twin(cluster, 5, tmp_path / "trial") as copy:
        within(20, copy.poll)
        cluster.thaw(5)
        eventually(lambda: copy.poll() or not cluster.listens(5), "one to end")
        with shows_the_bug():
            assert cluster.listens(5)
