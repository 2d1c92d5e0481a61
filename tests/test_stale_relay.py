"""A relay that is cut off from the voters does not hear that rows have expired. Its word that they are lost must not reach the client."""
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import TRANSIENT, Refused, eventually
from installation import install, own_network  # noqa: F401
from test_feeders_cut_off import PEERS, cell_whose_feeders_do_not_vote, is_feeder


def test_rows_that_are_deleted_under_a_query_are_called_expired(own_network, install):
    cluster = install(PEERS, flags=["--cell-size", PEERS // 2, "--grace-seconds", 3600, "--expiry-seconds", 1])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.ask("CREATE TABLE old (ts TIMESTAMP, b INT)")
    (feeders, cell), voters = cell_whose_feeders_do_not_vote(cluster), cluster.voters()
    snapshot = cluster.deliver("old", "ts,b\n2020-01-01 00:00:00,1\n", peer=feeders[0])["snapshot"]
    roots = [peer for peer in range(PEERS) if peer not in cell + voters]

    def last_word(root):
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            try:
                assert cluster.rows("SELECT sum(b) FROM old", snapshot=snapshot, peer=root) == [[1]]
            except Refused as error:
                if error.code == "range_unavailable":
                    return error.message

    for peer in feeders:
        eventually(lambda: cluster.ask("SELECT 1", peer=peer), "a feeder to have the snapshot")
    cluster.cut(*itertools.product(feeders[:1], voters + cell))
    with ThreadPoolExecutor(len(roots)) as pool:
        words = pool.map(last_word, roots)
        eventually(lambda: cluster.ask("ALTER TABLE old SET (retention = '1 day')", peer=voters[0]), "a retention")
        assert [word for word in words if "expired" not in str(word)] == []


def test_a_root_that_gets_no_second_opinion_looks_for_itself(own_network, install):
    """Of the other cell it reaches only that relay. It hears of the catalog through its feeders, but no voter sends it that cell's view."""
    cluster = install(PEERS, flags=["--cell-size", PEERS // 2, "--grace-seconds", 3600, "--expiry-seconds", 1])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    (feeders, cell), voters = cell_whose_feeders_do_not_vote(cluster), cluster.voters()
    for table in ("old", "dropped"):
        cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, b INT)")
        snapshot = cluster.deliver(table, "ts,b\n2020-01-01 00:00:00,1\n", peer=feeders[0])["snapshot"]
    relay, others = feeders[0], [peer for peer in voters + cell if peer != feeders[0]]
    root = next(peer for peer in range(PEERS) if peer not in cell + voters and not is_feeder(cluster, peer))

    def refusal(table, peer):
        try:
            cluster.ask(f"SELECT sum(b) FROM {table}", snapshot=snapshot, peer=peer)
        except Refused as error:
            return None if error.code in TRANSIENT else error

    eventually(lambda: cluster.ask("SELECT 1", peer=relay), "the relay to have the snapshot")
    cluster.cut(*itertools.product([root], others))
    eventually(lambda: cluster.ask("SELECT sum(b) FROM old", peer=root), "the root to find that relay")
    cluster.cut(*itertools.product([root, relay], others))
    with ThreadPoolExecutor(2) as pool:
        old, dropped = (pool.submit(eventually, lambda it=it: refusal(it, root), "a refusal") for it in ("old", "dropped"))
        time.sleep(1)  # the relay takes longer than this to give up on the voters
        with cluster.while_frozen(root):
            eventually(lambda: cluster.ask("DROP TABLE IF EXISTS dropped PURGE", peer=voters[0]), "the table to be dropped")
            eventually(lambda: cluster.ask("ALTER TABLE old SET (retention = '1 day')", peer=voters[0]), "a retention")
            eventually(lambda: "expired" in str(refusal("old", voters[0])), "the rows to be deleted")
        assert ("expired" in old.result().message, dropped.result().code) == (True, "unknown_table")
