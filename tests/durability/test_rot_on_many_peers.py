"""Rot on over four members of a stripe loses nothing while every symbol still has ten sound places."""
from pathlib import Path

from cluster import eventually
from installation import within

ROWS = 1000


def fragments(cluster):
    return {peer: file for peer in cluster.healthy() for file in Path(cluster.peers[peer]["dir"]).glob("fragments/[0-9]*")}


def flip(file, place):
    content = bytearray(file.read_bytes())
    content[place] ^= 1
    with file.open("r+b") as out:
        out.write(content)


def test_a_former_member_keeps_its_copy_until_its_successor_has_read_its_own(start_cluster):
    cluster = start_cluster(peers=15, flags=["--stripe-rows", ROWS, "--grace-seconds", 2, "--scrub-seconds", 86_400])
    cluster.ask("CREATE TABLE t (a INT, b INT, c INT)")
    cluster.deliver("t", "a,b,c\n" + "".join(f"{n},{n},{n}\n" for n in range(ROWS)))
    eventually(lambda: len(fragments(cluster)) == 14 and not cluster.status()["rollups"]["pending"], "sealing")
    members = set(fragments(cluster))
    cluster.kill(former := max(members))
    eventually(lambda: len(fragments(cluster)) == 14 and not (it := cluster.status()["stripes"])["moving"] and not it["degraded"], "repair")
    [successor] = set(fragments(cluster)) - members
    for peer in [successor, *sorted(members)[:4]]:
        flip(fragments(cluster)[peer], -1)

    cluster.restart(former)
    eventually(lambda: former not in fragments(cluster), "the old copy to go")
    assert within(20, lambda: cluster.rows("SELECT count(DISTINCT c) FROM t") == [[ROWS]])
