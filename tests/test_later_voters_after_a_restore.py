"""The voters change after a backup. All peers but one are put back to it and work on, and then that one starts."""
import shutil
from pathlib import Path

import pytest

from cluster import eventually
from installation import within
from known_issues import open_bug
from recovery.lost_end import recover_without_logs
from recovery.restoring import above_all, declare
from test_late_voter_after_a_restore import ROWS, with_lasting_voters

EVERYONE = range(16)


class Restore:
    """The late peer had no vote at the backup, unless a recovery leaves no other choice. If `votes`, it got one afterwards. If `pauses`, its process outlasts the restore."""

    def __init__(self, start_cluster, copies, votes, lost=100, made=1, pauses=False, recovers=False):
        cluster = self.cluster = with_lasting_voters(start_cluster(peers=16, flags=["--grace-seconds", 900]))
        voters = lambda: {int(name[1:]) for name in eventually(cluster.status, "the status")["catalog"]["voters"]}
        eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (k VARCHAR, g BIGINT, v BIGINT)"), "the table")
        self.voters = sorted(voters())
        cluster.kill(*EVERYONE)
        for peer in EVERYONE:
            shutil.copytree(self.directory(peer), copies / str(peer))
        # Each start takes an election, so the history that is lost has the higher term.
        for _ in range(2):
            cluster.restart(*EVERYONE)
            cluster.kill(*EVERYONE)
        cluster.restart(*EVERYONE)
        for _ in range(lost):
            cluster.deliver("t", ROWS)
        if recovers:
            cluster.kill(*self.voters[-5:])
            recover_without_logs(cluster, self.voters[-5:], self.voters[-5:])
            cluster.await_whole()
        rosters = {peer: self.roster(peer) for peer in EVERYONE}
        leaver = sorted(voters() & set(self.voters))[3]
        cluster.command("drain", f"p{leaver}")
        cluster.command("drain", "--cancel", f"p{leaver}")
        self.late = min(voters() if votes else set(EVERYONE) - voters() - {leaver}, key=lambda peer: (peer in self.voters, -peer))
        eventually(lambda: self.roster(self.late) != rosters[self.late], "the late peer to store later voters")

        self.restored = [peer for peer in EVERYONE if peer != self.late]
        (cluster.freeze if pauses else cluster.kill)(self.late)
        cluster.kill(*self.restored)
        for peer in self.restored:
            shutil.rmtree(self.directory(peer))
            shutil.copytree(copies / str(peer), self.directory(peer))
        cluster.restart(*self.restored)
        for _ in range(made):
            cluster.deliver("t", ROWS)

    def directory(self, peer):
        return Path(self.cluster.peers[peer]["dir"])

    def roster(self, peer):
        return (self.directory(peer) / "catalog/roster").read_bytes()

    def counts(self):
        count = lambda peer: eventually(lambda: self.cluster.rows("SELECT count(*) FROM t", peer=peer, timeout_ms=5000), "an answer")
        return {count(peer)[0][0] for peer in self.cluster.healthy()}

    def check_that_it_works_on(self, made):
        assert self.counts() == {10 * made}
        eventually(lambda: self.cluster.status(peer=self.restored[0])["catalog"]["lost_snapshot"], "the alarm")
        # Its disk must not bring the list back.
        self.cluster.kill(*EVERYONE)
        self.cluster.restart(*EVERYONE)
        self.cluster.deliver("t", ROWS, peer=self.late)
        assert self.counts() == {10 * made + 10}

    def start_late_in_a_blackout(self):
        """It is heard while the voters are too few for a leader."""
        first, before = self.voters[:8], self.roster(self.voters[0])
        self.cluster.kill(*self.restored)
        self.cluster.restart(*first, wait=False)
        eventually(lambda: all(map(self.cluster.listens, first)), "eight voters")
        self.cluster.restart(self.late, wait=False)
        eventually(lambda: self.roster(self.voters[0]) != before, "the later voters to be known")
        self.cluster.restart(*set(self.restored) - set(first), wait=False)
        eventually(lambda: all(map(self.cluster.listens, EVERYONE)), "all peers")


@pytest.mark.parametrize("votes, lost, made", [(False, 100, 1), (True, 100, 1), (True, 1, 150)], ids=["no_voter", "a_new_voter", "to_a_longer_log"])
def test_a_peer_that_knew_later_voters_joins_the_cluster_and_reports_the_loss(start_cluster, tmp_path, capfd, votes, lost, made):
    restore = Restore(start_cluster, tmp_path, votes, lost, made)
    restore.cluster.restart(restore.late)
    restore.check_that_it_works_on(made)
    assert f"p{restore.late} has started with a list of voters that the catalog has lost" in capfd.readouterr().err


def test_a_later_voter_that_starts_together_with_all_others_does_not_stop_them(start_cluster, tmp_path):
    restore = Restore(start_cluster, tmp_path, votes=True)
    cluster = restore.cluster
    cluster.kill(*restore.restored)
    # They wait for the thirteenth, and so have no leader when the late one is heard.
    cluster.restart(*restore.voters[:12], restore.late)
    assert restore.counts() == {10}


def test_it_does_not_stop_the_cluster_in_a_blackout_either(start_cluster, tmp_path):
    restore = Restore(start_cluster, tmp_path, votes=False)
    restore.start_late_in_a_blackout()
    assert within(5, lambda: restore.cluster.rows("SELECT count(*) FROM t", peer=restore.voters[0], timeout_ms=1000) == [[10]])


@pytest.mark.parametrize("lost, made, recovers", [(100, 1, False), (1, 150, False), (100, 1, True)], ids=["shorter", "longer", "after_a_recover"])
def test_a_later_voter_in_a_blackout_takes_back_no_row_since_the_restore(start_cluster, tmp_path, lost, made, recovers):
    restore = Restore(start_cluster, tmp_path, True, lost, made, recovers=recovers)
    restore.start_late_in_a_blackout()
    restore.check_that_it_works_on(made)


@pytest.mark.parametrize("votes", [False, True], ids=["no_voter", "a_new_voter"])
@pytest.mark.parametrize("pauses, recovers", [(True, False), (False, True), (True, True)], ids=["paused", "after_a_recover", "both"])
def test_a_peer_that_was_paused_or_knew_of_a_recovery_does_not_stop_the_cluster(start_cluster, tmp_path, votes, pauses, recovers):
    restore = Restore(start_cluster, tmp_path, votes, pauses=pauses, recovers=recovers)
    (restore.cluster.thaw if pauses else restore.cluster.restart)(restore.late)
    restore.check_that_it_works_on(1)


@pytest.mark.parametrize("gone, stay_off, is_declared", [(0, False, False), (5, False, False), (0, False, True), (0, True, True),
                                                         pytest.param(0, True, False, marks=open_bug(334, raises=AssertionError))],
                         ids=["by_themselves", "by_recover", "with_the_command", "with_the_command_those_go_off_again", "those_go_off_again"])
def test_the_living_voters_keep_their_history_against_five_late_ones(start_cluster, tmp_path, gone, stay_off, is_declared):
    everyone = range(20)
    cluster = with_lasting_voters(start_cluster(peers=20, flags=["--grace-seconds", 900]))
    directory = lambda peer: Path(cluster.peers[peer]["dir"])
    roster = lambda peer: (directory(peer) / "catalog/roster").read_bytes()
    voters = lambda: {int(name[1:]) for name in eventually(cluster.status, "the status")["catalog"]["voters"]}
    eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (k VARCHAR, g BIGINT, v BIGINT)"), "the table")
    first = sorted(voters())
    cluster.kill(*everyone)
    for peer in everyone:
        shutil.copytree(directory(peer), tmp_path / str(peer))
    cluster.restart(*everyone)
    for _ in range(100):
        cluster.deliver("t", ROWS)
    for peer in first[-5:]:
        cluster.command("drain", f"p{peer}")
    late = eventually(lambda: len(new := voters() - set(first)) == 5 and new, "five new voters")
    eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")

    after = above_all(cluster)
    cluster.kill(*everyone)
    restored = set(everyone) - late
    for peer in restored:
        shutil.rmtree(directory(peer))
        shutil.copytree(tmp_path / str(peer), directory(peer))
    declare(cluster, restored if is_declared else (), after)
    # Each start takes an election, so the history that lives has the higher term.
    for _ in range(3):
        cluster.restart(*restored)
        cluster.kill(*restored)
    cluster.restart(*restored)
    cluster.deliver("t", ROWS)

    before = roster(first[0])
    cluster.kill(*restored)
    cluster.restart(*first[:8], wait=False)
    eventually(lambda: all(map(cluster.listens, first[:8])), "eight voters")
    cluster.restart(*late, wait=False)
    if is_declared:
        assert not within(3, lambda: roster(first[0]) != before)
    else:
        eventually(lambda: roster(first[0]) != before, "the later voters to be known")
    cluster.kill(*late if stay_off else ())
    for peer in first[8:8 + gone]:
        shutil.rmtree(directory(peer) / "catalog")
    cluster.restart(*restored - set(first[:8]), wait=False)
    eventually(lambda: all(map(cluster.listens, cluster.healthy())), "all peers")
    if gone:
        cluster.command("recover", "--accept-loss", "--peer", cluster.peers[first[0]]["http"])
    if (rows := eventually(lambda: cluster.rows("SELECT count(*) FROM t", timeout_ms=5000), "an answer")) != [[10]]:
        pytest.fail(f"a wrong answer, which no mark excuses: {rows}")
