"""Seven voters are cut off, and three of them are started a second time beside the other six."""
import contextlib
import shutil

import pytest

from cluster import TRANSIENT, Refused, eventually
from installation import within
from known_issues import open_bug
from test_after_recover import start_twin, start_with_a_table


# Of 14 peers only one does not vote, and it runs twice too.
@pytest.mark.parametrize("peers, disks", [(18, "empty"), (18, "copied"), pytest.param(14, "copied", marks=open_bug(150, every_time=False))])
def test_the_seven_miss_no_commit(start_cluster, tmp_path, peers, disks):
    cluster, voters, others = start_with_a_table(start_cluster, peers)
    cut_off, doubled = voters[-7:] + others[-2:], voters[-3:] + (others if peers == 14 else [])
    cluster.freeze(*cut_off)
    with contextlib.ExitStack() as twins:
        for peer in doubled:
            if disks == "copied":
                shutil.copytree(cluster.peers[peer]["dir"], tmp_path / f"p{peer}")
            twins.enter_context(start_twin(cluster, peer, tmp_path))
        committed = within(25, lambda: cluster.ask("CREATE TABLE IF NOT EXISTS u (a INT, b INT)"))
        rest = cluster.healthy()
        cluster.freeze(*rest)
    cluster.thaw(*cut_off)
    for _ in range(3 if committed else 0):
        try:
            cluster.ask("SELECT count(*) FROM u", peer=cut_off[0])
        except Refused as error:
            assert error.code in TRANSIENT, error

    cluster.thaw(*rest)
    eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS v (a INT, b INT)"), "a commit")
