"""The catalog's log, which every voter holds in memory, is bounded in bytes."""
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import eventually

MOST_BYTES = 17 << 20


def test_long_commands_leave_the_log_and_a_voter_that_missed_them_catches_up(start_cluster):
    cluster = start_cluster(peers=14, flags=["--grace-seconds", 900])
    cluster.ask("CREATE TABLE t (k INT, g INT)")
    cluster.await_whole()
    catalog = cluster.status()["catalog"]
    paused = next(int(voter[1:]) for voter in catalog["voters"] if voter != catalog["leader"])
    body, asked = json.dumps({"prefix": "x" * 500_000, "as_of": 1}), (paused + 1) % 14

    def forget(_):
        eventually(lambda: cluster.request("/v1/tables/t/producers/forget", body, peer=asked), "a reply")

    with cluster.while_frozen(paused), ThreadPoolExecutor(4) as pool:
        list(pool.map(forget, range(48)))
    eventually(lambda: cluster.status()["catalog"]["robust"], "13 voters that have caught up")
    logs = lambda: [log.stat().st_size for log in Path(cluster.directory).glob("**/catalog/log")]
    eventually(lambda: len(logs()) >= 13 and max(logs()) < MOST_BYTES, "short logs")
