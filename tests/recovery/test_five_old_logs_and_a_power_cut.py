"""The four sound voters never synced their note of the commit, so only the members' receipts show it."""
import shutil

from cluster import eventually
from disks import start_with_disks  # noqa: F401
from recovery.lost_end import PATIENT, ask, status

ALL = range(18)


def test_the_acknowledged_append_goes_to_the_trash(start_with_disks, tmp_path):  # noqa: F811
    cluster, disks = start_with_disks(peers=len(ALL), flags=PATIENT)
    disks.give(*ALL)
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    state = eventually(lambda: (it := cluster.status()["catalog"])["robust"] and it["leader"] and it, "all voters")
    voters = [int(voter[1:]) for voter in sorted(state["voters"], key=lambda voter: voter != state["leader"])]
    sound, put_back, off = voters[:4], voters[4:9], voters[9:]
    cluster.kill(*off)
    cluster.deliver("t", "a,b\n1,1\n", peer=sound[0])
    for peer in put_back:
        with cluster.while_frozen(peer):
            shutil.copytree(disks.place(peer) / "catalog", tmp_path / str(peer))

    cluster.deliver("t", "a,b\n" + "2,2\n" * 7, peer=sound[0])
    disks.cut_power(*cluster.healthy())
    for peer in put_back:
        shutil.rmtree(disks.place(peer) / "catalog")
        shutil.copytree(tmp_path / str(peer), disks.place(peer) / "catalog")
    cluster.restart(*cluster.dead - set(sound), wait=False)
    ask(cluster, "CREATE TABLE IF NOT EXISTS u (a INT, b INT)", timeout_ms=3000)
    cluster.restart(*sound)

    trashed = lambda: sum(entry["rows"] for entry in status(cluster)["trash"] if entry["cause"] == "given_up")
    eventually(lambda: cluster.rows("SELECT count(*) FROM t WHERE a = 2")[0][0] + trashed() == 7, "the rows in their table or in the trash")
