"""One query, alone in the cluster, takes peers past the default 256 MiB. The rows came in small appends, and have no strings."""
import numpy as np
import pyarrow as pa

from cluster import ARROW
from known_issues import BugShown, fills_the_machine, open_bug, shows_the_bug
from stress_tools import peaks_mib

ROWS, APPEND_ROWS = 24_000_000, 250_000


@fills_the_machine
@open_bug(3047, every_time=False, raises=BugShown)
def test_a_top_k_of_24_million_keys_keeps_to_the_memory(start_cluster):
    cluster = start_cluster(flags=["--threads", 1])
    cluster.ask("CREATE TABLE t (a INT, b INT, c SMALLINT)")
    draw = np.random.default_rng(1)
    a = np.concatenate([draw.permutation(ROWS // 3) + third * (ROWS // 3) for third in range(3)]).astype("int32")
    b = draw.integers(0, 2 ** 31 - 1, ROWS, dtype="int32")
    for batch in pa.table({"a": a, "b": b}).to_batches(APPEND_ROWS):
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, batch.schema) as stream:
            stream.write_batch(batch)
        cluster.deliver("t", sink.getvalue().to_pybytes(), ARROW)
    with peaks_mib(cluster) as peaks:
        assert cluster.rows("SELECT a, sum(b) FROM t GROUP BY a ORDER BY 2 DESC, 1 LIMIT 2", timeout_ms=85_000)[0][1] == b.max()
    print(sorted(peaks.values()))
    with shows_the_bug():
        assert max(peaks.values()) <= 256
