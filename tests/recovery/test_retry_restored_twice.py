"""Promise 84: the restored table has each acknowledged append once. Here the retry was answered, and there is one cell."""
import contextlib
import http.client
import json

import pytest

from cluster import CSV
from recovery.lost_end import PATIENT, LostEnd, ask


@pytest.mark.parametrize("change", ["column", "control"])
def test_an_answered_retry_at_a_peer_that_lags_is_restored_once(start_cluster, change):
    cluster = start_cluster(peers=18, flags=PATIENT)
    ask(cluster, "CREATE TABLE t (batch INT, b INT)")
    end = LostEnd(cluster)
    late, writer = end.others[-1], end.voters[0]
    for n in range(1, 11):
        cluster.ask("SELECT 1", peer=late)
        with contextlib.closing(http.client.HTTPConnection(cluster.peers[late]["http"], timeout=60)) as link:
            with cluster.while_frozen(late):
                if change == "column":
                    cluster.ask(f"ALTER TABLE t ADD c{n} INT", peer=writer)
                first = cluster.append("t", f"batch\n{n}\n", CSV, "p", n, peer=writer)
                headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": CSV}
                link.request("POST", f"/v1/tables/t/rows?producer=p&sequence={n}", f"batch\n{n}\n", headers)
            assert json.loads(link.getresponse().read()) == first
    end.recover(blackout=True)
    ask(cluster, "UNDROP TABLE t AS lost")
    assert dict(ask(cluster, "SELECT batch, count(*) FROM lost GROUP BY 1")["rows"]) == dict.fromkeys(range(1, 11), 1)
