"""A relay tries each filter of the time on each stripe, on the thread that answers pings. Only the size of one filter is bounded."""
import datetime
import time
from concurrent.futures import ThreadPoolExecutor

from core_tools import attempt
from known_issues import BugShown, fills_the_machine, open_bug, shows_the_bug
from stress_tools import durations

STRIPES = 8000
DAYS = [f"'{datetime.date(2028, 1, 1) + datetime.timedelta(day)}'" for day in range(72_000)]


def longest_silence(cluster, lists):
    size = len(DAYS) // lists
    tests = (f"ts::date NOT IN ({','.join(DAYS[first:first + size])})" for first in range(0, len(DAYS), size))
    with durations(lambda: cluster.request("/v1/ready", peer=3)) as seconds:
        attempt(cluster.ask, f"SELECT count(*) FROM t WHERE {' AND '.join(tests)}", peer=3, timeout_ms=2000)
        time.sleep(1)
    return max(seconds)


def filled(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 1])
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, a INT, b INT)")
    with ThreadPoolExecutor(24) as pool:
        list(pool.map(lambda _: cluster.deliver("t", "ts,a,b\n2027-01-04 09:15:00,1,1\n"), range(STRIPES)))
    return cluster


@fills_the_machine
@open_bug(3042, every_time=False, raises=BugShown)
def test_a_peer_answers_while_it_relays_eighty_lists_of_days(start_cluster):
    silence = longest_silence(filled(start_cluster), 80)
    with shows_the_bug():
        assert silence < 3
