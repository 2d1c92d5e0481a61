"""A drain is refused if its cell would be left with fewer than 14, and appends go on meanwhile. Peers that are drained or removed are not missed."""
import contextlib
import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import PATIENCE, Refused, eventually, refused
from installation import Tally, install, within  # noqa: F401


def test_of_six_drains_at_once_only_four_are_granted(start_cluster):
    cluster = start_cluster(peers=18)
    with contextlib.ExitStack() as stack:
        links = [http.client.HTTPConnection(peer["http"], timeout=PATIENCE) for peer in cluster.peers[12:]]
        for link in links:
            stack.enter_context(contextlib.closing(link)).connect()
        for peer, link in enumerate(links):
            link.request("POST", f"/v1/peers/p{peer}/drain", "", {"Authorization": f"Bearer {cluster.token}"})
        statuses = [link.getresponse().status for link in links]
    assert statuses.count(200) <= 4
    assert len(eventually(cluster.status, "the status")["peers"]["draining"]) <= 4


def drain(cluster, peer):
    """Whether it can be switched off."""
    return not any(eventually(lambda: cluster.request(f"/v1/peers/p{peer}/drain", ""), "the drain").values())


def await_death(cluster, peer):
    logs = lambda: "".join(log.read_text() for log in cluster.directory.glob("logs/*.log"))
    eventually(lambda: f"peer=p{peer} up=false" in logs(), "its death to be noted")


def test_appends_go_on_with_one_of_15_dead_and_another_draining(start_cluster):
    cluster = start_cluster(peers=15)
    tally = Tally(cluster)
    tally.add(1000, 3)
    cluster.kill(7)
    await_death(cluster, 7)
    tally.add()  # so each of the 14 has a seat
    assert not drain(cluster, 3)
    tally.add(100, 10)
    tally.check()
    assert not drain(cluster, 3)

    cluster.restart(7)
    tally.add(100, 3)
    tally.check()


def test_so_they_do_if_the_drain_comes_before_the_death_is_noted(start_cluster):
    cluster = start_cluster(peers=15)
    tally = Tally(cluster)
    tally.add(1000, 3)
    cluster.kill(7)
    drain(cluster, 3)
    tally.add(100, 10)
    tally.check()

    cluster.restart(7)
    tally.add(100, 3)
    tally.check()


def test_the_drain_of_an_idle_spare_waits_while_a_death_leaves_no_14_others(start_cluster):
    cluster, spare = start_cluster(peers=15), 14
    tally = Tally(cluster)
    tally.add(1000, 3)
    eventually(lambda: drain(cluster, spare), "a spare without a seat")
    cluster.command("drain", "--cancel", f"p{spare}")
    cluster.kill(7)
    assert not drain(cluster, spare)
    tally.add(100, 10)
    assert not drain(cluster, spare)
    tally.check()

    cluster.restart(7)
    eventually(lambda: drain(cluster, spare), "the end of the drain")
    cluster.kill(spare)
    tally.add()
    tally.check()


def test_an_idle_spare_is_not_removed_just_after_a_death(start_cluster):
    cluster, spare = start_cluster(peers=15), 14
    tally = Tally(cluster)
    tally.add(1000, 3)
    eventually(lambda: drain(cluster, spare), "a spare without a seat")
    cluster.command("drain", "--cancel", f"p{spare}")
    cluster.kill(7)
    refused(cluster.request, f"/v1/peers/p{spare}/remove", "", peer=0)
    tally.add(100, 10)
    tally.check()


def test_a_drained_peer_takes_no_appends_until_its_drain_is_cancelled(start_cluster):
    cluster = start_cluster(peers=15)
    tally = Tally(cluster)
    tally.add(1000, 3)
    eventually(lambda: drain(cluster, 3), "a drained peer")
    cluster.kill(7)
    await_death(cluster, 7)
    assert refused(cluster.append, "numbers", "n,word\n0,late\n").code == "too_few_peers"
    assert drain(cluster, 3)
    tally.check()

    cluster.command("drain", "--cancel", "p3")
    tally.add(100, 10)
    tally.check()


def test_drained_peers_are_switched_off_after_five_others_were_away(install):
    cluster, drained = install(19), range(14, 19)
    tally = Tally(cluster)
    tally.add(1000, 3)
    for peer in drained:
        assert "can be switched off" in cluster.command("drain", f"p{peer}")
    cluster.await_whole()
    voters = cluster.voters()
    away = sorted(range(14), key=lambda peer: (peer in voters, -peer))[:5]
    cluster.kill(*away)
    acknowledged = within(15, lambda: cluster.append("numbers", "n,word\n0,late\n", producer="late", sequence=1, peer=0, patience=10))
    assert not acknowledged, "five of its fragments are on drained peers"
    cluster.kill(*drained)
    cluster.restart(*away)
    count = lambda: cluster.rows("SELECT count(*), sum(n) FROM numbers WHERE word <> 'late'", timeout_ms=3000)
    assert eventually(count, "an answer") == [tally.expected()[0][:2]]


def test_a_machine_is_invited_after_all_the_founders_are_retired(install):
    cluster, founders = install(1, 14), range(14)
    living = cluster.peers[cluster.add_machine(14)[0]]["http"]
    eventually(lambda: cluster.status()["peers"]["up"] == 28, "the newcomers")
    for peer in founders:
        drain(cluster, peer)
    for peer in founders:
        eventually(lambda: drain(cluster, peer), "a drained peer")
    cluster.kill(*founders)
    [newcomer] = cluster.add_machine(flags=["--peer", living])
    Tally(cluster).add(peer=newcomer)


def test_a_replacement_joins_the_cell_of_the_dead_peer(install):
    cluster = install(28, flags=["--cell-size", 14])
    dead = next(peer for peer in range(28) if eventually(lambda: cluster.status(peer=peer), "the status")["cell"] == 1)
    cluster.kill(dead)
    await_death(cluster, dead)
    [newcomer] = cluster.add_machine()
    assert eventually(lambda: cluster.status(peer=newcomer), "the status")["cell"] == 1


def test_idle_peers_are_switched_off_as_soon_as_they_are_removed(start_cluster):
    cluster = start_cluster(peers=60)
    tally = Tally(cluster)
    tally.add(1000, 3)

    def is_removed(peer):
        with contextlib.suppress(Refused):
            return cluster.request(f"/v1/peers/p{peer}/remove", "", peer=0)

    with ThreadPoolExecutor(60) as pool:
        removed = [peer for peer, it in zip(range(1, 60), pool.map(is_removed, range(1, 60))) if it]
    cluster.freeze(*removed)
    cluster.kill(*removed)
    time.sleep(6)  # longer than any word of theirs counts
    tally.check(timeout_ms=3000)


def test_of_two_idle_spares_that_are_removed_at_once_just_after_a_death_one_stays(start_cluster):
    cluster, spares = start_cluster(peers=16), (14, 15)
    tally = Tally(cluster)
    tally.add(1000, 3)
    for spare in spares:
        eventually(lambda: drain(cluster, spare), "a spare without a seat")
    for spare in spares:
        cluster.command("drain", "--cancel", f"p{spare}")
    cluster.kill(7)
    with ThreadPoolExecutor(2) as pool:
        removals = [pool.submit(cluster.request, f"/v1/peers/p{spare}/remove", "", peer=spare - 14) for spare in spares]
    assert any(removal.exception() for removal in removals)
    eventually(lambda: cluster.append("numbers", "n,word\n0,late\n", producer="late", sequence=1, peer=0), "an acknowledgement")


def test_a_drained_peer_is_not_made_an_arbiter_in_place_of_one_that_is_away(install):
    cluster = install(15)
    address = lambda peer: json.loads(cluster.file(peer).read_text())["peer"]["listen"].encode()
    file = cluster.directory / "data/p2/catalog/panels"
    stored = file.read_bytes
    cluster.command("drain", "p14")
    eventually(lambda: file.exists() and address(2) in stored() and address(14) not in stored(), "it to leave the panel")
    cluster.kill(0)
    await_death(cluster, 0)
    # The panel names processes, so a restart has it drawn anew.
    before = stored()
    cluster.kill(1)
    cluster.restart(1)
    after = eventually(lambda: (now := stored()) != before and now, "a new panel")
    assert address(0) in after and address(14) not in after


def test_a_drain_ends_while_another_cell_is_dead_and_the_cluster_grows(install):
    """A cell that has lost most of its peers marks none of them as down, so they stay on the panel."""
    cluster = install(45, flags=["--cell-size", 15])
    cells, voters = {}, set(eventually(lambda: len(it := cluster.voters()) == 13 and it, "13 voters"))
    for peer in range(45):
        cells.setdefault(eventually(lambda: cluster.status(peer=peer), "a status")["cell"], []).append(peer)
    cell = min(cells.values(), key=lambda it: len(voters & set(it)))
    cluster.kill(*set(cell) - voters)
    for peer in [cluster.add_machine(wait=False)[0] for _ in range(2)]:
        eventually(lambda: cluster.listens(peer) and cluster.status(peer=peer), "the newcomer")
    leaver = next(peer for peer in range(45) if peer not in cell and peer not in voters)
    assert "can be switched off" in cluster.command("drain", f"p{leaver}")
