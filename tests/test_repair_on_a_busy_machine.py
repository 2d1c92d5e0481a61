"""Repair ends in time beside busy programs. They and the peers share one core, so that other tests keep the rest."""
import contextlib
import os
import subprocess
import sys

import pytest

from cluster import PATIENCE, eventually
from installation import within

STRIPES, ROWS, COLUMNS, BUSY_PROGRAMS = 180, 1000, 48, 12
LONGEST_REPAIR = 90  # seconds, from when the peer answers again


def confine(cluster, core):
    def moved_none():
        """A thread that has not been moved yet may start another meanwhile."""
        threads = [int(thread) for peer in cluster.peers for thread in os.listdir(f"/proc/{peer['pid']}/task")]
        moved = 0
        for thread in threads:
            with contextlib.suppress(ProcessLookupError):
                moved += os.sched_getaffinity(thread) != {core}
                os.sched_setaffinity(thread, {core})
        return not moved

    eventually(moved_none, "every thread to be on one core")


@contextlib.contextmanager
def busy_program(core):
    """It ends by itself if the test is killed. It stays in the peers' session, since Linux may weigh niceness only within one."""
    loop = f"import os, signal\nos.sched_setaffinity(0, [{core}])\nsignal.alarm({PATIENCE + LONGEST_REPAIR})\nwhile True: pass"
    with subprocess.Popen([sys.executable, "-c", loop], stdin=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


@pytest.mark.own_cores(2)
def test_an_emptied_peer_is_refilled_in_time_beside_busy_programs(start_cluster):
    # One thread is what a peer takes on a machine of one core.
    cluster = start_cluster(flags=["--stripe-rows", ROWS, "--threads", 1])
    cores = sorted(os.sched_getaffinity(0))
    core = cores[len(cores) // 2]  # test_long_query.py takes the last ones
    names = [f"c{column}" for column in range(COLUMNS)]
    lines = [names] + [[str(row * row * (column + 7)) for column in range(COLUMNS)] for row in range(ROWS)]
    body = "".join(",".join(line) + "\n" for line in lines)
    eventually(lambda: cluster.ask(f"CREATE TABLE IF NOT EXISTS t ({', '.join(f'{name} BIGINT' for name in names)})"), "the table")
    for _ in range(STRIPES):
        cluster.deliver("t", body)
    eventually(lambda: cluster.status()["stripes"]["unsealed"] <= 1, "the full stripes to be sealed")
    cluster.await_whole()
    [emptied] = eventually(lambda: cluster.most_dispensable(1), "a status")

    def whole():
        status = cluster.status()
        return status["peers"]["up"] == len(cluster.peers) and not status["stripes"]["degraded"]

    with contextlib.ExitStack() as programs:
        cluster.kill(emptied)
        for _ in range(BUSY_PROGRAMS):
            programs.enter_context(busy_program(core))
        cluster.restart(emptied, empty=True, wait=False)
        confine(cluster, core)
        eventually(lambda: cluster.ask("SELECT 1", peer=emptied), "the emptied peer to answer")
        assert within(LONGEST_REPAIR, whole), f"repair has not ended: {cluster.status()['stripes']}"
