"""A peer that starts looks each of its old stripes up, at a cost that must not grow with the tables (bug 3040).

1,000 tables that each get a row now and then close 48,000 stripes a day. `--stripe-rows 10` stands in for waiting until 30,000 have aged.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Refused, eventually
from known_issues import fills_the_machine

TABLES, STRIPES = 1000, 30_000
COLUMNS = "ts TIMESTAMP, k INT, v BIGINT, a INT, b INT, c INT, INDEX (k)"
ROWS = "ts,k,v\n" + "".join(f"2027-01-04 09:00:00,{n},1\n" for n in range(10))


def serves(cluster, peer):
    try:
        cluster.append("t0", ROWS, peer=peer, patience=5)
        return bool(cluster.ask("SELECT count(*) FROM t1", timeout_ms=5000, peer=peer, patience=6))
    except (Refused, OSError):
        return False


@fills_the_machine
def test_a_cluster_of_a_thousand_tables_serves_within_a_minute_of_a_blackout(start_in_memory):
    cluster = start_in_memory(flags=["--stripe-rows", 10, "--grace-seconds", 900, "--scrub-seconds", 86400])
    create = lambda n: eventually(lambda: cluster.ask(f"CREATE TABLE IF NOT EXISTS t{n} ({COLUMNS})"), "a table")
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(create, range(TABLES)))
        list(pool.map(lambda n: cluster.deliver(f"t{n % TABLES}", ROWS), range(STRIPES)))
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "the seals", every=3)
    time.sleep(10)
    cluster.await_whole()

    peers = cluster.healthy()
    cluster.kill(*peers)
    cluster.restart(*peers, wait=False)
    began = time.monotonic()
    # A request may slip through before the peers have their first views.
    time.sleep(15)
    served = False
    while not served and time.monotonic() - began < 65:
        served = serves(cluster, int(time.monotonic()) % 14)
    cpu = [round(time.clock_gettime((~peer["pid"] << 3) | 2)) for peer in cluster.peers]
    print(f"served: {served}, after {time.monotonic() - began:.0f} s; each peer's seconds of CPU: {cpu}")
    assert served, f"nothing is served a minute after the blackout; each peer's seconds of CPU: {cpu}"
