"""An empty disk is refilled from the newest stripe back, and its peer serves the days that it has."""
import time
from pathlib import Path

from cluster import eventually

OLD, NEW, ROWS = 40, 10, 200
RECENT = "SELECT word, max(n) FROM t WHERE at >= '2027-01-08' AND n % 2 = 0 GROUP BY 1 ORDER BY 1"


def fragments(cluster, peer):
    """By stripe, the oldest first."""
    files = Path(cluster.peers[peer]["dir"], "fragments").glob("[0-9]*")
    return sorted(files, key=lambda file: (len(file.name), file.name))


def filled(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", ROWS, "--mirrors", 0])
    cluster.ask("CREATE TABLE t (at TIMESTAMP, n BIGINT, word VARCHAR, FAMILY a (at), FAMILY b (n), FAMILY c (word))")
    for day in [1] * OLD + [8] * NEW:
        cluster.deliver("t", "at,n,word\n" + "".join(f"2027-01-{day:02} 09:00:00,{n},w{n % 4}\n" for n in range(ROWS)))
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "sealing")
    return cluster


def test_the_newest_stripes_are_rebuilt_first(start_cluster):
    cluster = filled(start_cluster)
    cluster.kill(3)
    cluster.restart(3, empty=True)
    cluster.await_whole()
    times = [file.stat().st_mtime_ns for file in fragments(cluster, 3)]
    assert len(times) == OLD + NEW
    assert sorted(times[OLD:])[NEW // 2] < sorted(times[:OLD])[OLD // 2]


def test_peers_that_lack_only_old_stripes_serve_the_recent_days(start_cluster):
    cluster, victims = filled(start_cluster), range(5)
    # With five fragments gone the old stripes can never be rebuilt, so these peers stay in the middle of their refills.
    cluster.kill(*victims)
    for peer in victims:
        for file in fragments(cluster, peer)[:OLD]:
            file.unlink()
    cluster.restart(*victims)
    eventually(lambda: cluster.status()["stripes"]["unreadable"] == OLD, "the old stripes to be missed")

    def is_read_by_holders():
        answer = cluster.ask(RECENT)
        assert answer["rows"] == [["w0", ROWS - 4], ["w2", ROWS - 2]]
        return "rebuilt" not in answer["stats"]["routes"]

    time.sleep(2)  # peers say once a second whether they are refilling
    eventually(is_read_by_holders, "the holders to serve")
