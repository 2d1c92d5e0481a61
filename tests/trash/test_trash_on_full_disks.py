"""Disks that are too full for appends purge the rows whose time has passed, and nothing else."""
import os

from trash_helpers import aged, count, create, in_trash, keep

from cluster import Refused, eventually
from installation import within


def test_full_disks_spare_a_dropped_table_and_what_a_shorter_retention_has_expired(start_cluster):
    cluster = start_cluster(flags=["--disk-mib", 72, "--trash-seconds", 86_400, "--expiry-seconds", 1])
    create(cluster, "slip", 30, 7, 1)
    keep(cluster, "slip", "3 minutes")
    create(cluster, "passed")
    keep(cluster, "passed", "2 seconds")
    cluster.deliver("passed", aged(0))
    create(cluster, "dropped", 1)
    cluster.ask(cluster.dated("DROP TABLE dropped"))
    eventually(lambda: len(cluster.status()["trash"]) == 3, "all three to be in the trash")

    cluster.ask("CREATE TABLE filler (a VARCHAR, b VARCHAR)")

    def fill():
        try:
            cluster.append("filler", "a,b\n" + "".join(f"{os.urandom(250).hex()},{os.urandom(250).hex()}\n" for _ in range(5000)))
        except Refused as error:
            if error.code != "too_few_peers":
                raise
        return not in_trash(cluster, "passed")

    eventually(fill, "full disks to purge")
    assert not within(25, lambda: not in_trash(cluster, "dropped"))
    eventually(lambda: cluster.ask("UNDROP TABLE dropped"), "the table to come back")
    assert count(cluster, "dropped") == 1
    keep(cluster, "slip", "3 months")
    assert count(cluster, "slip") == 3
