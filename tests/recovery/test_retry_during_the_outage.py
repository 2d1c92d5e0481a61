"""Promise 84: the restored table has an acknowledged append once, also if a retry of it gets no answer."""
import json

import pytest

from cluster import CSV, Refused
from recovery.lost_end import PATIENT, LostEnd, ask, cells_now


@pytest.mark.parametrize("change", ["column", "others_forgotten"])
def test_a_retry_after_a_change_of_the_table_is_restored_once(start_cluster, change):
    cluster = start_cluster(peers=30, flags=[*PATIENT, "--cell-size", 15])
    ask(cluster, "CREATE TABLE t (batch INT, b INT)")
    cluster.append("t", "batch\n0\n", CSV, "other", 1)
    end = LostEnd(cluster)
    near, far = sorted(cells_now(cluster), key=lambda cell: len(set(cell) & set(end.voters)))
    writer = next(peer for peer in near if peer in end.others)
    send = lambda: cluster.append("t", "batch\n1\n", CSV, "p", 1, peer=writer)
    first = send()
    if change == "others_forgotten":
        cluster.request("/v1/tables/t/producers/forget", json.dumps({"prefix": "other", "as_of": first["snapshot"]}), peer=writer)
    else:
        cluster.ask("ALTER TABLE t ADD c INT", peer=writer)
    cluster.ask("SELECT 1", peer=writer)
    assert send() == first
    cluster.freeze(*(peer for peer in far if peer in end.voters))
    with pytest.raises(Refused, match="no_quorum|timeout"):
        send()
    end.recover()
    ask(cluster, "UNDROP TABLE t AS lost")
    assert ask(cluster, "SELECT batch, count(*) FROM lost GROUP BY 1")["rows"] == [[1, 1]]
