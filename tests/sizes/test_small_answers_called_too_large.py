"""A small answer is given, whatever its groups share and however its rows were cut into appends (promises 13, 131 and 145)."""
import io

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from cluster import PARQUET
from known_issues import BugShown, open_bug, shows_the_bug
from queries_tools import START, load


@open_bug(3045, every_time=False, raises=BugShown)
def test_a_top_k_over_one_large_append(start_cluster):
    """The append is 51 MiB of Parquet, and 92 MiB decoded. The same rows in 40 appends are answered."""
    cluster, draw, count = start_cluster(), np.random.default_rng(1), 4_000_000
    flows = pa.table({
        "ts": pa.array(START + np.arange(count) * 1000, pa.timestamp("us")),
        "src": draw.integers(0, 2**31, count).astype(np.int32),
        "bytes": draw.lognormal(7, 2, count).astype(np.int32),
        "rtt": draw.integers(1, 2000, count) / 10,
    })
    cluster.ask("CREATE TABLE t (ts TIMESTAMP NOT NULL, src INT NOT NULL, bytes INT NOT NULL, rtt DOUBLE NOT NULL, "
                "FAMILY (ts), FAMILY (src), FAMILY (bytes, rtt))")
    pq.write_table(flows, body := io.BytesIO())
    cluster.deliver("t", body.getvalue(), PARQUET)
    largest = flows.take(np.argsort(flows["bytes"].to_numpy())[:-4:-1])
    with shows_the_bug("too_large", "overloaded"):
        rows = cluster.rows("SELECT src, max(bytes), avg(rtt), stddev(rtt), stddev(bytes) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3", timeout_ms=80_000)
    assert [row[:2] for row in rows] == [[row["src"], row["bytes"]] for row in largest.to_pylist()]


@open_bug(3048, every_time=False, raises=BugShown)
def test_the_most_frequent_message_of_each_switch(start_cluster):
    """A page is sized with each string counted once, and refused if it is large with a copy for each group."""
    cluster, draw, count = start_cluster(), np.random.default_rng(1), 400_000
    texts = pa.array([f"{number:03} ".ljust(110, "x") for number in range(200)])
    errors = pa.table({
        "ts": pa.array(START + np.arange(count) * 100_000, pa.timestamp("us")),
        "switch_id": draw.integers(0, 9000, count).astype(np.int32),
        "message": texts.take(draw.integers(0, len(texts), count)),
    })
    cluster.ask("CREATE TABLE errors (ts TIMESTAMP, switch_id INT, port SMALLINT, message VARCHAR, repeats INT)")
    load(cluster, "errors", errors, 50_000)
    with shows_the_bug("too_large"):
        rows = cluster.rows("SELECT switch_id, mode(message) FROM errors GROUP BY 1 ORDER BY 1")
    assert [row[0] for row in rows] == list(range(9000))
