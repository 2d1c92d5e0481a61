"""Bug 3047. No key stands out, so each lead looks at all its 2.4 million groups for the second attempt, and then pages them."""
import numpy as np
import pyarrow as pa

from cluster import ARROW
from stress_tools import peaks_mib

ROWS, APPEND_ROWS = 24_000_000, 250_000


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
    assert max(peaks.values()) <= 256, peaks
