"""The forms that docs/sql.md and docs/rollups.md list as refused get their codes. Promises 134, 135, 144, 153 and 185."""
import pytest

from cluster import refused

GROUPS = "(SELECT a, count(*) AS n FROM t GROUP BY a)"
UNSUPPORTED = [
    "SELECT count(*) FROM t JOIN t AS u USING (a)",
    "SELECT sum(a) FROM (SELECT a FROM t UNION ALL SELECT b FROM t) AS u",
    "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY a) AS r FROM t) AS u",
    "SELECT sum(a) FROM (SELECT a FROM t LIMIT 1) AS u",
    "SELECT count(*) FROM t WHERE a > (SELECT avg(a) FROM t AS u WHERE u.b = t.b)",
    "SELECT count(*) FROM t WHERE a > ANY (SELECT b FROM t GROUP BY b)",
    "SELECT count(*) FROM t WHERE random() < 0.5",
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 3) SELECT * FROM r",
    f"SELECT 1 FROM {GROUPS} AS x LEFT JOIN {GROUPS} AS y ON EXISTS (SELECT 1 FROM {GROUPS} AS z WHERE z.a = x.a AND z.n = y.n)",
    "WITH r AS (SELECT random() AS x) SELECT * FROM r, r AS s",
    f"SELECT sum(random()) FROM {GROUPS} AS g GROUP BY ROLLUP (a)",
    "SELECT sum(DISTINCT a) FROM t",
    "SELECT avg(DISTINCT a) FROM t",
    "SELECT quantile_disc(a, 0.5 ORDER BY a DESC) FROM t",
    "SELECT count(*) FROM t GROUP BY ROLLUP (a + (SELECT max(b) FROM t))",
    "SELECT 5, 5, count(*) FROM t GROUP BY ROLLUP (1)",
    "SELECT count(*) FROM t GROUP BY ROLLUP (+a, a)",
    "SELECT count(*) FROM t GROUP BY ROLLUP (a::INT, a)",
    "SELECT a * (2 * 3), a * 6, count(*) FROM t GROUP BY GROUPING SETS ((1), (2))",
    f"SELECT sum(n) OVER (ORDER BY a ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM {GROUPS} AS g",
    f"SELECT a FROM {GROUPS} AS g LIMIT (SELECT max(a) FROM t)",
    f"SELECT sum(n) OVER (ORDER BY a ROWS (SELECT max(a) FROM t) PRECEDING) FROM {GROUPS} AS g",
    f"SELECT lag(n, a) OVER (ORDER BY a) FROM {GROUPS} AS g",
    f"SELECT sum(n) OVER (ORDER BY a ROWS BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM {GROUPS} AS g",
    f"SELECT lag(n) IGNORE NULLS OVER (ORDER BY a) FROM {GROUPS} AS g",
    "SELECT 'a' SIMILAR TO 'a'",
    "SELECT ARRAY[1, 2]",
    "SELECT (1, 2)",
    f"SELECT max(g.*) FROM {GROUPS} AS g",
    "SELECT TIME '01:00' < INTERVAL '2 hours'",
    "SELECT 0b11", "SELECT 0o17", "SELECT 0x1F",
    r"SELECT E'\xC3\xB6'", r"SELECT E'\uD83D\uDE00'", r'SELECT 1 AS U&"\0061"',
    "SELECT count(*) FROM ONLY t",
    f"SELECT 1{'234567890' * 5}",
    "INSERT INTO t (a) VALUES (1) ON CONFLICT DO NOTHING",
    "INSERT INTO t (a) VALUES (1) RETURNING a",
    "WITH one AS (SELECT 1) INSERT INTO t (a) SELECT * FROM one",
    "EXPLAIN INSERT INTO t (a) VALUES (1)",
    "UPDATE t SET a = 1", "DELETE FROM t", "TRUNCATE t",
    *(f"CREATE TABLE u (a INT {constraint}, b INT)" for constraint in ["PRIMARY KEY", "UNIQUE", "CHECK (a > 0)", "REFERENCES t (a)", "DEFAULT 1"]),
]
SIX = "a INT, b INT, c INT, d INT, e INT, f INT"
BAD = [
    "SELECT abs(1) FILTER (WHERE true)", "SELECT abs(1) OVER ()", "SELECT abs(DISTINCT 1)",
    f"SELECT 1 FROM {GROUPS} AS x JOIN {GROUPS} AS y",
    "CREATE TABLE u (a INT)",
    "CREATE TABLE u (a INT, b INT, FAMILY (a, b))",
    f"CREATE TABLE u ({SIX}, FAMILY (a, b, c), FAMILY (d, e, f))",
    f"CREATE TABLE u ({SIX}, FAMILY (a, b, c, d), FAMILY (e), FAMILY (f))",
    *(f"CREATE ROLLUP r AS SELECT {call} FROM t" for call in ["min(a)", "max(a)", "quantile_disc(a, 0.5)", "median(a)", "count(DISTINCT a)"]),
    "ALTER TABLE t SET (retention = '3m')", "ALTER TABLE t SET (retention = '3 m')",
]


@pytest.fixture(scope="module", autouse=True)
def table(cluster):
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, a INT, b INT, c INT)")
    cluster.deliver("t", "a,b\n1,2\n3,4\n")


@pytest.mark.parametrize(("sql", "code"), [*((sql, "unsupported") for sql in UNSUPPORTED), *((sql, "bad_sql") for sql in BAD)])
def test_it_gets_its_code(cluster, sql, code):
    error = refused(cluster.ask, sql)
    assert error.code == code, error
