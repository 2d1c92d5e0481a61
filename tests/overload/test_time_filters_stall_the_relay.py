"""A relay tries each filter of the time on each stripe, but not on the thread that answers pings (bug 3042)."""
import datetime
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import eventually
from core_tools import attempt

STRIPES, ROOT = 1500, 3
DAYS = [f"'{datetime.date(2028, 1, 1) + datetime.timedelta(day)}'" for day in range(72_000)]


def user_time(folder):
    """Time in the kernel grows on a crowded machine."""
    return int((folder / "stat").read_text().rsplit(") ", 1)[1].split()[11])


def test_most_of_the_work_for_eighty_lists_of_days_is_off_the_io_thread(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 1, "--mirrors", 0, "--scrub-seconds", 86400])
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, a INT, b INT)")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: cluster.deliver("t", "ts,a,b\n2027-01-04 09:15:00,1,1\n"), range(STRIPES)))
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "the seals", every=0.5)
    lists = " AND ".join(f"ts::date NOT IN ({','.join(DAYS[first:first + 900])})" for first in range(0, len(DAYS), 900))
    # The last filter rules out every stripe, so that no member is asked.
    sql = f"SELECT count(*) FROM t WHERE {lists} AND ts::date IN ('2027-01-03', '2027-01-05')"

    process = Path(f"/proc/{cluster.peers[ROOT]['pid']}")
    [io_thread] = (thread for thread in (process / "task").iterdir() if attempt((thread / "comm").read_text) == "io\n")
    before = user_time(io_thread), user_time(process)
    assert eventually(lambda: cluster.rows(sql, peer=ROOT, timeout_ms=80_000), "an answer") == [[0]]
    on_the_thread, in_all = user_time(io_thread) - before[0], user_time(process) - before[1]
    print(f"the I/O thread took {on_the_thread} of {in_all} ticks")
    assert on_the_thread < in_all / 2
