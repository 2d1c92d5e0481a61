"""A fragment that has arrived at its new holder counts for repair, though its stripe's move has not ended. Nor is its holder called spare."""
import shutil
from pathlib import Path

from cluster import Refused, eventually, refused

# A slot with no parity can be repaired from mirrors alone, which would mend the stripe that these tests need unreadable.
NO_MIRRORS = ["--mirrors", 0]


def undo_removals(cluster):
    """Leaves a stripe with at most nine fragments in its group. Returns the members that were removed, and their successors."""
    directory = lambda peer: Path(cluster.peers[peer]["dir"])
    has_fragment = lambda peer: any(directory(peer).glob("fragments/[0-9]*"))
    holders = lambda: set(filter(has_fragment, cluster.healthy()))
    voters = lambda: {int(name[1:]) for name in eventually(cluster.status, "status")["catalog"]["voters"]}
    cluster.ask("CREATE TABLE t (k VARCHAR, g BIGINT, v BIGINT)")
    cluster.deliver("t", "k,g,v\n" + "a,1,1\n" * 100)
    cluster.ask("ALTER TABLE t ADD COLUMN z INT")  # It closes the stripe.
    first = eventually(lambda: len(found := holders()) == 14 and found, "14 sealed fragments")

    # Its log stops here, and is the only one that is left in the end.
    former = min(voters() - first)
    cluster.command("drain", f"p{former}")
    # Five of the members that the log knows are removed or lost with the voters. No voter is removed, so no vote moves.
    removed = set()
    while not removed or len(first & (removed | voters())) < 5:
        peer = min(first - removed - voters())
        cluster.command("remove", f"p{peer}")
        cluster.kill(peer)
        shutil.rmtree(directory(peer))
        removed.add(peer)
    eventually(lambda: not cluster.status()["stripes"]["degraded"], "no degraded stripe")

    cluster.kill(*(lost := voters()))
    # All voters lose their logs, but only four their fragments.
    spared = sorted(filter(has_fragment, lost), key=lambda peer: peer not in first)[4:]
    for peer in lost:
        shutil.rmtree(directory(peer) / "catalog" if peer in spared else directory(peer))
    left = holders() | set(spared)
    assert len(left) >= 10 > len(left & first)
    cluster.command("recover", "--accept-loss", "--peer", cluster.peers[former]["http"])
    # Given a view from before the recovery, in which the successors are members, the emptied peers would repair the stripe.
    for peer in cluster.healthy():
        eventually(lambda: cluster.ask("SELECT 1", peer=peer), "a peer to hear of the recovery")
    cluster.restart(*lost, wait=False)
    assert eventually(cluster.status, "status")["stripes"]["unreadable"] == 1
    return removed, holders() - first


def drain(cluster, peer):
    return eventually(lambda: cluster.request(f"/v1/peers/p{peer}/drain", ""), "an answer to the drain")


def kept_rows(cluster):
    try:
        return cluster.rows("SELECT count(*) FROM t")
    except Refused as error:
        if error.code != "range_unavailable":
            raise


def test_kept_rows_are_readable_after_a_recovery_that_undoes_a_removal(start_cluster):
    cluster = start_cluster(peers=40, flags=["--grace-seconds", 5, *NO_MIRRORS])
    removed, _ = undo_removals(cluster)
    for peer in removed:
        drain(cluster, peer)
    assert eventually(lambda: kept_rows(cluster), "the kept rows") == [[100]]


def test_a_drain_waits_until_the_only_copy_of_a_fragment_is_handed_over(start_cluster):
    cluster = start_cluster(peers=40, flags=["--grace-seconds", 900, *NO_MIRRORS])
    removed, successors = undo_removals(cluster)
    assert successors
    for peer in successors:
        seats = eventually(lambda: not (it := drain(cluster, peer))["groups"] and not it["votes"] and it, "its seats to go")
        assert seats["stripes"] == 1
    last = max(successors)
    remove = lambda: cluster.request(f"/v1/peers/p{last}/remove", "")
    assert "drain it first" in eventually(lambda: (it := refused(remove)).code == "bad_request" and it.message, "a refusal")

    def is_sought_while_silent():
        with cluster.while_frozen(last):
            return drain(cluster, last)["stripes"]

    eventually(is_sought_while_silent, "the catalog to know what it has")

    for peer in removed:
        drain(cluster, peer)
    for peer in successors:
        eventually(lambda: not any(drain(cluster, peer).values()), "the drain to end")
        cluster.kill(peer)
        shutil.rmtree(cluster.peers[peer]["dir"])
    assert eventually(lambda: kept_rows(cluster), "the kept rows") == [[100]]
