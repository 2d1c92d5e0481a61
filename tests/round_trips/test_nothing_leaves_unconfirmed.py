"""A query begins as soon as the voters have told its snapshot. Its client hears nothing of it unless the arbiters confirm that."""
import json
import re

from cluster import eventually, refused

PEERS = 60


def rows_scanned(cluster):
    pages = (cluster.request("/metrics", peer=peer) for peer in cluster.healthy())
    return sum(float(re.search(r"^shardcount_rows_scanned_total (\S+)", page, re.MULTILINE)[1]) for page in pages)


def test_neither_rows_nor_errors_of_a_query_that_has_run_are_given_out(start_cluster):
    cluster = start_cluster(peers=PEERS, flags=["--grace-seconds", 3600])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n" + "".join(f"{n},{n}\n" for n in range(100)))
    eventually(lambda: cluster.status()["catalog"]["robust"], "all voters and arbiters to be seated")
    voters = {int(voter[1:]) for voter in cluster.status()["catalog"]["voters"]}
    trace = cluster.request("/v1/sql", json.dumps({"sql": "SELECT sum(a) FROM t", "trace": True}))["stats"]["trace"]
    members = {int(reply["peer"][1:]) for reply in trace["decodings"][0]["replies"]}
    root, sound, failing = min(voters), "SELECT max(a) FROM t", "SELECT max(1 / (a - 7)) FROM t"
    assert cluster.rows(sound, peer=root) == [[99]]
    assert "zero" in refused(cluster.ask, failing, peer=root).message

    # All the voters and all the fragments are there, but fewer than half of the arbiters.
    with cluster.while_frozen(*set(range(PEERS)) - voters - members):
        for sql in [sound, failing]:
            before = rows_scanned(cluster)
            assert refused(cluster.ask, sql, peer=root).code == "no_quorum"
            assert rows_scanned(cluster) > before
    assert eventually(lambda: cluster.rows(sound, peer=root), "an answer") == [[99]]
