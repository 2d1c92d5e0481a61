"""Repair needs no operator. Each test ends by losing four more peers, which shows whether it was real."""
import re
import subprocess
from pathlib import Path

from cluster import eventually, refused

TOTALS = "SELECT count(*), sum(n), count(DISTINCT note), max(note) FROM t WHERE n % 2 = 0 OR note IS NULL"


class Table:
    """Appends rows, and knows what TOTALS must give."""

    def __init__(self, cluster):
        self.cluster, self.rows = cluster, []
        cluster.ask("CREATE TABLE t (at TIMESTAMP, n BIGINT, note VARCHAR)")

    def fill(self, appends):
        for _ in range(appends):
            rows = [(n, f"note {n}" if n % 7 else None) for n in range(len(self.rows), len(self.rows) + 150)]
            lines = "".join(f"2027-01-04 09:{n % 60:02}:00,{n},{note or ''}\n" for n, note in rows)
            self.cluster.deliver("t", "at,n,note\n" + lines)
            self.rows += rows
        return self

    def check(self):
        kept = [(n, note) for n, note in self.rows if n % 2 == 0 or note is None]
        notes = {note for _, note in kept if note}
        expected = [[len(kept), sum(n for n, _ in kept), len(notes), max(notes)]]
        assert eventually(lambda: self.cluster.rows(TOTALS), "an answer") == expected


def total(cluster, metric):
    texts = (cluster.request("/metrics", peer=peer) for peer in cluster.healthy())
    return sum(float(re.search(rf"^shardcount_{metric}(?:_total)? (\S+)", text, re.M)[1]) for text in texts)


def await_settled(cluster, what, also=lambda status: True):
    def settled():
        status = cluster.status()
        return not status["stripes"]["degraded"] and not status["stripes"]["moving"] and also(status)

    eventually(settled, what)


def test_peers_lost_for_good_are_replaced_while_appends_go_on(start_cluster):
    cluster = start_cluster(peers=20, flags=["--grace-seconds", 3, "--stripe-rows", 600])
    table = Table(cluster).fill(30)
    cluster.kill(0, 1, 2, 3)
    table.fill(10).check()
    await_settled(cluster, "repair, and detours to be folded", lambda status: status["groups"] == 1)
    assert cluster.status()["peers"]["down"] == ["p0", "p1", "p2", "p3"]
    cluster.kill(4, 5, 6, 7)
    table.check()


def test_the_one_spare_peer_replaces_one_of_two_lost_members(start_cluster):
    cluster = start_cluster(peers=15, flags=["--grace-seconds", 3, "--stripe-rows", 600])
    # Draining keeps the spare out of every stripe, and so free for any slot.
    eventually(lambda: cluster.request("/v1/peers/p14/drain", "") == {"groups": 0, "stripes": 0, "votes": False}, "a spare")
    table = Table(cluster).fill(14)
    cluster.request("/v1/peers/p14/undrain", "")
    status = cluster.status()
    victims = cluster.most_dispensable(5, range(14))
    cluster.kill(*victims[:2])
    eventually(lambda: total(cluster, "fragments_repaired") == status["stripes"]["total"], "a fragment of each stripe")
    eventually(lambda: not cluster.status()["stripes"]["moving"], "the moves to end")
    assert cluster.status()["stripes"]["stranded"] == status["stripes"]["total"]
    cluster.kill(*victims[2:5])
    table.check()


def test_a_short_restart_repairs_nothing_and_an_empty_disk_is_refilled(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 600])
    table = Table(cluster).fill(14)
    cluster.kill(0, 5)
    cluster.restart(0, 5)
    cluster.await_whole()
    assert total(cluster, "fragments_repaired") == 0

    cluster.kill(0, 1, 2, 3)
    cluster.restart(0, 1, 2, 3, empty=True)
    cluster.await_whole()
    table.fill(2)
    cluster.kill(4, 5, 6, 7)
    table.check()


def test_the_scrub_mends_rot_that_no_query_has_read(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 150, "--scrub-seconds", 2])
    table = Table(cluster).fill(6)
    await_settled(cluster, "sealing", lambda status: not status["stripes"]["unsealed"])
    files = [sorted(Path(cluster.peers[peer]["dir"], "fragments").glob("[0-9]*"))[peer] for peer in range(3)]
    originals = [file.read_bytes() for file in files]
    files[0].write_bytes(originals[0][:-1] + bytes([originals[0][-1] ^ 1]))
    files[1].write_bytes(originals[1][:100])
    files[2].unlink()
    eventually(lambda: total(cluster, "fragments_repaired") == 3, "three repairs")
    cluster.await_whole()
    cluster.kill(3, 4, 5, 6)
    table.check()


def test_a_voter_is_drained_and_removed_with_one_command(start_cluster, binary):
    cluster = start_cluster(peers=15, flags=["--stripe-rows", 600])
    table = Table(cluster).fill(14)
    leaver = cluster.status()["catalog"]["voters"][0]
    assert "drain it first" in refused(cluster.request, f"/v1/peers/{leaver}/remove", "").message
    subprocess.run([binary, "remove", leaver, "--cluster", cluster.directory], check=True, timeout=90)
    cluster.kill(int(leaver[1:]))
    await_settled(cluster, "a cluster of 14", lambda status: status["peers"]["total"] == status["peers"]["up"] == 14)
    assert "under 14" in refused(cluster.request, f"/v1/peers/p{cluster.healthy()[0]}/drain", "").message
    table.fill(2)
    cluster.kill(*cluster.healthy()[:4])
    table.check()


def test_a_peer_whose_disk_fails_gets_no_appends_until_it_works_again(start_cluster):
    cluster = start_cluster(peers=15, flags=["--stripe-rows", 150, "--grace-seconds", 600])
    table = Table(cluster).fill(10)
    log = Path(cluster.peers[9]["dir"], "log")
    eventually(lambda: not any(log.iterdir()), "an empty log")
    log.rmdir()
    log.touch()  # no segment can be made under a plain file
    eventually(lambda: table.fill(1) and cluster.status()["peers"]["full"] == ["p9"], "p9 to be listed")
    table.fill(5).check()
    log.unlink()
    await_settled(cluster, "p9 to recover", lambda status: not status["peers"]["full"])
    cluster.kill(0, 1, 2, 3)
    table.check()


def test_long_strings_close_their_stripe_while_it_can_still_be_repaired(start_cluster):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (at TIMESTAMP, n BIGINT, note VARCHAR)")
    for n in range(3):
        cluster.deliver("t", f"n,note\n{n},{'long' * 1_000_000}")
    assert cluster.status()["stripes"]["total"] == 3
    assert cluster.rows("SELECT sum(length(note)) FROM t") == [[12_000_000]]
