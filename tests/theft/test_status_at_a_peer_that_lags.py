"""Promise 209: a peer that hears of a revocation while it gathers the status does not send that (bug 1105)."""
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Refused


@pytest.mark.parametrize("path", ["/v1/status", "/v1/map", "/metrics/cluster"])
def test_a_revoked_token_learns_nothing_from_after_its_revocation(start_cluster, path):
    def stripes_shown():
        try:
            reply = cluster.request(path, peer=late, token=token)
        except Refused as error:
            assert error.code in ("unauthorized", "no_quorum")
            return 0
        if isinstance(reply, str):
            return max(float(line.split()[-1]) for line in reply.splitlines() if line.startswith("shardcount_cluster_stripes"))
        return reply.get("status", reply)["stripes"]["total"]

    cluster = start_cluster(peers=15)
    [late], token = cluster.most_dispensable(1), cluster.request("/v1/tokens", json.dumps({"name": "leaver", "role": "read"}))["token"]
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.request(path, peer=late, token=token)
    assert stripes_shown() == 0
    with ThreadPoolExecutor() as pool:
        with cluster.while_frozen(late):
            time.sleep(5)  # Until then its last question for news is open, and the answer would tell of the revocation.
            cluster.request("/v1/tokens/revoke", json.dumps({"name": "leaver"}))
            cluster.deliver("t", "a,b\n1,2\n")
            shown = pool.submit(stripes_shown)
            time.sleep(0.5)
        assert shown.result() == 0
