"""A peer that cannot keep up with what others send keeps to its memory, and to a query's timeout."""
import contextlib
import http.client
import json
import os
import re
import select
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import PATIENCE, Refused, eventually, refused
from test_memory import at_once, within_the_limit

COLUMNS = "a INT, b INT, s VARCHAR, FAMILY fa (a), FAMILY fb (b), FAMILY texts (s)"
ROWS, LENGTH = 1000, 30_000


def long_strings(rows):
    return ("a,b,s\n" + "".join(f"1,1,{os.urandom(LENGTH // 2).hex()}\n" for _ in range(rows))).encode()


def test_many_stripes_of_long_strings_are_fetched_and_rebuilt_within_the_limit(start_cluster):
    cluster, body, appends = start_cluster(flags=["--grace-seconds", 900]), long_strings(ROWS), 10
    cluster.ask(f"CREATE TABLE t ({COLUMNS})")
    for _ in range(appends):
        cluster.deliver("t", body)
    eventually(lambda: cluster.status()["stripes"]["unsealed"] <= 1, "the full stripes to be sealed")
    # The expression brings the strings to the holder of `a`.
    ask = lambda: cluster.rows("SELECT sum(length(s) + a) FROM t", timeout_ms=600_000, patience=600)
    with within_the_limit(cluster):
        answers = at_once([ask] * 3) + [eventually(ask, "an answer")]
        cluster.freeze(*cluster.most_dispensable(2))
        answers.append(eventually(ask, "an answer without two holders"))
    assert all(answer == [[appends * ROWS * (LENGTH + 1)]] for answer in answers)


def test_large_pieces_from_many_writers_do_not_pile_up_at_a_slow_member(start_cluster):
    """The member has the limit of a crowded machine's peer, since it takes more than 13 writers to fill the usual one."""
    cluster, body, member = start_cluster(flags=["--drag"]), long_strings(2 * ROWS), 13
    metric = lambda name, peer=member: float(re.search(rf"\nshardcount_{name} (.*)", cluster.request("/metrics", peer=peer))[1])
    cluster.reconfigure(member, memory_mib=80)
    cluster.ask(f"CREATE TABLE t ({COLUMNS})")
    cluster.await_whole()
    cluster.drag(member, sync_ms=10_000)
    with ThreadPoolExecutor(13) as pool:
        appends, peak = [pool.submit(cluster.deliver, "t", body, peer=writer) for writer in range(13)], 0
        eventually(lambda: metric("staged_pieces", 0) >= 13 or any(append.done() for append in appends), "the pieces to be sent")
        for _ in range(20):
            peak = max(peak, metric("memory_used_bytes"))
            time.sleep(0.1)
        cluster.drag(member)
    assert [append.result()["rows"] for append in appends] == [2 * ROWS] * 13
    print("peak:", peak / 2**20)
    assert peak <= metric("memory_budget_bytes")


# With the slower disks, the time also runs out for pieces whose turn came at once.
@pytest.mark.parametrize("sync_ms", [2000, 3000])
def test_large_pieces_that_wait_for_slow_disks_are_not_called_too_few_peers(start_cluster, sync_ms):
    cluster, body = start_cluster(flags=["--drag"]), long_strings(300)
    cluster.ask(f"CREATE TABLE t ({COLUMNS})")
    cluster.await_whole()

    def outcome(writer):
        try:
            return cluster.append("t", body, peer=writer % 14)["rows"]
        except Refused as error:
            return error.code

    for member in range(4):
        cluster.drag(member, sync_ms=sync_ms)
    with ThreadPoolExecutor(52) as pool:
        outcomes = set(pool.map(outcome, range(52)))
    for member in range(4):
        cluster.drag(member)
    assert outcomes <= {300, "overloaded"}


def test_a_large_piece_that_waits_for_a_frozen_member_is_not_called_overloaded(start_cluster):
    cluster, body = start_cluster(), long_strings(300)
    cluster.ask(f"CREATE TABLE t ({COLUMNS})")
    cluster.await_whole()
    with cluster.while_frozen(13):
        assert refused(cluster.append, "t", body, peer=0).code == "too_few_peers"


def test_the_timeout_covers_writing_out_the_answer(start_cluster):
    cluster, root, seconds = start_cluster(), 13, 6
    sql = "SELECT " + ", ".join(f"n / {d}.0::double" for d in range(3, 23)) + " FROM generate_series(1, 100000) AS g (n)"
    computed = lambda: [line for line in cluster.request("/metrics", peer=root).splitlines() if 'outcome="ok"' in line]

    def is_timed_out():
        """The root is stopped while it writes out the rows, until the time is up. It may have been too quick for that."""
        before, deadline = computed(), time.monotonic() + seconds
        with contextlib.closing(http.client.HTTPConnection(cluster.peers[root]["http"], timeout=PATIENCE)) as link:
            link.request("POST", "/v1/sql", json.dumps({"sql": sql, "timeout_ms": seconds * 1000}), {"Authorization": f"Bearer {cluster.token}"})
            has_replied = lambda: select.select([link.sock], [], [], 0)[0]
            while not (is_computed := computed() != before) and not has_replied():
                pass
            with cluster.while_frozen(root):
                time.sleep(max(0, deadline + 1 - time.monotonic()))
            return is_computed and link.getresponse().status == 504

    assert any(is_timed_out() for _ in range(4))
