"""A cell whose disks have filled must come to rest. Its spares have no more room than its members."""
import contextlib
import time

import core_tools
from cluster import ARROW, Refused, eventually
from test_caps import BODY, RESERVE_MIB, ROWS, create
from test_repair import total

PEERS, GRACE, QUIET = 17, 3, 12


def filled(start_cluster):
    """Three spares, and one cap for all. It takes as many appends as fit, and gives their number too."""
    cluster = start_cluster(peers=PEERS, flags=["--disk-mib", RESERVE_MIB + 8, "--stripe-rows", ROWS, "--grace-seconds", GRACE])
    cluster.kill(*range(PEERS))
    for peer in range(PEERS):
        core_tools.set_settings(cluster, peer, linger_ms=1000)  # a third of the grace, as by default
    core_tools.start(cluster, *range(PEERS))
    create(cluster)
    stored, last = 0, time.monotonic()
    while time.monotonic() - last < 20:
        with contextlib.suppress(Refused):
            cluster.append("t", BODY, ARROW, producer="filler", sequence=stored)
            stored, last = stored + 1, time.monotonic()
        time.sleep(0.2)
    return cluster, stored


def test_copying_ends(start_cluster):
    cluster, stored = filled(start_cluster)

    def is_at_rest():
        before = total(cluster, "fragments_repaired")
        time.sleep(QUIET)
        print(f"{stored * 14} fragments are stored, and {before:.0f} have been copied")
        return total(cluster, "fragments_repaired") == before

    eventually(is_at_rest, "copying to end, with no request and no fault")
