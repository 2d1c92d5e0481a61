"""A writer that wakes after a `recover` sends pieces that look given up, and its waking starts the search again."""
from concurrent.futures import ThreadPoolExecutor

from cluster import Refused, eventually
from recovery.lost_end import PATIENT, ask, status, voters_now

APPENDS = range(1, 41)


def test_an_append_that_got_too_few_peers_is_not_in_the_trash(start_cluster):
    cluster = start_cluster(peers=22, flags=[*PATIENT, "--drag"])
    ask(cluster, "CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n0,0\n")
    eventually(lambda: cluster.status()["catalog"]["complete"], "13 voters")
    paused = voters_now(cluster)[:5]
    for peer in paused:
        eventually(lambda peer=peer: cluster.ask("SELECT count(*) FROM t", peer=peer), "a view with the table")

    def send(a):
        try:
            return cluster.append("t", f"a,b\n{a},1\n", peer=paused[a % len(paused)]) and "ok"
        except Refused as error:
            return error.code

    cluster.freeze(*paused)
    eventually(lambda: cluster.request("/v1/catalog/recover", "{}", peer=cluster.healthy()[0]), "the recovery")
    with ThreadPoolExecutor(len(APPENDS)) as pool:
        replies = pool.map(send, APPENDS)
        # The writers then disown their pieces later than the search comes.
        for peer in range(len(cluster.peers)):
            cluster.drag(peer, sync_ms=30)
        cluster.thaw(*paused)
        replies = dict(zip(APPENDS, replies, strict=True))
    acknowledged, refused = ({a for a, reply in replies.items() if reply == code} for code in ("ok", "too_few_peers"))

    is_searched = lambda salvage: not salvage or not salvage["cells_searching"] and not salvage["silent_peers"]
    eventually(lambda: is_searched(cluster.status()["salvage"]), "the search")
    stored = {a for a, in ask(cluster, "SELECT a FROM t GROUP BY a")["rows"]}
    assert acknowledged | {0} <= stored and not refused & stored
    for entry in status(cluster)["trash"]:
        ask(cluster, f"UNDROP TABLE t ID {entry['id']} AS found_{entry['id']}")
        assert not refused & {a for a, in ask(cluster, f"SELECT a FROM found_{entry['id']} GROUP BY a")["rows"]}
