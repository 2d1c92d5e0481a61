"""Given-up rows reach the trash, also if their holders count as drained again because `recover` has forgotten a `drain --cancel`."""
import pytest

from cluster import eventually
from recovery.lost_end import PATIENT, LostEnd, ask, given_up


def send(cluster, *batches):
    for batch in batches:
        cluster.deliver("flows", "ts,batch\n" + f"2026-01-01 00:00:00,{batch}\n" * 10)


@pytest.mark.parametrize("count", [pytest.param(5, id="five-were-drained"), pytest.param(4, id="control")])
def test_they_reach_the_trash(start_cluster, count):
    cluster = start_cluster(peers=19, flags=[*PATIENT, "--stripe-rows", 30])
    ask(cluster, "CREATE TABLE flows (ts TIMESTAMP, batch INT)")
    drained = [f"p{peer}" for peer in range(19 - count, 19)]
    for peer in drained:
        cluster.command("drain", peer)
    send(cluster, 1)
    end = LostEnd(cluster)
    for peer in drained:
        cluster.command("drain", "--cancel", peer)
    for voter in end.voters[-5:]:  # It is the next five machines' turn for maintenance.
        cluster.command("drain", f"p{voter}")
    send(cluster, 2, 3, 4, 5)

    end.recover(blackout=True)
    eventually(lambda: given_up(cluster) == [("flows", 40)], "the rows to be found")
    cluster.await_whole()
    ask(cluster, "UNDROP TABLE flows AS lost")
    assert ask(cluster, "SELECT count(*), sum(batch) FROM lost")["rows"] == [[40, 140]]
