"""A builder with little memory works off a backlog in smaller builds, and keeps to its limit."""
import io

import numpy as np
import pyarrow as pa

from cluster import ARROW, eventually

LIMIT_MIB, APPENDS, ROWS, SWITCHES, HOURS = 80, 48, 50_000, 9000, 168
BEGIN, HOUR = 1_700_000_000 * 10**6, 3600 * 10**6


def test_a_backlog_of_many_cells_is_rolled_up_within_the_limit(start_cluster):
    cluster = start_cluster(flags=["--memory-mib", LIMIT_MIB])
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, switch INT, bytes BIGINT)")
    random = np.random.default_rng(1)
    for number in range(APPENDS):
        times = BEGIN + (number * ROWS + np.arange(ROWS)) * (HOURS * HOUR // (APPENDS * ROWS))
        switches = random.integers(SWITCHES, size=ROWS, dtype=np.int32)
        rows, body = pa.table({"ts": pa.array(times, pa.timestamp("us")), "switch": switches, "bytes": np.ones(ROWS, np.int64)}), io.BytesIO()
        with pa.ipc.new_stream(body, rows.schema) as stream:
            stream.write_table(rows)
        cluster.deliver("t", body.getvalue(), ARROW)
    cluster.ask("CREATE ROLLUP by_switch AS SELECT date_trunc('hour', ts), switch, sum(bytes) FROM t GROUP BY 1, 2")

    def is_built():
        assert max(cluster.memory_mib(peer, "RssAnon") for peer in range(14)) <= LIMIT_MIB
        rollups = cluster.status()["rollups"]
        return rollups["names"] and not rollups["pending"] and not rollups["abandoned"]

    eventually(is_built, "the rollup", every=0.01)
    assert cluster.rows("SELECT sum(bytes) FROM t") == [[APPENDS * ROWS]]
