"""Peers that joined in the lost end join again after the recovery, and must return to the cell whose given-up rows they have."""
from lost_end import LostEnd, ask, await_search, cells_now, files, given_up, voters_now

from cluster import eventually


def order(cluster, verb, peers, until=lambda _: True):
    for peer in peers:
        eventually(lambda peer=peer: until(cluster.request(f"/v1/peers/p{peer}/{verb}", "")), f"the order to {verb} p{peer}")


def retire(cluster, peers):
    order(cluster, "drain", peers)
    order(cluster, "drain", peers, until=lambda left: not any(left.values()))
    cluster.kill(*peers)


def test_pieces_draw_a_peer_back_to_its_cell(start_cluster):
    cluster = start_cluster(peers=38, flags=["--cell-size", 19])
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (a INT, b INT, c INT)")
    voters = voters_now(cluster)
    cells = [[peer for peer in cell if peer not in voters] for cell in cells_now(cluster)]
    newcomers = cells[0][:5] + cells[1][:5]
    retire(cluster, newcomers)
    order(cluster, "remove", newcomers)

    end = LostEnd(cluster)
    cluster.restart(*newcomers, empty=True)
    retire(cluster, cells[0][5:10])
    cluster.deliver("t", "a\n" + "1\n" * 7, peer=cells[0][-1])
    heirs = [peer for peer in newcomers if files(cluster, peer, "log/*")]
    assert len(heirs) == 5
    end.recover()

    # The others come first, and so fill the cell that lacks peers.
    cluster.kill(*newcomers)
    cluster.restart(*(peer for peer in newcomers if peer not in heirs))
    cluster.restart(*cells[0][5:10])
    cluster.restart(*heirs)
    await_search(cluster)
    eventually(lambda: given_up(cluster) == [("t", 7)], "the rows to be found")
