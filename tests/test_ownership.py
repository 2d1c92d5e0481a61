"""Stored data says whose it is, and status counts only the fragments that are really there."""
import shutil
from pathlib import Path

from cluster import eventually
from test_repair import Table, total


def directory(cluster, peer):
    return Path(cluster.peers[peer]["dir"])


def files(path):
    return {str(file.relative_to(path)) for file in path.rglob("*") if file.is_file()}


def test_peers_on_copies_of_others_directories_rejoin_as_if_empty(start_cluster):
    cluster, other = (start_cluster(flags=["--stripe-rows", 600]) for _ in range(2))
    table = Table(cluster).fill(14)
    # Its stripes have the same ids, and more appends.
    other.ask("CREATE TABLE t (at TIMESTAMP, n BIGINT, note VARCHAR)")
    for n in range(30):
        other.deliver("t", "at,n,note\n" + f"2027-01-04 09:00:00,{n},other\n" * 100)
    other.stop()
    cluster.kill(0, 1, 2, 13)
    # A neighbour's directory, another cluster's under the same id, and some of a neighbour's files over a peer's own.
    copies = {0: directory(cluster, 13), 1: directory(other, 1)}
    for peer, source in copies.items():
        shutil.rmtree(directory(cluster, peer))
        shutil.copytree(source, directory(cluster, peer))
    shutil.copytree(copies[0] / "fragments", directory(cluster, 2) / "fragments", dirs_exist_ok=True)
    # A peer that is killed between making a file and stamping it leaves an empty one, which is nobody's.
    # Nor can anybody read the mirrors of a process that has ended.
    copied = {peer: {name for name in files(source) if (source / name).stat().st_size and not name.startswith("mirrors/")} for peer, source in copies.items()}
    cluster.restart(0, 1, 2, 13)
    cluster.await_whole()
    cluster.kill(3, 4, 5, 6)
    table.check()

    for peer, owner in {0: "p13", 1: "p1", 2: "p13"}.items():
        (aside,) = (directory(cluster, peer) / "set-aside").glob(f"{owner}-of-*")
        assert peer not in copied or not {name for name in copied[peer] - files(aside) if "/" in name}


def test_status_notices_files_that_are_deleted_under_a_running_peer(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 600])
    Table(cluster).fill(14)
    eventually(lambda: cluster.status()["stripes"]["unsealed"] == 1, "all but the open stripe to be sealed")
    stripes = cluster.status()["stripes"]["total"]
    for name in ("fragments", "log"):
        shutil.rmtree(directory(cluster, 3) / name)
    eventually(lambda: cluster.status() and total(cluster, "fragments_repaired") == stripes, "status to set off repair")
    cluster.await_whole()
    assert len(files(directory(cluster, 3) / "fragments")) == stripes


def test_slow_peers_do_not_make_stripes_unreadable(start_cluster):
    cluster = start_cluster(flags=["--drag", "--stripe-rows", 600])
    table = Table(cluster).fill(14)
    *others, asked = cluster.most_dispensable(6)
    cluster.kill(*others[:2])
    for peer in others[2:]:
        cluster.drag(peer, round_trip_ms=1400)
    for _ in range(4):
        stripes = cluster.status(peer=asked)["stripes"]
        assert (stripes["degraded"], stripes["unreadable"]) == (stripes["total"], 0)
    assert cluster.rows("SELECT count(*), sum(n) FROM t", peer=asked) == [[len(table.rows), sum(n for n, _ in table.rows)]]

    cluster.freeze(*others[2:])
    assert cluster.status(peer=asked)["stripes"]["unreadable"] == stripes["total"]
