"""An operator finds the switch that stutters, and the query that is costly, wherever it was sent."""
import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually, refused
from installation import Tally, install  # noqa: F401

# A scan on the members, and then work at the root that would take hours.
ENDLESS = "WITH k AS (SELECT n FROM numbers GROUP BY n) SELECT count(*) FROM k a, k b, k c WHERE a.n + b.n + c.n < 0"


def test_status_names_a_peer_that_stutters_with_its_address(install):
    cluster, is_over = install(15), threading.Event()
    [peer] = cluster.most_dispensable(1)
    address, other = f"{cluster.machines[peer]}:7402", (peer + 1) % 15

    def stutter():
        while not is_over.is_set():
            cluster.signal(peer, signal.SIGSTOP)
            time.sleep(0.4)
            cluster.signal(peer, signal.SIGCONT)
            time.sleep(0.04)

    with ThreadPoolExecutor() as pool:
        pool.submit(stutter)
        try:
            line = f"p{peer} keeps standing still: check what else runs there (at {address})"
            eventually(lambda: line in cluster.command("status", "--peer", cluster.peers[other]["http"]), "status to name it", every=1)
            sample = f'peer_in_trouble{{peer="p{peer}",address="{address}",trouble="stuttering"}} 1'
            eventually(lambda: sample in cluster.request("/metrics/cluster", peer=other), "the metrics to name it", every=1)
        finally:
            is_over.set()


def test_a_query_at_a_newcomer_in_another_cell_is_listed_with_its_cost_and_killed(install):
    cluster = install(28, flags=["--cell-size", 14])
    Tally(cluster).add(rows=20_000)
    [newcomer] = cluster.add_machine()
    cell = cluster.status(peer=newcomer)["cell"]
    far = ["--peer", next(it["http"] for peer, it in enumerate(cluster.peers) if cluster.status(peer=peer)["cell"] != cell)]

    def costly():
        listed, _ = json.JSONDecoder().raw_decode(cluster.command("queries", "--json", *far))
        return [query for query in listed if query["cpu_ms"] and query["network_bytes"] > 1000]

    with ThreadPoolExecutor() as pool:
        asking = pool.submit(refused, cluster.ask, ENDLESS, peer=newcomer)
        [query] = eventually(lambda: costly() or asking.done() and [asking.result()], "the query to be listed with a cost")
        assert query["id"].startswith(f"p{newcomer}-") and "CPU seconds" in cluster.command("queries")
        cluster.command("kill", query["id"], *far)
        assert asking.result().code == "killed"
