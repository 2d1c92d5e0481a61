"""`shardcount restore`: the numbers after it, what it refuses, and the peers that it did not reach."""
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import PATIENCE, Refused, eventually
from installation import Tally, install, within  # noqa: F401
from operator_tools import copy_out, outcome, put_back, status
from recovery.lost_end import PATIENT, LostEnd, ask, voters_now
from recovery.restoring import above_all, declare, file_of, incarnation_file, run_restore

ALL, COUNT, ROW = range(14), "SELECT count(*) FROM t", "a,b\n1,1\n"
OWNER_BYTES = 24


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup"


@pytest.fixture
def stopped(start_cluster, backup):
    """A cluster that had one row at its backup and three later, with the copies put back. And a number for `--after`."""
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    cluster.kept = cluster.deliver("t", ROW)["snapshot"]
    cluster.voters = voters_now(cluster)
    cluster.kill(*ALL)
    copy_out(cluster, backup, ALL)
    cluster.restart(*ALL)
    cluster.abandoned = [cluster.deliver("t", ROW)["snapshot"] for _ in range(2)]
    after = above_all(cluster)
    cluster.kill(*ALL)
    put_back(cluster, backup, ALL)
    return cluster, after


def counts(cluster):
    return {ask_at(cluster, peer) for peer in cluster.healthy()}


def ask_at(cluster, peer):
    return eventually(lambda: cluster.rows(COUNT, peer=peer, timeout_ms=5000), "an answer")[0][0]


def contents(directory):
    return {file: file.read_bytes() for file in Path(directory).rglob("*") if file.is_file()}


@pytest.mark.parametrize("further", [0, 10**14], ids=["just_above", "centuries_ahead"])
def test_with_four_copies_missing_it_answers_as_the_backup_did_and_above_the_number(stopped, further):
    cluster, after = stopped
    after += further
    for peer in cluster.voters[:4]:
        shutil.rmtree(cluster.peers[peer]["dir"])
    for peer in cluster.voters[:2]:
        Path(cluster.peers[peer]["dir"]).mkdir()
    for _ in range(2):
        declare(cluster, ALL, after)
    cluster.restart(*ALL, wait=False)
    first = eventually(lambda: cluster.ask(COUNT), "an answer")
    assert first["rows"] == [[1]] and first["snapshot"] > after
    assert cluster.deliver("t", ROW)["snapshot"] > first["snapshot"]
    assert outcome(cluster, COUNT, snapshot=cluster.kept) == [[1]]
    assert {outcome(cluster, COUNT, snapshot=it) for it in [*cluster.abandoned, after]} == {"unknown_snapshot"}
    cluster.await_whole()
    assert status(cluster)["catalog"]["lost_snapshot"] is None

    last = cluster.deliver("t", ROW)["snapshot"]
    cluster.kill(*ALL)
    cluster.restart(*ALL)
    assert cluster.deliver("t", ROW)["snapshot"] > last and counts(cluster) == {4}


@pytest.mark.parametrize("false_start", [False, True], ids=["at_once", "after_a_start_of_too_few"])
def test_no_snapshot_just_after_copies_of_running_peers_gets_a_second_answer(start_cluster, backup, false_start):
    """The abandoned history has no leap of its own here, as after a snapshot of the file systems."""
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", ROW)
    voters = voters_now(cluster)
    with cluster.while_frozen(*ALL):
        copy_out(cluster, backup, ALL)
    abandoned = [cluster.deliver("t", ROW)["snapshot"] for _ in range(40)]
    cluster.kill(*ALL)
    put_back(cluster, backup, ALL)
    declare(cluster, ALL, abandoned[-1] + 1)
    if false_start:
        # Nine elect a leader, who lets them join. But they are too few arbiters for anything else.
        cluster.restart(*voters[:9], wait=False)
        eventually(lambda: all(map(cluster.listens, voters[:9])), "the peers to start")
        eventually(lambda: cluster.status(peer=voters[0])["catalog"]["leader"], "a leader")
        assert not within(3, lambda: cluster.ask(COUNT, peer=voters[0], timeout_ms=1000))
        cluster.kill(*voters[:9])
    cluster.restart(*ALL)
    for _ in range(60):
        cluster.deliver("t", ROW)
    numbers = range(abandoned[0], abandoned[-1] + 1)
    assert [outcome(cluster, COUNT, snapshot=it) for it in numbers] == ["unknown_snapshot"] * len(numbers)


def logged_entries(cluster, peer):
    """Each entry's record in the peer's log of the catalog, by its place."""
    rest, entries = Path(cluster.peers[peer]["dir"], "catalog/log").read_bytes()[OWNER_BYTES:], {}
    while rest:
        length = 12 + int.from_bytes(rest[:4], "little")
        record, rest = rest[:length], rest[length:]
        if found := re.match(rb"\x01(?:[\x80-\xff]*[\x00-\x7f]){2}([\x80-\xff]*[\x00-\x7f])", record[12:]):
            entries[sum((byte & 127) << 7 * at for at, byte in enumerate(found[1]))] = record
    return entries


def test_a_power_cut_between_the_first_leaders_empty_entry_and_its_leap(start_cluster, backup):
    """The copies are put back a second time, and their logs get just the first entry that the first restore wrote."""
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    kept = cluster.deliver("t", ROW)["snapshot"]
    voters = voters_now(cluster)
    with cluster.while_frozen(*ALL):
        copy_out(cluster, backup, ALL)
    abandoned = [cluster.deliver("t", ROW)["snapshot"] for _ in range(5)]

    def restore():
        cluster.kill(*ALL)
        put_back(cluster, backup, ALL)
        declare(cluster, ALL, abandoned[-1] + 1)

    restore()
    ends = {peer: max(logged_entries(cluster, peer)) for peer in voters}
    end = sorted(ends.values())[-5]
    cluster.restart(*ALL)
    assert counts(cluster) == {1}
    empty = logged_entries(cluster, voters[0])[end + 1]
    assert len(empty) < 20 and empty.endswith(b"\0")
    restore()
    for peer in (peer for peer in voters if ends[peer] == end):
        with Path(cluster.peers[peer]["dir"], "catalog/log").open("ab") as log:
            log.write(empty)
    cluster.restart(*ALL)
    assert counts(cluster) == {1} and outcome(cluster, COUNT, snapshot=kept) == [[1]]
    numbers = range(end + 1, abandoned[-1] + 1)
    assert [outcome(cluster, COUNT, snapshot=it) for it in numbers] == ["unknown_snapshot"] * len(numbers)


def test_it_refuses_a_running_peer_though_its_directory_was_replaced(stopped, backup):
    cluster, after = stopped
    cluster.restart(*ALL)
    cluster.freeze(4)
    put_back(cluster, backup, [4])
    for peer in 3, 4:
        done = run_restore(cluster, file_of(cluster, peer), after)
        assert done.returncode == 1 and f"p{peer} is running" in done.stderr
        assert not incarnation_file(cluster, peer).exists()
    cluster.kill(4)


def test_it_refuses_wrong_numbers_and_anothers_copy_and_changes_nothing(stopped, backup):
    cluster, after = stopped
    voter, other = cluster.voters[:2]
    before = contents(cluster.peers[voter]["dir"])
    for number, complaint in (cluster.kept - 1, f"has snapshot {cluster.kept} already"), (0, "must be from 1"), (10**15, "must be from 1"):
        done = run_restore(cluster, file_of(cluster, voter), number)
        assert done.returncode == 1 and complaint in done.stderr
    assert contents(cluster.peers[voter]["dir"]) == before

    shutil.rmtree(cluster.peers[other]["dir"])
    before = contents(shutil.copytree(backup / f"p{voter}", cluster.peers[other]["dir"]))
    assert f"has files of p{voter}" in run_restore(cluster, file_of(cluster, other), after).stderr
    assert contents(cluster.peers[other]["dir"]) == before


def test_a_number_can_be_corrected_until_the_cluster_has_run(stopped):
    cluster, after = stopped
    declare(cluster, ALL, after + 10**13)
    declare(cluster, ALL, after)
    cluster.restart(*ALL)
    assert after < cluster.deliver("t", ROW)["snapshot"] < after + 10**13
    cluster.kill(0)
    assert "just start it" in run_restore(cluster, file_of(cluster, 0), after).stderr
    cluster.restart(0)
    assert counts(cluster) == {2}


@pytest.mark.skipif(not shutil.which("strace"), reason="strace kills the command")
def test_it_can_be_killed_at_any_change_of_the_disk_and_run_again(stopped, backup):
    cluster, after = stopped
    peer, kills = cluster.voters[0], 0
    declare(cluster, [peer], after)
    whole = contents(cluster.peers[peer]["dir"])
    for call in "mkdir", "pwrite64", "fdatasync", "rename", "fsync":
        for nth in range(1, 100):
            put_back(cluster, backup, [peer])
            killer = ["strace", "-fo", "/dev/null", "-e", f"trace=/^{call}", "-e", f"inject=/^{call}:signal=KILL:when={nth}"]
            argv = [*killer, cluster.binary, "restore", "--config", file_of(cluster, peer), "--after", str(after)]
            if subprocess.run(argv, capture_output=True, timeout=PATIENCE, check=False).returncode == 0:
                break
            kills += 1
            declare(cluster, [peer], after)
            assert contents(cluster.peers[peer]["dir"]) == whole
    assert kills >= 5


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
def test_root_leaves_its_files_to_the_peers_user(stopped):
    cluster, after = stopped
    with_copy, without = (Path(cluster.peers[peer]["dir"]) for peer in (0, 1))
    shutil.rmtree(without)
    subprocess.run(["chown", "-R", "4711:4711", cluster.directory], check=True)
    declare(cluster, [0, 1], after)
    assert {file.stat().st_uid for top in (with_copy, without) for file in [top, *top.rglob("*")]} == {4711}


@pytest.mark.parametrize("others", ["forgotten", "lower"])
def test_a_restore_that_is_half_done_costs_no_log_and_says_what_to_run(stopped, capfd, others):
    cluster, after = stopped
    declare(cluster, ALL[:7], after + 1)
    declare(cluster, ALL[7:] if others == "lower" else (), after)
    cluster.restart(*ALL, wait=False)
    said = []
    advice = f"stop each peer that lacks `restore --after {after + 1}`"
    eventually(lambda: said.append(capfd.readouterr().err) or "".join(said).count(advice) >= len(ALL), "all peers to give advice")
    assert not within(3, lambda: cluster.ask(COUNT, timeout_ms=1000))
    assert not list(cluster.directory.glob("p*/set-aside"))
    cluster.kill(*ALL[7:])
    declare(cluster, ALL[7:], after + 1)
    cluster.restart(*ALL[7:])
    assert counts(cluster) == {1} and cluster.deliver("t", ROW)["snapshot"] > after + 1


def test_four_forgotten_peers_join_by_themselves(stopped):
    cluster, after = stopped
    forgotten = cluster.voters[:4]
    declare(cluster, set(ALL) - set(forgotten), after)
    cluster.restart(*ALL)
    assert counts(cluster) == {1}
    cluster.await_whole()
    assert all(Path(cluster.peers[peer]["dir"], f"set-aside/before-{after}/catalog/log").exists() for peer in forgotten)


def test_peers_come_back_to_a_restored_cluster_on_empty_old_and_rotten_disks(stopped, backup):
    cluster, after = stopped
    declare(cluster, ALL, after)
    cluster.restart(*ALL)
    cluster.deliver("t", ROW)
    for blackout in False, True:
        cluster.await_whole()
        cluster.kill(*ALL if blackout else range(4))
        for peer in 0, 1:
            shutil.rmtree(cluster.peers[peer]["dir"])
        put_back(cluster, backup, [2])
        incarnation_file(cluster, 3).write_bytes(b"rot")
        cluster.restart(*cluster.dead)
        assert counts(cluster) == {2}
    cluster.await_whole()


def test_a_second_restore_of_a_backup_of_a_restored_cluster(stopped, tmp_path):
    cluster, after = stopped
    declare(cluster, ALL, after)
    cluster.restart(*ALL)
    cluster.deliver("t", ROW)
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "second", ALL)
    cluster.restart(*ALL)
    cluster.deliver("t", ROW)
    again = above_all(cluster)
    cluster.freeze(5)
    cluster.kill(*(restored := cluster.healthy()))
    put_back(cluster, tmp_path / "second", restored)
    declare(cluster, restored, again)
    cluster.restart(*restored)
    cluster.thaw(5)
    assert counts(cluster) == {2} and cluster.deliver("t", ROW, peer=5)["snapshot"] > again


def test_a_recover_after_a_restore_keeps_the_numbers_above_it(stopped):
    cluster, after = stopped
    declare(cluster, ALL, after := after + 10**14)
    cluster.restart(*ALL)
    cluster.await_whole()
    end = LostEnd(cluster)
    last = cluster.deliver("t", ROW)["snapshot"]
    end.recover()
    assert cluster.deliver("t", ROW)["snapshot"] > last > after


def test_newcomers_join_a_restored_cluster_and_it_finds_emptied_seeds_that_it_no_longer_needs(install):  # noqa: F811
    cluster = install(1, 14)
    tally, after = Tally(cluster), above_all(cluster)
    cluster.kill(*ALL)
    declare(cluster, ALL, after)
    cluster.restart(*ALL)
    cluster.add_machine(20)
    tally.add()
    for seed in ALL:
        eventually(lambda seed=seed: [cluster.request(f"/v1/peers/p{seed}/drain", "")], "a drain")
    for seed in ALL:
        eventually(lambda seed=seed: not any(cluster.request(f"/v1/peers/p{seed}/drain", "").values()), "a drained peer")
    cluster.kill(*ALL)
    cluster.restart(*ALL, empty=True)
    tally.check(peer=0)


def test_a_token_that_was_revoked_since_the_backup_works_at_a_peer_that_was_left_out(start_cluster, backup):
    cluster = start_cluster(flags=PATIENT)
    token = cluster.request("/v1/tokens", '{"name": "analyst", "role": "admin"}')["token"]
    cluster.kill(*ALL)
    copy_out(cluster, backup, ALL)
    cluster.restart(*ALL)
    cluster.command("token", "revoke", "analyst")
    after = above_all(cluster)
    with pytest.raises(Refused):
        cluster.ask("SELECT 1", peer=0, token=token)
    cluster.kill(*ALL)
    put_back(cluster, backup, ALL[1:])
    declare(cluster, ALL[1:], after)
    cluster.restart(*ALL)
    assert cluster.rows("SELECT 1", peer=0, token=token) == [[1]]
