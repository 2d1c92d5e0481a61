"""A task is cut into chunks when one of its steps proves long. The steps before that one should not be done again."""
import contextlib
import os
import re
import time
from pathlib import Path

import pytest

from known_issues import open_bug

STRIPES, STRIPE_ROWS = 60, 500
# A step is given up after 2 s, if it is not halfway. The ten tasks share one core, so each takes about as long as the query.
LONG_ENOUGH = 8


def remark(n):
    return "ab"[n % 2] * (1 + n % 7) + f" remark {n}"


def rows_scanned(cluster):
    pages = (cluster.request("/metrics", peer=peer) for peer in range(len(cluster.peers)))
    return sum(int(re.search(r"(?m)^shardcount_rows_scanned_total (\S+)", page)[1]) for page in pages)


def ask(cluster, copies):
    """Returns the seconds that the query took, and how many times each row was scanned."""
    text = f"repeat(remark, {copies})"
    for _ in range(16):
        text = f"reverse(translate({text}, 'ab', 'ba'))"
    sql = f"SELECT sum(length(replace({text}, 'a', ''))) FROM t GROUP BY length(note)"
    before, began = rows_scanned(cluster), time.monotonic()
    answer = cluster.ask_with({"sql": sql, "hedges": False, "timeout_ms": 300_000}, patience=300)
    if answer["rows"] != [[copies * sum(len(remark(n).replace("a", "")) for n in range(STRIPES * STRIPE_ROWS))]]:
        raise RuntimeError(f"a wrong answer: {answer['rows']}")
    return time.monotonic() - began, (rows_scanned(cluster) - before) / (STRIPES * STRIPE_ROWS)


@open_bug(85, every_time=False, raises=AssertionError)
@pytest.mark.own_cores(1)
def test_cheap_keys_are_scanned_once_beside_a_costly_measure(start_cluster):
    cluster = start_cluster(peers=14, flags=["--stripe-rows", STRIPE_ROWS, "--threads", 1])
    cluster.ask("CREATE TABLE t (note VARCHAR, remark VARCHAR, n BIGINT, spare BIGINT)")
    for first in range(0, STRIPES * STRIPE_ROWS, STRIPE_ROWS):
        rows = (f"note,{remark(n)},{n},{-n}\n" for n in range(first, first + STRIPE_ROWS))
        cluster.deliver("t", "note,remark,n,spare\n" + "".join(rows))
    (_, calm), copies = ask(cluster, 1), 10
    for peer in cluster.peers:
        for thread in Path(f"/proc/{peer['pid']}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), [max(os.sched_getaffinity(0))])
    seconds, scans = ask(cluster, copies)
    while seconds < LONG_ENOUGH:
        copies *= 2
        seconds, scans = ask(cluster, copies)
    print(f"{copies} copies: {seconds:.1f} s, each row scanned {scans:.2f} times, and {calm:.2f} with one copy")
    assert scans <= 1.25 * calm
