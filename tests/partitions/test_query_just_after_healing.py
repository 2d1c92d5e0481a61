"""A query that begins after a partition has healed does not call rows unavailable on the word of an earlier dial."""
import json
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually, refused
from installation import Tally, install, own_network  # noqa: F401


def test_the_first_queries_after_a_partition_are_answered(own_network, install):
    cluster = install(24, flags=["--grace-seconds", 900])
    tally = Tally(cluster)
    tally.add()
    cluster.await_whole()
    trace = cluster.request("/v1/sql", json.dumps({"sql": "SELECT sum(n) FROM numbers", "trace": True}))["stats"]["trace"]
    members, voters = [int(reply["peer"][1:]) for reply in trace["decodings"][0]["replies"]], cluster.voters()
    hidden = [peer for peer in members if peer not in voters] + [peer for peer in members if peer in voters][:4]
    others = [peer for peer in range(24) if peer not in hidden]
    is_unavailable = lambda root: refused(tally.answer, peer=root, timeout_ms=5000).code == "range_unavailable"

    cluster.cut(*[(peer, other) for peer in hidden for other in others])
    with ThreadPoolExecutor(len(others)) as pool:
        eventually(lambda: all(list(pool.map(is_unavailable, others))), "the silent connections to be closed")
        time.sleep(0.3)  # the dials under way are now too old to be waited for, and TCP has not yet repeated them
        cluster.cut()
        # `check` does not ask again after range_unavailable.
        list(pool.map(lambda root: tally.check(peer=root), others))
