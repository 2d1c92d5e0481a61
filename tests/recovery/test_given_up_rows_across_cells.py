"""Given-up rows reach the trash, also if their holders had changed cells in the lost end, as docs/sites.md advises for zones."""
import pytest

from cluster import eventually
from recovery.lost_end import PATIENT, LostEnd, ask, by_every_route, cells_now, given_up


@pytest.mark.parametrize("crosses, stripe_rows", [(True, 1000), (True, 30), (False, 1000)], ids=["pieces", "stripes", "control"])
def test_they_reach_the_trash(start_cluster, crosses, stripe_rows):
    cluster = start_cluster(peers=38, flags=[*PATIENT, "--cell-size", 19, "--stripe-rows", stripe_rows])
    ask(cluster, "CREATE TABLE flows (ts TIMESTAMP, batch INT)")
    end = LostEnd(cluster)
    before = [sorted(cell, key=lambda peer: peer in end.voters[1:5]) for cell in cells_now(cluster)]
    movers = [cell[:5] for cell in before]
    for peer in movers[0] + movers[1]:
        cluster.command("remove", f"p{peer}")
        cluster.kill(peer)
    for pair in zip(*(movers[::-1] if crosses else movers)):  # Each joins the smallest cell.
        for peer in pair:
            cluster.restart(peer, empty=True)
    for peer in before[0][5:10] + before[1][5:10]:
        cluster.command("drain", f"p{peer}")
    for batch in range(38):
        cluster.deliver("flows", "ts,batch\n" + f"2026-01-01 00:00:00,{batch}\n" * 10)

    end.recover(blackout=True)
    eventually(lambda: given_up(cluster) == [("flows", 380)], "the rows to be found")
    cluster.await_whole()
    ask(cluster, "UNDROP TABLE flows AS lost")
    assert by_every_route(cluster, "SELECT batch, count(*) FROM lost GROUP BY 1 ORDER BY 1") == [[batch, 10] for batch in range(38)]
