"""Rot on over four members of a stripe loses nothing while every symbol still has ten sound places."""
import random
from pathlib import Path

import pytest

from cluster import eventually
from installation import within
from test_lost_log import restart_without_linger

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
    restart_without_linger(cluster, [former := max(members)])
    cluster.kill(former)
    eventually(lambda: len(fragments(cluster)) == 14 and not (it := cluster.status()["stripes"])["moving"] and not it["degraded"], "repair")
    [successor] = set(fragments(cluster)) - members
    for peer in [successor, *sorted(members)[:4]]:
        flip(fragments(cluster)[peer], -1)

    cluster.restart(former)
    eventually(lambda: former not in fragments(cluster), "the old copy to go")
    assert within(20, lambda: cluster.rows("SELECT count(DISTINCT c) FROM t") == [[ROWS]])


class Wide:
    """A table of many lanes. Its first append has no long string, and so no heap."""

    def __init__(self, cluster, columns):
        self.cluster, self.names, self.rows, self.dice = cluster, [f"c{n}" for n in range(columns)], [], random.Random(1)
        cluster.ask(f"CREATE TABLE t ({', '.join(f'{name} {kind}' for name, kind in zip(self.names, ['VARCHAR', 'BIGINT'] * columns, strict=False))})")

    def add(self):
        value = lambda place: self.dice.getrandbits(62) if place % 2 else self.dice.randbytes(10 if self.rows else 3).hex()
        rows = [[value(place) for place in range(len(self.names))] for _ in range(ROWS)]
        self.cluster.deliver("t", "".join(",".join(map(str, row)) + "\n" for row in [self.names, *rows]))
        self.rows += rows

    def check(self):
        """Once repair has ended, the rows must outlast the loss of four peers that had no rot, or as few as may be."""
        sql = f"SELECT {', '.join(f'count(DISTINCT {name}), max({name})' for name in self.names)} FROM t"
        expected = [[it for column in zip(*self.rows, strict=True) for it in (len(set(column)), max(column))]]
        assert within(60, lambda: self.cluster.rows(sql) == expected and not self.cluster.status()["stripes"]["degraded"]), self.cluster.status()["stripes"]
        self.cluster.await_whole()
        self.cluster.kill(*range(10, 14))
        assert within(30, lambda: self.cluster.rows(sql) == expected)


@pytest.mark.parametrize(("columns", "rotten"), [(2, 6), (6, 14)])  # Two columns are rebuilt by a ring.
def test_rot_in_different_lanes_of_sealed_fragments_is_mended(start_cluster, columns, rotten):
    cluster = start_cluster(flags=["--stripe-rows", 3 * ROWS, "--scrub-seconds", 2])
    table = Wide(cluster, columns)
    for _ in range(3):
        table.add()
    files = eventually(lambda: not cluster.status()["stripes"]["unsealed"] and fragments(cluster), "sealing")
    sound = {file: file.read_bytes() for file in files.values()}
    cluster.kill(*range(14))
    for peer in range(rotten):
        flip(files[peer], len(sound[files[peer]]) * (peer + 1) // rotten - 1)
    cluster.restart(*range(14))
    assert within(60, lambda: all(file.read_bytes() == content for file, content in sound.items()))
    table.check()


@pytest.mark.parametrize(("columns", "rotten"), [(2, 5), (4, 6), (4, 14)])  # With 14, no member can seal the stripe.
def test_rot_in_two_appends_on_each_peer_is_mended(start_cluster, columns, rotten):
    cluster, appends = start_cluster(), 7
    table, places = Wide(cluster, columns), []
    log = lambda peer: max(Path(cluster.peers[peer]["dir"]).glob("log/*"), key=lambda file: file.stat().st_size)
    for _ in range(appends):
        table.add()
        places.append([len(log(peer).read_bytes().rstrip(b"\0")) - 500 for peer in range(14)])
    cluster.kill(*range(14))
    for peer in range(rotten):
        for append in (peer, peer + 3):
            flip(log(peer), places[append % appends][peer])
    cluster.restart(*range(14))
    table.check()
