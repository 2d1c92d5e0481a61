"""An *odd* directory has had `restore`, but was neither put back nor emptied. `recover` takes nothing from its history."""
import json

import pytest

from cluster import NO_DETOURS, Refused, eventually
from operator_tools import await_calm, copy_out, outcome, put_back
from recovery.lost_end import PATIENT, LostEnd, ask, await_search, files, given_up, lose_receipts, status, voters_now
from recovery.restoring import above_all, declare, file_of

ALL, ROWS = range(20), 10


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(peers=len(ALL), flags=[*PATIENT, *NO_DETOURS, "--stripe-rows", 2 * ROWS])
    ask(cluster, "CREATE TABLE t (ts TIMESTAMP, batch INT)")
    send(cluster, 0)
    return cluster


def send(cluster, *batches):
    for batch in batches:
        cluster.deliver("t", "ts,batch\n" + f"2026-01-01 00:00:00,{batch}\n" * ROWS)


def assert_has(cluster, batches):
    assert outcome(cluster, "SELECT batch, count(*) FROM t GROUP BY 1 ORDER BY 1") == [[batch, ROWS] for batch in batches]


def grant(cluster, name):
    return eventually(lambda: cluster.request("/v1/tokens", json.dumps({"name": name, "role": "read"})), "a token")["token"]


def takes(cluster, token):
    try:
        return eventually(lambda: cluster.rows("SELECT 1", token=token), "an answer") == [[1]]
    except Refused as error:
        if error.code != "unauthorized":
            raise
        return False


def back_up(cluster, backup):
    cluster.kill(*ALL)
    copy_out(cluster, backup, ALL)
    cluster.restart(*ALL)


def restore(cluster, backup, odd):
    """It leaves all peers off."""
    after = above_all(cluster)
    cluster.kill(*cluster.healthy())
    put_back(cluster, backup, set(ALL) - {odd})
    declare(cluster, ALL, after)


def recover(cluster, at):
    eventually(lambda: all(map(cluster.listens, cluster.healthy())), "the peers to start")
    cluster.command("recover", "--accept-loss", "--peer", cluster.peers[at]["http"])


def lose_five_voters(cluster, but=()):
    """The other eight have every commit."""
    eventually(lambda: cluster.status()["catalog"]["complete"], "13 voters")
    cluster.kill(*(away := [peer for peer in voters_now(cluster) if peer not in but][:5]))
    return away


def test_a_restore_that_needs_recover_goes_on_from_the_copies(cluster, tmp_path):
    back_up(cluster, tmp_path / "backup")
    ask(cluster, "DROP TABLE t PURGE")
    odd, *others = voters_now(cluster)
    restore(cluster, tmp_path / "backup", odd)
    cluster.restart(*set(ALL) - set(others[:5]), wait=False)
    recover(cluster, others[-1])
    cluster.restart(*others[:5])
    assert_has(cluster, [0])


def test_four_logs_are_not_taken_for_the_copies_while_any_peer_is_silent(cluster):
    """They may all be odd, and then the copies' voters are others than theirs."""
    eventually(lambda: cluster.status()["peers"]["up"] == len(ALL), "all peers")
    voters = voters_now(cluster)
    LostEnd(cluster)  # It waits until four logs have all that.
    silent, after = next(peer for peer in ALL if peer not in voters), above_all(cluster)
    cluster.kill(*ALL)
    for peer in set(ALL) - set(voters[1:5]):
        for file in files(cluster, peer, "catalog/checkpoint") + files(cluster, peer, "catalog/log"):
            file.unlink()
    declare(cluster, ALL, after)
    cluster.restart(*set(ALL) - {silent}, wait=False)
    eventually(lambda: all(map(cluster.listens, cluster.healthy())), "the peers to start")
    assert "under five peers" in cluster.command("recover", "--accept-loss", "--peer", cluster.peers[voters[1]]["http"], ok=False)


@pytest.mark.parametrize("is_run_at_the_odd_peer", [False, True], ids=["at_another_peer", "at_the_odd_peer"])
def test_rows_and_tokens_since_a_restore_outlast_an_odd_peer_that_starts_late(cluster, tmp_path, is_run_at_the_odd_peer):
    """The odd peer has the log of an undone recovery. It also has that one's 15 arbiters, of which five are away the second time."""
    back_up(cluster, tmp_path / "backup")
    first = lose_five_voters(cluster)
    recover(cluster, odd := cluster.healthy()[0])
    abandoned = grant(cluster, "abandoned")
    noted = lambda peer, name: (cluster.directory / f"p{peer}" / name).read_bytes()
    eventually(lambda: b"abandoned" in noted(odd, "recovery/tokens"), "the token to be noted")
    addresses = [json.loads(file_of(cluster, peer).read_text())["peer"]["listen"].encode() for peer in first]
    eventually(lambda: not any(address in noted(odd, "catalog/panels") for address in addresses), "a panel without the five")
    restore(cluster, tmp_path / "backup", odd)
    cluster.restart(*set(ALL) - {odd})
    send(cluster, 1, 2, 3, 4)
    present = grant(cluster, "present")
    eventually(lambda: odd not in voters_now(cluster) and cluster.status()["catalog"]["robust"], "another voter")

    away, other = lose_five_voters(cluster, but=first), cluster.healthy()[0]
    before = noted(other, "catalog/roster")
    cluster.restart(odd, wait=False)
    eventually(lambda: noted(other, "catalog/roster") != before, "the odd peer to tell of its voters")
    recover(cluster, odd if is_run_at_the_odd_peer else other)
    cluster.restart(*away)
    assert_has(cluster, range(5))
    assert (takes(cluster, present), takes(cluster, abandoned)) == (True, False)


def test_the_cut_of_an_undone_recover_binds_no_later_one(cluster, tmp_path):
    odd = next(peer for peer in ALL if peer not in voters_now(cluster))
    away = lose_five_voters(cluster)
    cluster.kill(*cluster.healthy())
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*set(ALL) - set(away), wait=False)
    recover(cluster, cluster.healthy()[0])
    await_search(cluster)
    restore(cluster, tmp_path / "backup", odd)
    cluster.restart(*ALL)
    send(cluster, 1, 2)
    await_calm(cluster)

    # Its disk must have forgotten the cut too.
    away = lose_five_voters(cluster, but=[odd])
    cluster.kill(odd)
    cluster.restart(odd, wait=False)
    recover(cluster, cluster.healthy()[0])
    cluster.restart(*away)
    assert_has(cluster, range(3))


def test_rows_that_an_undone_recover_had_found_are_found_again(cluster, tmp_path):
    """The odd peer has listed their pieces as spent, under snapshots that the second recovery does not give up."""
    end = LostEnd(cluster)
    send(cluster, 1, 2)  # The last stays in pieces.
    back_up(cluster, tmp_path / "backup")
    end.recover(blackout=True)
    eventually(lambda: given_up(cluster) and not status(cluster)["stripes"]["unsealed"], "the rows to be sealed in the trash")
    odd = max(ALL, key=lambda peer: (len(files(cluster, peer, "spent/*")), peer))
    restore(cluster, tmp_path / "backup", odd)
    # These would raise the alarm, which starts another search.
    lose_receipts(cluster, [odd], ["recovery"])
    end.stopped = end.voters[1:] + end.voters[:1] + end.others
    end.resume()
    assert_has(cluster, [0])
    assert sum(rows for _, rows in given_up(cluster)) == 2 * ROWS


def test_a_restore_that_keeps_no_proof_undoes_a_later_revocation(cluster, tmp_path):
    token = grant(cluster, "analyst")
    back_up(cluster, tmp_path / "backup")
    cluster.command("token", "revoke", "analyst")
    restore(cluster, tmp_path / "backup", odd=None)
    cluster.restart(*ALL)
    assert takes(cluster, token)
