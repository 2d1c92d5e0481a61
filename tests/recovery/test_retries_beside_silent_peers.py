"""A retry is not restored while silent peers may have its first attempt in a stripe, since that could only come back whole."""
import time

import pytest

from cluster import eventually
from recovery.lost_end import PATIENT, LostEnd, ask, await_sealed, await_search, by_every_route, cells_now, files, given_up, recover_without_logs


@pytest.mark.parametrize("away", [5, 14])
def test_a_retry_in_another_cell_waits_for_them(start_cluster, away):
    cluster = start_cluster(peers=42, flags=[*PATIENT, "--cell-size", 14, "--stripe-rows", 10])
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    end = LostEnd(cluster)
    first, second, _ = sorted(cells_now(cluster), key=lambda cell: end.voters[1] in cell)
    for sequence, cell in [(1, first), (2, first), (2, second)]:
        rows = "a,b\n" + f"{sequence},1\n" * 5
        eventually(lambda rows=rows, sequence=sequence, cell=cell: cluster.append("t", rows, producer="switch", sequence=sequence, peer=cell[0]), "a reply")
    await_sealed(cluster)
    end.stop(blackout=False)
    cluster.kill(*set(first[:away]) - cluster.dead)
    # As if the writer of the retry had died before it could tell the members.
    for note in [note for peer in second for note in files(cluster, peer, "spent/disowned-*")]:
        note.unlink()
    for file, content in end.logs.items():
        file.write_bytes(content)
    recover_without_logs(cluster, end.stopped[4:], [peer for peer in end.stopped if peer not in first[:away]])
    time.sleep(40)

    cluster.restart(*first[:away])
    await_search(cluster)
    eventually(lambda: sum(rows for _, rows in given_up(cluster)) >= 10, "the stripe to be found")
    cluster.await_whole()
    ask(cluster, "UNDROP TABLE t AS lost")
    assert by_every_route(cluster, "SELECT a, count(*) FROM lost GROUP BY a ORDER BY a") == [[1, 5], [2, 5]]
    eventually(lambda: not any(cluster.status()["salvage"].values()), "nothing to be left")
