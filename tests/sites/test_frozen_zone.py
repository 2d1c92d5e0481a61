"""Promise 93: no append waits over 5 s for a zone that is cut off, whichever duties its peers had."""
import itertools
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import eventually
from core_tools import attempt
from installation import Installation
from known_issues import open_bug

ZONES, PEERS = 8, 72


def test_every_writer_goes_round_the_leaders_zone(binary, tmp_path):
    cluster = Installation(binary, tmp_path, PEERS, flags=["--memory-mib", 64, "--stripe-rows", 100])
    cluster.argv[cluster.argv.index("--machines") + 1] = ",".join(f"{machine}=z{n % ZONES}" for n, machine in enumerate(cluster.machines))
    with cluster:
        cluster.ask("CREATE TABLE t (a INT, b INT)")
        eventually(lambda: all(zone["can_be_lost"] for zone in cluster.status()["zones"]), "zones that can be lost")
        zone = range(int(cluster.status()["catalog"]["leader"][1:]) % ZONES, PEERS, ZONES)
        outcomes, until = [], time.monotonic() + 25

        def write(peer):
            time.sleep(peer / PEERS)
            for sequence in range(1, 100):
                if (began := time.monotonic()) < until:
                    reply = attempt(cluster.append, "t", "a,b\n" + "1,2\n" * 10, producer=f"w{peer}", sequence=sequence, peer=peer)
                    outcomes.append((round(time.monotonic() - began, 1), reply if isinstance(reply, str) else "ok", round(until - began)))
                    time.sleep(1)

        with ThreadPoolExecutor(PEERS) as pool:
            writers = pool.map(write, [peer for peer in range(PEERS) if peer not in zone])
            time.sleep(8)
            with cluster.while_frozen(*zone):
                time.sleep(12)
            list(writers)
        print(sorted(outcomes)[-10:])
        assert {code for _, code, _ in outcomes} == {"ok"} and max(outcomes)[0] <= 5


@open_bug(1088, every_time=False)
@pytest.mark.own_cores(2)
def test_no_query_fails_though_the_calm_load_fills_the_cores(binary, tmp_path):
    cluster, cores = Installation(binary, tmp_path, 24), os.sched_getaffinity(0)
    cluster.argv[cluster.argv.index("--machines") + 1] = ",".join(f"{machine}=z{n % ZONES}" for n, machine in enumerate(cluster.machines))
    os.sched_setaffinity(0, {max(cores)})
    with cluster:
        os.sched_setaffinity(0, cores)
        cluster.ask("CREATE TABLE t (a BIGINT, b BIGINT)")
        cluster.deliver("t", "a,b\n" + "".join(f"{n},{n % 1000}\n" for n in range(1_000_000)))
        numbers, zone = itertools.count(1), range(0, 24, ZONES)
        scan = lambda n: attempt(cluster.ask, f"SELECT max(a) FROM t WHERE b % 1009 <> {n}", peer=1 + n % (ZONES - 1))

        def refusals(gap):
            with ThreadPoolExecutor(256) as pool:
                replies = [time.sleep(gap) or pool.submit(scan, next(numbers)) for _ in range(int(8 / gap))]
            return Counter(it.result() for it in replies if isinstance(it.result(), str))

        began = time.monotonic()
        for n in itertools.islice(numbers, 50):
            scan(n)
        each = (time.monotonic() - began) / 50
        gap = next(each * slack for slack in (1.1, 1.5, 3, 10) if slack == 10 or not refusals(each * slack))
        with cluster.while_frozen(*zone):
            assert not refusals(gap)
