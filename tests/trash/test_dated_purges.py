"""docs/http.md: a purge that names a snapshot spares "anything that went into the trash ... after that snapshot, however late" it arrives."""
import contextlib
import shutil
import time

import pytest

from cluster import Refused, eventually
from recovery import test_what_recover_leaves as leaves
from recovery.lost_end import LostEnd, ask, await_search, cells_now, files, given_up, status
from trash.trash_helpers import aged, count, create, in_trash, keep


@pytest.mark.parametrize("purge", [None, "PURGE TRASH", "PURGE EXPIRED FROM t"])  # None is the control.
def test_a_dated_purge_spares_a_row_that_came_later(cluster, purge):
    ask(cluster, "DROP TABLE IF EXISTS t PURGE")
    create(cluster, "t", 1, 60)
    keep(cluster, "t", "30 days")
    eventually(lambda: in_trash(cluster, "t"), "a row to expire")
    named = ask(cluster, "SELECT count(*) FROM t")["snapshot"]
    reply = cluster.deliver("t", aged(40))
    assert reply["snapshot"] > named and reply["expired"] == 1
    with contextlib.suppress(Refused):
        if purge:
            cluster.ask(f"{purge} AS OF {named}")
    keep(cluster, "t", "50 days")
    time.sleep(3)
    assert count(cluster, "t") == 2


@pytest.mark.parametrize("between", ["undrop", "made_again"])  # The second is the control.
def test_a_dated_drop_spares_what_came_back_later(cluster, between):
    create(cluster, between, 1)
    named = ask(cluster, f"SELECT count(*) FROM {between}")["snapshot"]
    ask(cluster, f"DROP TABLE {between}")
    ask(cluster, f"UNDROP TABLE {between}") if between == "undrop" else create(cluster, between, 1)
    leaves.perhaps(cluster, f"DROP TABLE {between} PURGE AS OF {named}")
    assert count(cluster, between) == 1


@pytest.mark.parametrize("purge", [None, "PURGE TRASH", "PURGE TABLE t"])
def test_a_dated_purge_spares_given_up_rows_that_were_found_later(start_cluster, purge):
    cluster = start_cluster(peers=28, flags=[*leaves.FLAGS, "--cell-size", 14])
    leaves.create(cluster)
    cells, end = cells_now(cluster), LostEnd(cluster)
    for batch, cell in enumerate(cells):
        cluster.deliver("t", leaves.body(batch), peer=cell[0])
    time.sleep(3)
    end.stop(blackout=True)
    away = [peer for peer in cells[1] if peer not in end.stopped[:4]][:5]
    end.stopped = [peer for peer in end.stopped if peer not in away]
    for peer in away:
        shutil.rmtree(files(cluster, peer, "catalog")[0])
    end.resume()
    named = status(cluster)["snapshot"]
    assert given_up(cluster) == [("t", leaves.ROWS)]
    cluster.restart(*away)
    await_search(cluster)
    eventually(lambda: sum(rows for _, rows in given_up(cluster)) == 2 * leaves.ROWS, "the other cell's rows")
    if purge:
        leaves.perhaps(cluster, f"{purge} AS OF {named}")
    leaves.perhaps(cluster, "UNDROP TABLE t AS lost")
    found = leaves.census(cluster, "lost")
    assert isinstance(found, dict) and found.get(1) == leaves.ROWS, found
