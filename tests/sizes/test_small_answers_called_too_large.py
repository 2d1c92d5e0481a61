"""A small answer is given, whatever its groups share and however its rows were cut into appends (promises 13, 131 and 145)."""
import io
from datetime import timedelta

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import PARQUET
from queries_tools import START, load, rows

PATIENT = {"timeout_ms": 85_000}


def test_a_top_k_over_one_large_append(start_cluster):
    """Bug 3045. The append is 51 MiB of Parquet, and 92 MiB decoded. Its stripe is asked in sections, which have each row once:
    the winner has every hundredth."""
    cluster, draw, count = start_cluster(), np.random.default_rng(1), 4_000_000
    flows = pa.table({
        "ts": pa.array(START + np.arange(count) * 1000, pa.timestamp("us")),
        "src": np.where(np.arange(count) % 100, draw.integers(1, 2**31, count), 0).astype(np.int32),
        "bytes": np.where(np.arange(count) == count - 100, 2**31 - 1, draw.lognormal(7, 2, count)).astype(np.int32),
        "rtt": draw.integers(1, 2000, count) / 10,
    })
    cluster.ask("CREATE TABLE t (ts TIMESTAMP NOT NULL, src INT NOT NULL, bytes INT NOT NULL, rtt DOUBLE NOT NULL, "
                "FAMILY (ts), FAMILY (src), FAMILY (bytes, rtt))")
    pq.write_table(flows, body := io.BytesIO())
    cluster.deliver("t", body.getvalue(), PARQUET)
    # No screen spares a top by a maximum the groups of rare keys.
    groups = "SELECT src, count(*), sum(bytes), max(bytes), avg(rtt), stddev(rtt), stddev(bytes) FROM t {} GROUP BY 1 ORDER BY 4 DESC, 1 LIMIT 3"

    def check(sql):
        expected = duckdb.from_arrow(flows).query("t", sql).fetchall()
        answer = cluster.ask_with({"sql": sql} | PATIENT)
        assert [tuple(map(int, row[:3])) for row in answer["rows"]] == [row[:3] for row in expected]
        return answer["stats"]

    assert sum(check(groups.format(""))["rows_by_route"].values()) == count
    cluster.kill(*cluster.most_dispensable(4))
    check(groups.format("WHERE ts >= '2026-10-20 00:01:00.5'"))


@pytest.fixture(scope="module")
def errors(cluster):
    """Many switches report the same few long messages, which a page has once each."""
    draw, count = np.random.default_rng(1), 150_000
    texts = pa.array([f"{number:03} ".ljust(600, "x") for number in range(200)])
    table = pa.table({
        "ts": pa.array(START + np.arange(count) * 100_000, pa.timestamp("us")),
        "switch_id": draw.integers(0, 50_000, count).astype(np.int32),
        "message": texts.take(draw.integers(0, len(texts), count)),
        "repeats": draw.integers(1, 10**6, count).astype(np.int32),
    })
    cluster.ask("CREATE TABLE errors (ts TIMESTAMP, switch_id INT, port SMALLINT, message VARCHAR, repeats INT)")
    load(cluster, "errors", table, 50_000)
    return duckdb.from_arrow(table)


MODES = """SELECT switch_id, first(message ORDER BY n DESC, message) FROM (SELECT switch_id, message, count(*) n FROM errors GROUP BY 1, 2)
           GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 500"""


@pytest.mark.parametrize(("sql", "oracle"), [
    pytest.param("SELECT switch_id, mode(message) FROM errors GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 500", MODES, id="mode"),
    pytest.param("SELECT switch_id, message, count(*) FROM errors GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 1, 2", None, id="having"),
    pytest.param("SELECT switch_id, message, avg(repeats) FROM errors GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10", None, id="limit"),
    pytest.param("SELECT repeats, quantile_disc(message, 0.5) FROM errors GROUP BY 1 ORDER BY 2, 1 LIMIT 500", None, id="quantile"),
])
def test_groups_that_share_long_strings(cluster, errors, sql, oracle):
    """Bug 3048."""
    assert list(map(tuple, rows(cluster, sql, **PATIENT))) == errors.query("errors", oracle or sql).fetchall()


def test_a_quantile_of_two_million_durations(cluster):
    """Bug 3048. An interval has no word, so each distinct one passes through the root."""
    count = 2_000_000
    ends, micros = START + np.arange(count) * 100_000, np.random.default_rng(1).integers(0, 600_000_000, count)
    cluster.ask("CREATE TABLE flows (ts TIMESTAMP, started TIMESTAMP, site INT, port INT, FAMILY (ts, started), FAMILY (site), FAMILY (port))")
    load(cluster, "flows", pa.table({"ts": pa.array(ends, pa.timestamp("us")), "started": pa.array(ends - micros, pa.timestamp("us"))}))
    expected = timedelta(microseconds=np.sort(micros)[count * 95 // 100 - 1].item())
    assert rows(cluster, "SELECT percentile_disc(0.95) WITHIN GROUP (ORDER BY ts - started) FROM flows", **PATIENT) == [[f"0{expected}".rstrip("0")]]


def test_a_full_lookup_table_is_read_in_order(start_cluster):
    """Bug 3048. With a count beside each, its rows would take three times its 40 MiB."""
    cluster, count = start_cluster(), 10_000_000
    cluster.ask("CREATE LOOKUP TABLE t (k INT)")
    load(cluster, "t", pa.table({"k": np.append(np.arange(count, dtype=np.int32), np.int32(1))}), 1_000_000)
    assert rows(cluster, "SELECT count(*) FROM t", peer=0, **PATIENT) == [[count + 1]]
    assert rows(cluster, "SELECT k FROM t LIMIT 4", peer=0, **PATIENT) == [[0], [1], [1], [2]]
