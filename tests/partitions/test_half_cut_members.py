"""Promise 23: appends go on with four of 20 peers half cut, also while their table gets columns and labels."""
import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from core_tools import attempt, cut, restart_all_apart
from installation import own_network  # noqa: F401


def test_appends_go_on(own_network, start_cluster):
    cluster, dice = start_cluster(peers=20, flags=["--grace-seconds", 3600, "--stripe-rows", 3000]), random.Random(1)
    restart_all_apart(cluster)
    cluster.ask("CREATE TABLE t (n INT, s VARCHAR)")
    bad = dice.sample(range(14), 4)
    good, log = [p for p in range(20) if p not in bad], []
    cut(cluster, [(a, b) for a in bad for b in dice.sample(good, 9)])
    began = time.monotonic()

    def write(peer):
        n = 0
        while (at := time.monotonic() - began) < 30:
            if (n := n + 1) % 20 == 0:
                attempt(cluster.ask, f"ALTER TABLE t ADD c{peer}_{n} INT", peer=peer)
            reply = attempt(cluster.append, "t", "n,s\n" + f"{n},l{peer}-{n}\n" * 50, producer=f"w{peer}", sequence=n, peer=peer)
            log.append((reply, round(at)) if isinstance(reply, str) else "ok")
            time.sleep(0.1)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(write, good))
    print(dict(collections.Counter(log)))
    assert set(log) == {"ok"}


def test_an_append_waits_for_a_detour_that_is_slow_to_come(start_cluster):
    """Five voters stall for a while. The other 15 peers are enough for a group, so the append must not be told that they are too few."""
    cluster = start_cluster(peers=20, flags=["--grace-seconds", 3600])
    cluster.ask("CREATE TABLE t (n INT, v INT)")
    catalog = eventually(lambda: (it := cluster.status()["catalog"])["robust"] and it, "all voters")
    voters = sorted((int(name[1:]) for name in catalog["voters"]), key=lambda it: f"p{it}" != catalog["leader"])
    writer = voters[-1]
    cluster.deliver("t", "n,v\n1,1\n", peer=writer)
    with ThreadPoolExecutor(1) as pool, cluster.while_frozen(*voters[:5]):
        reply = pool.submit(attempt, cluster.append, "t", "n,v\n2,1\n", peer=writer)
        time.sleep(4)
    assert reply.result() != "too_few_peers"
