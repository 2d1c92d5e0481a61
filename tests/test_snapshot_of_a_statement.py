"""The snapshot in the reply to DDL is the first that has its effect, also when the catalog is sent the command twice."""
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import TRANSIENT, Refused, eventually, refused


def test_the_snapshot_before_the_reply_lacks_the_table(start_cluster):
    """The leader freezes while the voters sync the command. The next leader commits it, and is then sent it again."""
    cluster = start_cluster(flags=["--drag"])
    for peer in range(14):
        cluster.drag(peer, sync_ms=300)
    for name, seconds in zip("abcde", (0.05, 0.1, 0.15, 0.25, 0.4)):
        leader = int(eventually(lambda: cluster.status()["catalog"]["leader"], "a leader")[1:])
        with ThreadPoolExecutor(1) as pool:
            making = pool.submit(cluster.ask, f"CREATE TABLE {name} (a INT, b INT)", peer=(leader + 1) % 14)
            time.sleep(seconds)
            with cluster.while_frozen(leader):
                try:
                    made = making.result()["snapshot"]
                except Refused as error:
                    assert error.code in TRANSIENT
                    continue

        def count(snapshot):
            return eventually(lambda: cluster.rows(f"SELECT count(*) FROM {name}", snapshot=snapshot), "an answer")

        assert count(made) == [[0]]
        assert refused(count, made - 1).code == "unknown_table"
