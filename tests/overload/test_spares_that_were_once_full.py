"""Spares with room take a full peer's place, whatever they once held."""
import os

from cluster import eventually
from disks import start_with_disks  # noqa: F401
from installation import within
from known_issues import BugShown, open_bug, shows_the_bug

PEERS, MIB = 19, 128


def fill(cluster, disks, peers):
    for peer in peers:
        room = os.statvfs(disks.place(peer))
        with open(disks.place(peer) / "foreign", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, room.f_bavail * room.f_frsize - (56 << 20))
    eventually(lambda: {f"p{peer}" for peer in peers} <= set(cluster.status()["peers"]["full"]), "the disks to be full")


@open_bug(3406, every_time=False, raises=BugShown)
def test_full_members_are_relieved(start_with_disks):  # noqa: F811
    cluster, disks = start_with_disks(peers=PEERS, flags=["--grace-seconds", 3])
    disks.give(*range(PEERS), mib=MIB)
    eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (a INT, b INT)"), "a table")
    cluster.deliver("t", "a,b\n1,1\n")
    fill(cluster, disks, range(PEERS))
    for peer in range(PEERS):
        (disks.place(peer) / "foreign").unlink()
    eventually(lambda: not cluster.status()["peers"]["full"], "room")
    cluster.deliver("t", "a,b\n1,1\n")
    members = [peer for peer in range(PEERS) if any(disks.place(peer).glob("log/*"))]
    fill(cluster, disks, members[-5:])
    cluster.deliver("t", "a,b\n1,1\n")
    with shows_the_bug():
        assert within(20, lambda: not any(any(disks.place(peer).glob("log/*")) for peer in members[-5:]))
