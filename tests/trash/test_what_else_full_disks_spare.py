"""Full disks spare the rows that a jump of the clocks has expired, and those that `recover` gave up. Promise 106."""
from trash_helpers import TimeServer, aged, count, create, in_trash, keep

from cluster import eventually
from recovery.lost_end import LostEnd, ask

FLAGS = ["--trash-seconds", 86_400, "--expiry-seconds", 1, "--grace-seconds", 3600]


def have_a_full_disk_purge(cluster, days_ahead=0):
    """A row that expires after all others shows when it has."""
    create(cluster, "passed")
    keep(cluster, "passed", "2 seconds")
    cluster.deliver("passed", aged(-days_ahead - 10 / 86_400))
    cluster.reconfigure(*cluster.most_dispensable(1), disk_mib=60)
    eventually(lambda: count(cluster, "passed") == 0, "its expiry", every=0.5)
    eventually(lambda: not in_trash(cluster, "passed"), "the purge", every=0.5)


def test_the_rows_of_a_jump(start_cluster, tmp_path):
    cluster = start_cluster(flags=FLAGS)
    server = TimeServer(cluster, tmp_path)
    create(cluster, "t", 30, 1, 0)
    keep(cluster, "t", "90 days")
    server.set("+365d")
    eventually(lambda: cluster.status()["expiry_held"], "the hold")
    eventually(lambda: ask(cluster, "RESUME EXPIRY") and count(cluster, "t") == 0, "the rows to expire", every=0.5)
    have_a_full_disk_purge(cluster, days_ahead=365)
    ask(cluster, "ALTER TABLE t RESET (retention)")
    assert ask(cluster, "SELECT sum(v) FROM t")["rows"] == [[3]]


def test_given_up_rows(start_cluster):
    cluster = start_cluster(flags=FLAGS)
    create(cluster, "t", 0)
    end = LostEnd(cluster)
    cluster.deliver("t", aged(1, 2, 3))
    end.recover()
    ask(cluster, "RESUME EXPIRY")
    have_a_full_disk_purge(cluster)
    ask(cluster, "UNDROP TABLE t AS lost")
    assert ask(cluster, "SELECT sum(v) FROM lost")["rows"] == [[3]]
