"""Mirrors fill by themselves, spare a query its rebuilding, and are never needed."""
import contextlib
from pathlib import Path

from cluster import Refused, eventually
from test_repair import Table, await_settled, total
from test_what_a_query_moves import loaded

SEARCH = "SELECT k % 10, max(v), min(d) FROM t WHERE v % 7 = 3 GROUP BY 1 ORDER BY 1"
# Three families of ten slices.
A_STRIPE = 30


def files(cluster, peers=None):
    return [file for peer in peers or cluster.healthy() for file in Path(cluster.peers[peer]["dir"]).glob("mirrors/*")]


def await_mirrors(cluster, kept):
    def filled():
        mirrors = cluster.status()["mirrors"]
        return (mirrors["pending"], mirrors["kept"], len(files(cluster))) == (0, kept, kept) and mirrors

    return eventually(filled, f"{kept} mirrors")


def test_a_query_without_a_holder_moves_no_columns(start_cluster):
    moved = {}
    for mirrors in (0, 1):
        cluster = loaded(start_cluster, 4, "--mirrors", mirrors)
        status = await_mirrors(cluster, mirrors * 4 * A_STRIPE)
        assert status["wanted"] == status["kept"] == total(cluster, "mirrors")
        assert status["bytes"] == total(cluster, "mirror_bytes")
        assert 0.99 * status["bytes"] <= sum(file.stat().st_size for file in files(cluster)) <= 1.01 * status["bytes"]
        expected = cluster.rows(SEARCH)
        cluster.kill(*cluster.most_dispensable(1))
        eventually(lambda cluster=cluster: cluster.status()["peers"]["up"] == 13, "the death to show")
        # With hedges, a query rightly rebuilds the columns of a mirror that is late.
        answer = cluster.ask_with({"sql": SEARCH, "hedges": False})
        assert answer["rows"] == expected
        moved[mirrors] = answer["stats"]["network_bytes"]
    assert 3 * moved[1] < moved[0], moved


def test_mirrors_come_back_after_a_restart_a_lost_disk_and_a_move(start_cluster):
    cluster = start_cluster(peers=15, flags=["--stripe-rows", 150, "--grace-seconds", 3, "--mirrors", 2])
    table = Table(cluster).fill(6)
    await_mirrors(cluster, 2 * 6 * A_STRIPE)
    restarted, wiped, lost = sorted(cluster.healthy(), key=lambda peer: len(files(cluster, [peer])))[-3:]
    earlier = {file.read_bytes() for file in files(cluster, [restarted])}
    cluster.kill(restarted, wiped)
    cluster.restart(restarted)
    cluster.restart(wiped, empty=True)
    await_settled(cluster, "repair")
    await_mirrors(cluster, 2 * 6 * A_STRIPE)
    assert not earlier & {file.read_bytes() for file in files(cluster)}, "the key outlived its process"
    cluster.kill(lost)
    await_settled(cluster, "a move")
    eventually(lambda: cluster.status()["mirrors"]["kept"] == 2 * 6 * A_STRIPE, "the newcomer's mirrors")
    table.check()


def test_only_the_last_days_of_a_table_have_mirrors_and_a_dropped_one_has_none(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 10, "--mirror-days", 10])
    cluster.ask("CREATE TABLE t (at TIMESTAMP, n BIGINT, note VARCHAR)")
    for day, stripes in ((1, 1), (5, 2), (13, 2), (28, 1)):
        cluster.deliver("t", "at,n,note\n" + "".join(f"2020-01-{day:02} 09:00:00,{n},note {n}\n" for n in range(20)))
        await_settled(cluster, "sealing", lambda status: not status["stripes"]["unsealed"])
        await_mirrors(cluster, stripes * A_STRIPE)
    cluster.ask("DROP TABLE t")
    await_mirrors(cluster, 0)


def test_a_table_of_two_families_has_no_mirrors(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 10])
    cluster.ask("CREATE TABLE t (a BIGINT, b BIGINT)")
    cluster.deliver("t", "a,b\n" + "".join(f"{n},{n}\n" for n in range(20)))
    await_settled(cluster, "sealing", lambda status: not status["stripes"]["unsealed"])
    assert await_mirrors(cluster, 0)["wanted"] == 0


def test_mirrors_give_way_before_an_append_is_refused(start_cluster):
    cluster = loaded(start_cluster, 3, "--disk-mib", 72)
    await_mirrors(cluster, 3 * A_STRIPE)

    rows = "ts,k,v,d\n" + "".join(f"2027-01-04 00:00:00,{n},{n ** 5 % 10**15},{n ** 7 % 10**15}\n" for n in range(50_000))
    while not (full := cluster.status()["peers"]["full"]):
        with contextlib.suppress(Refused):
            cluster.append("t", rows)
    assert not files(cluster, [int(peer[1:]) for peer in full])
    mirrors = eventually(lambda: not (it := cluster.status()["mirrors"])["pending"] and it, "mirrors to settle")
    assert mirrors["kept"] < mirrors["wanted"]
