"""A column that is added is NULL in the older rows, on every route, and nothing is rewritten for it."""
import itertools
import json
import random
from datetime import datetime, timedelta

import duckdb
import pytest

from cluster import NDJSON, eventually, refused
from conftest import running

ADDED = {"drops": "BIGINT", "vendor": "VARCHAR", "rtt": "DOUBLE", "up": "BOOLEAN", "seen": "TIMESTAMP"}
QUERIES = [
    "SELECT count(*), count(drops), sum(drops), count(vendor), count(rtt), count(up), count(seen) FROM t",
    "SELECT vendor, count(*), sum(bytes), min(drops), max(rtt) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT region, count(*) FROM t WHERE drops BETWEEN -1 AND 1 GROUP BY 1 ORDER BY 1",
    "SELECT count(*) FROM t WHERE drops = 0",
    "SELECT count(*) FROM t WHERE vendor = ''",
    "SELECT count(*) FILTER (WHERE NOT up), count(*) FILTER (WHERE up IS NULL), count(DISTINCT vendor) FROM t",
    "SELECT region, count(drops), sum(drops) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT extract(hour FROM seen), sum(bytes) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT count(*), sum(bytes) FROM t WHERE seen < '2027-01-01 02:30:10'",
    "SELECT quantile_disc(drops, 0.5) FROM t",
]


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    with running(binary, tmp_path_factory.mktemp("columns"), flags=["--stripe-rows", 1000]) as started:
        yield started


def invent(rng, count, columns, nulls=0.2):
    values = {
        "drops": lambda: rng.randrange(-3, 9),
        "vendor": lambda: rng.choice(["", "acme", "a name that is much too long for a label " * 3]),
        "rtt": lambda: rng.randrange(100) / 4,
        "up": lambda: rng.random() < 0.5,
        "seen": lambda: str(datetime(2027, 1, 1) + timedelta(seconds=rng.randrange(5 * 3600))),
    }
    return [{"region": f"r{rng.randrange(4)}", "port": rng.randrange(9), "bytes": rng.randrange(10 ** 6)}
            | {name: values[name]() for name in columns if rng.random() >= nulls} for _ in range(count)]


def test_older_rows_are_null_on_every_route_at_every_snapshot_and_after_repair(cluster):
    rng, oracle, answers = random.Random(1), duckdb.connect(), {}
    original = "region VARCHAR, port INT, bytes BIGINT"
    cluster.ask(f"CREATE TABLE t ({original})")
    oracle.execute(f"CREATE TABLE t ({original}, {', '.join(map(' '.join, ADDED.items()))})")

    def append(rows, **options):
        snapshot = cluster.deliver("t", "\n".join(map(json.dumps, rows)), NDJSON, **options)["snapshot"]
        oracle.executemany(f"INSERT INTO t VALUES ({', '.join('?' * 8)})",
                           [[row.get(name) for name in ["region", "port", "bytes", *ADDED]] for row in rows])
        answers[snapshot] = {sql: [list(row) for row in oracle.execute(sql).fetchall()] for sql in QUERIES}

    def check(routes=({}, {"rollups": False}, {"route": "two_phase"}, {"route": "rebuilt"})):
        for snapshot, route, sql in itertools.product([min(answers), max(answers)], routes, QUERIES):
            reply = cluster.request("/v1/sql", json.dumps({"sql": sql, "snapshot": snapshot} | route))
            assert reply["rows"] == answers[snapshot][sql], (sql, snapshot, route)

    # A sealed stripe, then a short one for each shape of the table. The last mixes appends with and without the new columns.
    append(invent(rng, 1000, []))
    append(invent(rng, 33, []))
    for number, (name, ty) in enumerate(ADDED.items()):
        cluster.ask(f"ALTER TABLE t ADD COLUMN {name} {ty}", peer=number)
        assert cluster.rows(f"SELECT count({name}) FROM t", peer=number + 1) == [[0]]
        append(invent(rng, 41, list(ADDED)[:number + 1]), peer=number + 2)
    append(invent(rng, 17, ADDED, nulls=0))
    append(invent(rng, 25, []))
    check()

    cluster.ask("CREATE ROLLUP t_drops AS SELECT region, sum(drops) FROM t GROUP BY 1")
    append(invent(rng, 1000, ADDED))
    eventually(lambda: not cluster.status()["rollups"]["pending"], "the rollups")
    assert "by rollup t_drops" in str(cluster.rows(f"EXPLAIN ANALYZE {QUERIES[6]}"))
    check()

    cluster.kill(3, 8)
    cluster.restart(3, 8, empty=True)
    cluster.await_whole()
    with cluster.while_frozen(0, 5, 10, 13):
        check([{"rollups": False}])


def test_a_new_column_does_not_open_the_older_records(cluster):
    cluster.ask("CREATE TABLE calls (ts TIMESTAMP, who VARCHAR, n INT, FAMILY (ts), FAMILY (who), FAMILY (n))")
    for name, beside in [("a", "ts"), ("b", "who"), ("c", "n"), ("d", "n"), ("e", "n")]:
        cluster.ask(f"ALTER TABLE calls ADD {name} INT FAMILY OF {beside}")
    cluster.ask("ALTER TABLE calls ADD f INT FAMILY OF n")
    assert "at most 5" in refused(cluster.ask, "ALTER TABLE calls ADD g INT FAMILY OF n").message
    assert refused(cluster.ask, "SELECT ts, who, n, count(*) FROM calls GROUP BY 1, 2, 3").code == "raw_rows"
    by_minute = "CREATE ROLLUP r AS SELECT date_trunc('minute', ts), who, sum(n) FROM calls GROUP BY 1, 2"
    assert "complete records" in refused(cluster.ask, by_minute).message


def test_a_look_up_table_and_a_table_of_two_columns_take_columns_too(cluster):
    cluster.ask("CREATE LOOKUP TABLE names (id INT)")
    cluster.ask("CREATE TABLE pairs (id INT, n INT)")
    cluster.deliver("names", "id\n1")
    cluster.deliver("pairs", "id,n\n1,10")
    assert cluster.rows("SELECT * FROM names", peer=0) == [[1]]
    cluster.ask("CREATE VIEW all_names AS SELECT * FROM names")
    cluster.ask("ALTER TABLE names ADD COLUMN name VARCHAR")
    assert cluster.rows("SELECT * FROM all_names") == [[1]]
    cluster.ask("ALTER TABLE pairs ADD COLUMN m INT")
    assert cluster.rows("SELECT * FROM names", peer=0) == [[1, None]]
    cluster.deliver("names", "id,name\n2,two")
    cluster.deliver("pairs", "id,n,m\n2,20,0")
    sql = "SELECT name, sum(n), count(m), min(m) FROM pairs JOIN names USING (id) GROUP BY 1 ORDER BY 1"
    for route in ({}, {"route": "rebuilt"}):
        assert cluster.request("/v1/sql", json.dumps({"sql": sql} | route))["rows"] == [["two", 20, 1, 0], [None, 10, 0, None]]
    assert [column["name"] for column in cluster.request("/v1/tables/pairs")["columns"]] == ["id", "n", "m"]


def test_a_look_up_table_gets_no_column_that_would_overfill_it(cluster):
    cluster.ask("CREATE LOOKUP TABLE notes (id INT, note VARCHAR)")
    # This leaves room for 17 bytes in each row.
    rows = 250_000
    for first in range(0, rows, 125_000):
        cluster.deliver("notes", "id,note\n" + "".join(f"{n},{n:0145}\n" for n in range(first, first + 125_000)))
    for name in "ab":
        cluster.ask(f"ALTER TABLE notes ADD COLUMN {name} DECIMAL(10, 2)")
    assert refused(cluster.ask, "ALTER TABLE notes ADD COLUMN c SMALLINT").code == "too_large"
    cluster.ask("ALTER TABLE notes ADD COLUMN c BOOLEAN")
    assert cluster.rows("SELECT count(*), count(a), count(c) FROM notes") == [[rows, 0, 0]]


def test_an_append_to_a_look_up_table_is_charged_for_columns_that_come_while_it_is_under_way(cluster):
    """Its peer has the table as it was when the request began, and a small body is read by that."""
    cluster.ask("CREATE LOOKUP TABLE ids (id INT)")
    cluster.rows("SELECT count(*) FROM ids", peer=0)

    def body():
        yield b"id\n"
        for n in range(25):
            cluster.ask(f"ALTER TABLE ids ADD COLUMN c{n} BIGINT")
        yield b"1\n" * 250_000

    assert refused(cluster.append, "ids", body(), peer=0).code == "too_large"


def test_a_full_look_up_table_of_nulls_can_be_read(start_cluster):
    """Its rows take four times as much in memory as they count."""
    cluster = start_cluster(flags=["--memory-mib", 1024])
    cluster.ask(f"CREATE LOOKUP TABLE names (id INT{''.join(f', c{n} VARCHAR' for n in range(100))})")
    for first in range(0, 391_000, 23_000):
        cluster.deliver("names", "id\n" + "".join(f"{n}\n" for n in range(first, first + 23_000)))
    assert cluster.rows("SELECT count(*) FROM names", timeout_ms=80_000) == [[391_000]]


def test_a_column_that_makes_no_sense_is_refused(cluster):
    cluster.ask("CREATE TABLE few (a INT, b INT)")
    for change, code in [
        ("a INT", "bad_sql"), ("c INT NOT NULL", "bad_sql"), ("c INT FAMILY OF z", "bad_sql"),
        # A peer that had not heard of it would store its values in `a`.
        ('"A" INT', "bad_sql"), ('IF NOT EXISTS "A" INT', "bad_sql"),
        ("c INT DEFAULT 1", "unsupported"), ("c JSON", "unsupported"), ("PRIMARY KEY (a)", "unsupported"),
    ]:
        assert refused(cluster.ask, f"ALTER TABLE few ADD {change}").code == code, change
    cluster.ask("ALTER TABLE few ADD COLUMN IF NOT EXISTS a INT")
    assert len(cluster.request("/v1/tables/few")["columns"]) == 2


def test_a_retry_gets_its_first_reply_once_a_new_column_makes_its_rows_too_large(cluster):
    cluster.ask(f"CREATE TABLE widened ({', '.join(f'c{n} BIGINT' for n in range(16))})")
    body = "c0,c1\n" + "1,2\n" * 1_000_000
    first = eventually(lambda: cluster.append("widened", body, producer="p", sequence=1), "an acknowledgement")
    cluster.ask("ALTER TABLE widened ADD COLUMN more BIGINT")
    assert cluster.append("widened", body, producer="p", sequence=1, peer=3) == first
    for producer, sequence in ("p", 2), ("new", 1):
        assert refused(cluster.append, "widened", body, producer=producer, sequence=sequence).code == "too_large"
    assert cluster.append("widened", "c0\n1\n", producer="p", sequence=2)["rows"] == 1
