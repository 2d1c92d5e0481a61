"""When all clocks are wrong together, no row is lost, and none is acknowledged and then unseen."""
import time

import pytest
from trash_helpers import TimeServer, aged, count, create, in_trash, keep

from cluster import eventually, refused


def await_hold(cluster, hold):
    eventually(lambda: cluster.status()["expiry_held"] == hold, f"the hold to be {hold}")


def test_a_time_server_that_is_wrong_for_ten_seconds_loses_nothing(start_cluster, tmp_path):
    cluster = start_cluster()
    server = TimeServer(cluster, tmp_path)
    create(cluster, "dropped", 1)
    cluster.ask(cluster.dated("DROP TABLE dropped"))
    create(cluster, "t", 30, 1, 0)
    keep(cluster, "t", "90 days")
    server.set("+365d")
    time.sleep(10)
    cluster.deliver("t", aged(0))
    assert count(cluster, "t") == 4
    await_hold(cluster, "clocks")
    assert "shardcount_cluster_expiry_held 1" in cluster.request("/metrics/cluster") and "RESUME EXPIRY" in cluster.command("status")
    server.set("+0")
    await_hold(cluster, None)
    cluster.deliver("t", aged(0, 100))
    eventually(lambda: count(cluster, "t") == 5, "expiry to go on")
    cluster.ask("UNDROP TABLE dropped")
    assert count(cluster, "dropped") == 1


def test_the_hold_ends_though_four_voters_die_as_the_clocks_return(start_cluster, tmp_path):
    cluster = start_cluster(peers=18)
    server = TimeServer(cluster, tmp_path)
    create(cluster, "t", 1)
    keep(cluster, "t", "90 days")
    catalog = eventually(lambda: (it := cluster.status()["catalog"])["robust"] and it["leader"] and it, "all voters")
    server.set("+365d")
    await_hold(cluster, "clocks")
    server.set("+0")
    cluster.kill(*(int(voter[1:]) for voter in sorted(catalog["voters"], key=lambda voter: voter != catalog["leader"])[:4]))
    await_hold(cluster, None)
    assert cluster.status()["clock_lead_seconds"] < 3600


@pytest.mark.parametrize("purged", [False, True])
def test_a_jump_in_a_blackout_waits_to_be_confirmed_and_a_wrong_confirmation_hides_no_fresh_row(start_cluster, tmp_path, purged):
    cluster = start_cluster()
    server = TimeServer(cluster, tmp_path)
    create(cluster, "t", 30, 1, 0)
    keep(cluster, "t", "90 days")
    cluster.kill(*range(14))
    server.set("+365d")
    cluster.restart(*range(14))
    await_hold(cluster, "clocks")
    assert count(cluster, "t") == 3
    eventually(lambda: cluster.ask("RESUME EXPIRY"), "the confirmation")
    eventually(lambda: count(cluster, "t") == 0, "the rows to expire")
    if purged:
        eventually(lambda: cluster.ask("PURGE TRASH"), "the purge")

    server.set("+0")
    await_hold(cluster, "clocks")
    if purged:
        assert refused(cluster.deliver, "t", aged(0)).code == "bad_rows"
    else:
        cluster.deliver("t", aged(0))
        assert count(cluster, "t") == 4


def test_a_jump_too_small_for_a_hold_expires_nothing_early_either(start_cluster, tmp_path):
    cluster = start_cluster()
    server = TimeServer(cluster, tmp_path)
    create(cluster, "t", 0)
    keep(cluster, "t", "10 minutes")
    server.set("+20m")
    eventually(lambda: cluster.status()["clock_lead_seconds"] > 1100, "the jump to be noticed")
    cluster.deliver("t", aged(0, 1))
    eventually(lambda: count(cluster, "t") < 3, "the old row to expire")
    assert (count(cluster, "t"), cluster.status()["expiry_held"]) == (2, None)


def test_the_trash_is_kept_for_its_period_and_then_ends_whatever_clocks_and_peers_do(start_cluster, tmp_path):
    period = 20
    cluster = start_cluster(flags=["--trash-seconds", period, "--expiry-seconds", 1])
    server = TimeServer(cluster, tmp_path)
    for table in ("dropped", "expired"):
        create(cluster, table, 9)
    began, ended = time.monotonic(), {}
    cluster.ask(cluster.dated("DROP TABLE dropped"))
    keep(cluster, "expired", "1 day")
    eventually(lambda: in_trash(cluster, "expired"), "the row to expire")
    cluster.kill(*range(14))
    server.set("+2d")
    cluster.restart(*range(14))
    await_hold(cluster, "clocks")
    eventually(lambda: cluster.ask("RESUME EXPIRY"), "the confirmation")

    def both_are_purged():
        ended.update({table: time.monotonic() for table in {"dropped", "expired"} - set(ended) if not in_trash(cluster, table)})
        return len(ended) == 2

    eventually(both_are_purged, "the trash to end")
    assert min(ended.values()) - began >= period
    eventually(lambda: cluster.status()["stripes"]["total"] == 0, "the stripes to go")
