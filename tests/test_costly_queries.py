"""No statement takes a peer past its memory, or keeps it busy once nobody waits for the answer."""
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import Refused, connect, eventually, refused
from test_memory import within_the_limit

ROWS = 200_000
GROUPS = "(SELECT x, count(*) AS n FROM t GROUP BY x)"
FEW = "(SELECT x, count(*) AS n FROM t WHERE x < 9000 GROUP BY x)"
LONG = "'" + "z" * 400_000 + "'"


def listed(count, item, between=", "):
    return between.join(item.format(n) for n in range(count))


def nested(depth, wrapper, core):
    return core if depth == 0 else wrapper.format(nested(depth - 1, wrapper, core))


@pytest.fixture(scope="module")
def loaded(cluster):
    cluster.ask("CREATE TABLE t (x BIGINT, y BIGINT, s VARCHAR)")
    cluster.deliver("t", "x,y,s\n" + "".join(f"{n},{n % 7},word {n}\n" for n in range(ROWS)))
    return cluster


# What is large only because a batch has many rows is answered.
ANSWERED = {
    "operands": (f"SELECT max(length(concat({listed(200, 'rpad(x::varchar, 5000)')}))) FROM t WHERE x < 2000", 10 ** 6),
    "filter": ("SELECT count(*) FROM t WHERE length(rpad(s, 5000)) = 5000", ROWS),
    "case": (f"SELECT max(length(CASE WHEN x % 2 = 0 THEN {LONG} ELSE s END)) FROM t WHERE x < 9000", 400_000),
    "numbers": (f"SELECT count(*) FROM t WHERE x IN ({listed(3000, 'x + 1 + {}')})", 0),
    "many pages of long values": ("SELECT count(DISTINCT rpad(x::varchar, 1500, s)) FROM t", ROWS),
    "constant above": (f"SELECT max(length(c)) FROM (SELECT {LONG} AS c, x FROM {FEW} a) b", 400_000),
    "columns above": (f"SELECT count(c0) FROM (SELECT {listed(100, 'rpad(x::varchar, 1000 + {0}) AS c{0}')} FROM {FEW} a) b", 9000),
    "join above": (f"SELECT count(c) FROM (SELECT repeat('z', 300000 + count(*)::int) AS c FROM t) a, {FEW} b", 9000),
    "subquery above": (f"SELECT count((SELECT repeat('z', count(*)::int) FROM t) || x::varchar) FROM {FEW} b", 9000),
}

TOO_LARGE = {
    "folded list": f"SELECT count(*) FROM t WHERE s IN ({listed(300, 'repeat(chr(97), 4000000 + {})')})",
    "repeated operand": "SELECT count(*) FROM t WHERE " + nested(22, "({} BETWEEN false AND true)", "(x > 0)"),
    "repeated subject": f"SELECT count(CASE s || {LONG} {listed(1400, 'WHEN s THEN {}', ' ')} END) FROM t",
    "repeated alias": f"SELECT count(*) FROM (SELECT s || {LONG} AS c FROM t) a WHERE c IN ({listed(3000, 'c')})",
    "repeated key": f"SELECT s || {LONG} AS c, count(*) FROM t GROUP BY {listed(3000, 'c')}",
    "inlined subquery": f"SELECT count(*) FROM t WHERE s IN (SELECT rpad(x::varchar, 10000) FROM {FEW} a)",
    "long keys": f"SELECT x, CASE WHEN x >= 0 THEN repeat('z', 6000) END FROM t GROUP BY 1, 2",
    "long extremes": f"SELECT x, max(CASE WHEN x >= 0 THEN {LONG} ELSE 'a' END) FROM t GROUP BY 1",
    "many extremes": f"SELECT x, {listed(300, 'max(rpad(s, 200 + {}))')} FROM t GROUP BY 1",
    "long distinct values": "SELECT count(DISTINCT rpad(x::varchar, 3000, s)) FROM t",
    "top of long keys": "SELECT rpad(x::varchar, 3000), count(*) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
    "long extremes above": f"SELECT a.x, b.x, length(max(repeat('z', 7000) || b.x)) FROM {FEW} a, {FEW} b GROUP BY 1, 2 ORDER BY 3 LIMIT 1",
    "extremes and their copy": f"SELECT count(c) FROM (SELECT max(repeat('z', 7000) || b.x) AS c FROM {FEW} a, {FEW} b "
                               "WHERE a.x < 17 AND b.x < 1000 GROUP BY a.x, b.x) d",
    "long keys above": f"SELECT count(*) FROM (SELECT DISTINCT repeat(a.x::varchar, 1000) || b.x FROM {FEW} a, {FEW} b) c",
    "long lists above": f"SELECT a.x, length(string_agg(repeat('z', 700) || b.x, '')) FROM {FEW} a, {FEW} b GROUP BY 1",
    "separator": f"SELECT length(string_agg(x::varchar, {LONG})) FROM {FEW} a",
    "ordered separator": f"SELECT length(string_agg(x::varchar, {LONG} ORDER BY x)) FROM {FEW} a",
    "running strings": f"SELECT max(length(c)) FROM (SELECT string_agg(x::varchar, ',') OVER () AS c FROM {GROUPS} a) b",
    "running long strings": "SELECT count(c) FROM (SELECT string_agg(repeat('z', 2000 + n::int), ',') OVER () AS c "
                            f"FROM {FEW} a WHERE x < 2000) b",
    "window of a long string": f"SELECT count(c) FROM (SELECT max(repeat('z', (x = 0)::int * 500000)) OVER () AS c FROM {FEW} a) b",
    "window over a join": f"SELECT max(c) FROM (SELECT count(*) OVER () AS c FROM {GROUPS} a, {GROUPS} b) c",
    "sorted join": f"SELECT a.x FROM {GROUPS} a, {GROUPS} b ORDER BY a.x - b.x",
    "one regular expression": "SELECT count(*) FROM t WHERE repeat(s, 100000) ~ '(.?){200}(.?){200}[0-4].{150}q'",
    "one pattern": "SELECT count(*) FROM t WHERE repeat(s, 100000) LIKE '%' || repeat('_', 10000) || 'q%'",
}

ENDLESS = {
    "strings": f"SELECT sum(length({nested(20, 'reverse({})', 'repeat(s, 300000)')})) FROM t",
    "regular expression": "SELECT count(*) FROM t WHERE repeat(s, 300) ~ '(.?){200}(.?){200}[0-4].{150}q'",
    "a long constant": "SELECT sum(strpos(repeat('word 1', 600000), s || 'w1')) FROM t",
    "a pattern a row": "SELECT count(*) FROM t WHERE s ~ ('(.?){250}' || s || '(.?){250}q')",
    # Fewer than 10,000 reversals could end by themselves while the test waits, and no select list may be that long.
    "folding": f"SELECT {listed(1250, nested(8, 'reverse({})', 'repeat(chr(97), 4000000 - {})') + ' IS NULL')}",
    "folding to long values": "SELECT 'a' IN (" + listed(10_000, "repeat('a', 4000000 - {})") + ")",
    "strings above": f"SELECT sum(length({nested(20, 'reverse({})', 'repeat(x::varchar, 300000)')})) FROM {GROUPS} a",
    "join": f"SELECT count(*) FROM {GROUPS} a, {GROUPS} b, {GROUPS} c",
    "join without rows": f"SELECT count(*) FROM {GROUPS} a JOIN {GROUPS} b ON a.x + b.x < 0",
    "window": f"SELECT max(q) FROM (SELECT quantile_disc(x, 0.5) OVER (ORDER BY x) AS q FROM {GROUPS} a) b",
}


@pytest.mark.parametrize("name", ANSWERED)
def test_wide_rows_are_taken_a_few_at_a_time(loaded, name):
    sql, expected = ANSWERED[name]
    with within_the_limit(loaded):
        assert loaded.rows(sql) == [[expected]]


@pytest.mark.parametrize("name", TOO_LARGE)
def test_what_cannot_fit_is_refused(loaded, name):
    with within_the_limit(loaded):
        code = refused(loaded.ask, TOO_LARGE[name]).code
    assert code == "too_large"


@pytest.mark.parametrize("sql", [ANSWERED["operands"][0], ANSWERED["columns above"][0], TOO_LARGE["many extremes"],
                                 TOO_LARGE["folded list"], ENDLESS["strings"], ENDLESS["strings above"]], ids=range(6))
def test_many_at_once(loaded, sql):
    def ask(_):
        try:
            loaded.ask(sql, peer=0, timeout_ms=1000)
        except Refused as error:
            assert error.code in {"too_large", "overloaded", "timeout"}

    with within_the_limit(loaded), ThreadPoolExecutor(16) as pool:
        list(pool.map(ask, range(16)))
        assert_comes_to_rest(loaded)


def busy_ticks(cluster):
    """The CPU time of the threads that compute, for as long as they live."""
    ticks = {}
    for peer in cluster.peers:
        for thread in Path(f"/proc/{peer['pid']}/task").iterdir():
            try:
                name, fields = (thread / "stat").read_text().rsplit(") ", 1)
            except OSError:
                continue
            if name.endswith("(compute"):
                ticks[thread] = sum(map(int, fields.split()[11:13]))
    return ticks


def spent_in(cluster, seconds):
    before = busy_ticks(cluster)
    time.sleep(seconds)
    return sum(ticks - before.get(thread, 0) for thread, ticks in busy_ticks(cluster).items())


def assert_comes_to_rest(cluster):
    eventually(lambda: spent_in(cluster, 0.3) <= 1, "the peers to rest")
    assert cluster.rows("SELECT count(*) FROM t") == [[ROWS]]


@pytest.mark.parametrize("name", ENDLESS)
def test_work_ends_with_its_timeout(loaded, name):
    with within_the_limit(loaded):
        assert refused(loaded.ask, ENDLESS[name], timeout_ms=700).code == "timeout"
        assert_comes_to_rest(loaded)


@pytest.mark.parametrize("name", ["strings", "strings above"])
def test_work_ends_when_its_client_leaves(loaded, name):
    body = json.dumps({"sql": ENDLESS[name], "timeout_ms": 3_600_000})
    with connect(loaded.peers[0]["http"]) as link:
        link.sendall(f"POST /v1/sql HTTP/1.1\r\nHost: peer\r\nAuthorization: Bearer {loaded.token}\r\n"
                     f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
        eventually(lambda: spent_in(loaded, 0.5) > 10, "the peers to be at work")
        assert loaded.rows("SELECT count(*) FROM t", peer=0) == [[ROWS]]
    assert_comes_to_rest(loaded)
