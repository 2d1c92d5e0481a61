"""A drain ends, and loses nothing, also after a restore that was followed by `recover`. Or it says what it waits for (bug 1560)."""
import time

import pytest

from cluster import eventually, program
from installation import within
from operator_tools import copy_out, put_back
from recovery.lost_end import PATIENT, LostEnd, ask, await_sealed, await_search, files, recover_without_logs, status, voters_now
from recovery.test_commits_that_five_voters_forgot import alarm

PEERS, ROWS = 18, 1000
BODY = "ts,a,n\n" + "".join(f"2026-01-01 00:00:00,1,{n}\n" for n in range(ROWS))


def load(cluster, appends):
    for _ in range(appends):
        cluster.deliver("t", BODY)


@pytest.mark.parametrize("how", ["without_logs", "one_left_out", "then_a_lost_end"])
def test_a_drain_ends_after_a_restore_and_a_recovery(start_cluster, tmp_path, how):
    cluster, everyone = start_cluster(peers=PEERS, flags=["--stripe-rows", 2 * ROWS, *PATIENT]), list(range(PEERS))
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (ts TIMESTAMP, a INT, n BIGINT)")
    load(cluster, 5)
    voters = voters_now(cluster)
    members = [peer for peer in everyone if cluster.request(f"/v1/peers/p{peer}/undrain", "")["stripes"]]
    leavers = [peer for peer in members if peer not in voters[:4]][:2]
    cluster.kill(*everyone)
    copy_out(cluster, tmp_path / "backup", everyone)
    cluster.restart(*everyone)
    load(cluster, 6)
    cluster.kill(*everyone)
    put_back(cluster, tmp_path / "backup", [peer for peer in everyone if how != "one_left_out" or peer != leavers[0]])
    if how == "then_a_lost_end":
        cluster.restart(*everyone)
        assert within(60, lambda: cluster.status()["catalog"]["complete"])
        end = LostEnd(cluster)
        load(cluster, 4)
        end.recover(blackout=True)
    else:
        lost = [peer for peer in everyone if peer not in voters[:4]]
        recover_without_logs(cluster, lost, voters[:4] + lost)
        await_search(cluster, is_first=True)
    if how == "one_left_out":
        said = tmp_path / "said"
        with said.open("w") as file, program(cluster.binary, "drain", f"p{leavers[0]}", "--cluster", cluster.directory, stderr=file) as drain:
            eventually(lambda: "PURGE TRASH" in said.read_text(), "the drain to name its remedy")
            assert drain.poll() is None
            ask(cluster, "PURGE TRASH")
            assert drain.wait(60) == 0
    for leaver in leavers:
        seats = lambda leaver=leaver: cluster.request(f"/v1/peers/p{leaver}/drain", "")
        assert within(60, lambda seats=seats: not any(seats().values())), (leaver, seats(), status(cluster))
        cluster.command("remove", f"p{leaver}")
        cluster.kill(leaver)
    assert ask(cluster, "SELECT sum(a) FROM t")["rows"] == [[5 * ROWS]]


def test_a_drain_after_the_alarm_names_both_of_its_remedies(start_cluster, tmp_path):
    """The peer that a restore left out raises the alarm, and no purge ends the search while that lasts (bug 1651)."""
    cluster, everyone = start_cluster(peers=16, flags=["--stripe-rows", ROWS, *PATIENT]), list(range(16))
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (ts TIMESTAMP, a INT, n BIGINT)")
    load(cluster, 2)
    eventually(lambda: cluster.status()["catalog"]["robust"], "all voters")
    await_sealed(cluster)
    cluster.kill(*everyone)
    copy_out(cluster, tmp_path / "backup", everyone)
    fragments = lambda peer: len(files(cluster, peer, "fragments/[0-9]*"))
    before = [*map(fragments, everyone)]
    cluster.restart(*everyone)
    load(cluster, 10)
    await_sealed(cluster)
    late = max(voters_now(cluster), key=lambda peer: fragments(peer) - before[peer])
    others = [peer for peer in everyone if peer != late]
    time.sleep(3)
    cluster.kill(*everyone)
    put_back(cluster, tmp_path / "backup", others)
    cluster.restart(*others)
    cluster.restart(late)
    eventually(lambda: alarm(cluster), "the alarm")
    await_search(cluster)
    said = tmp_path / "said"
    with said.open("w") as file, program(cluster.binary, "drain", f"p{late}", "--cluster", cluster.directory, stderr=file) as drain:
        eventually(lambda: "PURGE TRASH" in said.read_text() and said.read_text().endswith("\n"), "the drain to name its remedy")
        assert "RESUME EXPIRY" in said.read_text()
        await_search(cluster)
        ask(cluster, "RESUME EXPIRY")
        ask(cluster, "PURGE TRASH")
        assert drain.wait(60) == 0
    assert ask(cluster, "SELECT sum(a) FROM t")["rows"] == [[2 * ROWS]]
