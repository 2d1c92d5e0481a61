"""Promises 23 and 33: with every peer up, a row that is within the retention and outside `closed_times` is taken."""
import time
from datetime import UTC, datetime

import pytest

from cluster import eventually
from core_tools import attempt

text = lambda seconds: datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%d %H:%M:%S")


@pytest.mark.parametrize("purges", [True, False], ids=["purged", "control"])
@pytest.mark.parametrize("period", [30, 600])
def test_a_row_after_the_horizon_is_taken(cluster, period, purges):
    table = f"t_{period}_{purges}".lower()
    cluster.ask(f"CREATE TABLE {table} (ts TIMESTAMP, a INT, b INT)")
    eventually(lambda: 5 < time.time() % 30 < 22, "a time that is not round")
    cluster.deliver(table, "ts,a\n" + "".join(f"{text(time.time() - period * n / 100)},1\n" for n in range(300)))
    cluster.ask(f"ALTER TABLE {table} SET (retention = '{period} seconds')")
    eventually(lambda: cluster.request(f"/v1/tables/{table}").get("retained_from"), "rows to expire")
    if purges:
        cluster.ask(f"PURGE EXPIRED FROM {table}")
    about = cluster.request(f"/v1/tables/{table}")
    after = datetime.fromisoformat(about["retained_from"].replace("Z", "+00:00")).timestamp() + 4
    replies = {rows: attempt(cluster.append, table, "ts,a\n" + f"{text(after)},1\n" * rows) for rows in (1, 20, 5000)}
    print(about["retained_from"], about.get("closed_times"), replies)
    assert not [it for it in replies.values() if isinstance(it, str)]
