"""The ends of a window take few rows, and a search for one value moves few bytes, also while holders are frozen."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

import duckdb
import pyarrow as pa
import pytest

from cluster import ARROW, eventually

APPENDS, ROWS = 6, 100_000
START = datetime(2027, 1, 2)
COLUMNS = "ts TIMESTAMP, switch INT, subscriber BIGINT, address VARCHAR, bytes BIGINT, drops INT"
LAYOUT = "FAMILY (ts, drops), FAMILY (switch, subscriber, bytes), FAMILY (address), INDEX (switch)"


@pytest.fixture
def logs(start_cluster):
    """A cluster and DuckDB with the same rows. Each append has two hours, and one row in a hundred is up to a day late."""
    cluster, plain = start_cluster(flags=["--grace-seconds", 3600, "--stripe-rows", 2 * ROWS, "--drag"]), duckdb.connect()
    cluster.ask(f"CREATE TABLE t ({COLUMNS}, {LAYOUT})")
    plain.sql(f"""CREATE TABLE t AS SELECT
        TIMESTAMP '{START}' + to_milliseconds(n * 72 - if(hash(n) % 100 = 0, (hash(n, 1) % 86400000)::BIGINT, 0)) AS ts,
        (hash(n, 2) % 50)::INT AS switch,
        (hash(n, 3) % 100000)::BIGINT * 7919 - 1000000 AS subscriber,
        if(hash(n, 4) % 5 = 0, '2001:db8::' || (1 + n % 9000), '10.7.' || hash(n, 5) % 256 || '.' || n % 256) AS address,
        (hash(n, 6) % 1000000)::BIGINT AS bytes,
        (n % 3)::INT AS drops
        FROM range({APPENDS * ROWS}) AS r (n)""")
    for append in range(APPENDS):
        rows, sink = plain.sql(f"FROM t LIMIT {ROWS} OFFSET {append * ROWS}").to_arrow_table(), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, rows.schema) as stream:
            stream.write_table(rows)
        cluster.deliver("t", sink.getvalue().to_pybytes(), ARROW)
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "the stripes to be sealed")
    return cluster, plain


def checked_stats(logs, sql, **options):
    cluster, plain = logs
    answer = cluster.request("/v1/sql", json.dumps({"sql": sql, "timeout_ms": 60_000, **options}), peer=0)
    assert answer["rows"] == [list(row) for row in plain.sql(sql).fetchall()], sql
    return answer["stats"]


def test_the_ends_of_a_window_are_exact_and_leave_few_rows_to_the_holders(logs):
    dice = random.Random()
    for frozen in [[], [5], [2, 6, 9, 12]]:
        with logs[0].while_frozen(*frozen):
            for _ in range(6):
                first = START + timedelta(milliseconds=dice.randrange(-20 * 3_600_000, 5 * 3_600_000))
                last = START + timedelta(milliseconds=dice.randrange(6 * 3_600_000, 12 * 3_600_000))
                window = f"FROM t WHERE ts >= '{first}' AND ts < '{last}'"
                rows = checked_stats(logs, f"SELECT count(*), sum(bytes) {window}")["rows_by_route"]
                # An hour has 50,000 rows.
                assert sum(rows.values()) - rows["coded"] < 10_000, (window, rows)
                checked_stats(logs, f"SELECT drops, sum(bytes) {window} AND switch < 40 GROUP BY 1 ORDER BY 1")


def make_patient(cluster):
    """A member that is 20 ms late is passed by, which moves more bytes. Over slow links peers wait three round trips for each other.
    They go by the pings of the last four seconds, and a relay pings all members."""
    for peer in range(14):
        cluster.drag(peer, round_trip_ms=200)
    with ThreadPoolExecutor(14) as pool:
        list(pool.map(lambda peer: cluster.ask_with({"sql": "SELECT max(drops) FROM t", "hedges": False}, peer=peer), range(14)))


@pytest.mark.own_cores(4)
def test_a_search_of_lost_slices_is_exact_and_moves_few_bytes(logs):
    cluster, plain = logs
    subscriber, address = plain.sql("SELECT subscriber, address FROM t WHERE address LIKE '10.%' LIMIT 1").fetchall()[0]
    narrow = [f"subscriber = {subscriber}", f"address = '{address}'", "subscriber = 5"]
    make_patient(cluster)
    for test in narrow:
        make_patient(cluster)
        stats = checked_stats(logs, f"SELECT count(*), max(bytes) FROM t WHERE {test}", route="rebuilt", hedges=False)
        # Nine whole symbols take over 30 bytes.
        assert stats["network_bytes"] < 10 * APPENDS * ROWS, test
    for peer in range(14):
        cluster.drag(peer)
    with cluster.while_frozen(3, 4, 7, 11):
        for test in [*narrow, "address = '2001:db8::77'", "drops = 1 AND switch = 7", "drops = 0"]:
            checked_stats(logs, f"SELECT count(*), max(bytes), max(address) FROM t WHERE {test}")


def test_a_ring_rebuilds_a_few_rows_of_columns_whose_other_lanes_must_be_zero(start_cluster):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE two (k INT NOT NULL, v INT NOT NULL)")
    cluster.deliver("two", "k,v\n" + "".join(f"{n % 97},{n}\n" for n in range(5000)))
    question = {"sql": "SELECT max(v) FROM two WHERE k = 3", "route": "rebuilt"}
    assert cluster.request("/v1/sql", json.dumps(question))["rows"] == [[max(range(3, 5000, 97))]]
