"""Everything above the aggregate, compared with a real PostgreSQL: chosen cases, and a short run of the fuzzer.

`python -m relational` makes long runs.
"""
from collections import Counter

import psycopg
import pytest

from cluster import refused
from postgres_oracle import postgres
from relational.rounds import fuzz
from relational.tables import Twins

COLUMNS = {"g": "INT", "x": "INT", "s": "VARCHAR"}
ROWS = {
    "sold": [(1, 10, "a"), (1, 20, "b"), (2, 10, "a"), (3, 0, None), (4, 10, "c"), (None, 7, "a")],
    "back": [(1, 10, "a"), (5, 10, "b"), (5, 3, "b"), (None, None, "c")],
}
WITH = """WITH a AS (SELECT g, sum(x) AS x, count(*) AS n FROM sold GROUP BY g),
               b AS (SELECT g, sum(x) AS y, count(*) AS n FROM back GROUP BY g) """

ANSWERED = [
    "SELECT 0.00000000000000000000000001 < 1000000000000000000000",
    # The key of USING is that of whichever side is there, and comes first.
    "SELECT g, a.g, b.g FROM a FULL JOIN b USING (g)",
    "SELECT * FROM b LEFT JOIN a USING (g)",
    "SELECT * FROM a RIGHT JOIN b USING (n)",
    "SELECT *, b.* FROM a NATURAL FULL JOIN b",
    "SELECT g, count(*) FROM a FULL JOIN b USING (g) FULL JOIN a AS c USING (g) WHERE g > 1 GROUP BY g",
    "SELECT j.g FROM (a FULL JOIN b USING (g)) AS j",
    "SELECT a.g, b.g FROM a JOIN b ON a.g + 1 = b.n * 2 AND a.g - 1 = b.n - 1",
    "SELECT * FROM a, b, a AS c WHERE a.g = c.g AND b.n = c.n",
    # Copies count.
    "SELECT n FROM a EXCEPT ALL SELECT n FROM b",
    "SELECT n FROM a INTERSECT ALL SELECT n FROM b",
    "SELECT g FROM a INTERSECT SELECT g FROM b",
    "SELECT NULL UNION SELECT DATE '2027-01-04'",
    "SELECT g FROM a WHERE g = ANY ((SELECT g FROM b) UNION (SELECT 2))",
    # NULLs in subqueries, wherever those stand.
    "SELECT g FROM a WHERE g NOT IN (SELECT g FROM b) OR x = 7",
    "SELECT g FROM a WHERE 9 NOT IN (SELECT g FROM b)",
    "SELECT g, g IN (SELECT g FROM b), g NOT IN (SELECT g FROM b WHERE g > 9), EXISTS (SELECT 1 FROM b WHERE b.g = a.g) FROM a",
    "SELECT g, x > ALL (SELECT y FROM b), x > ANY (SELECT y FROM b), n = ALL (SELECT n FROM b WHERE g = a.g) FROM a",
    "SELECT x + 0.5 IN (SELECT y * 1e300::DOUBLE PRECISION FROM b), x + 0.5 < ALL (SELECT y * 1e300::DOUBLE PRECISION FROM b) FROM a",
    "SELECT g FROM sold GROUP BY g HAVING g IN (SELECT g FROM back)",
    # Correlated subqueries give a row for the outer rows that match nothing.
    "SELECT g FROM a WHERE 0 IN (SELECT count(*) FROM b WHERE b.g = a.g)",
    "SELECT g, (SELECT count(*) + 1 FROM b WHERE b.g < a.g HAVING count(*) = 0) FROM a",
    "SELECT g, (SELECT y FROM b WHERE b.g >= a.g ORDER BY b.g LIMIT 1) FROM a",
    "SELECT g, (SELECT y FROM b WHERE b.g = sold.g) FROM sold GROUP BY g",
    "SELECT a.g, top.g FROM a LEFT JOIN LATERAL (SELECT g FROM b WHERE b.y >= a.x ORDER BY y DESC LIMIT 1) AS top ON true",
    "SELECT g FROM a WHERE EXISTS (SELECT 1 FROM a AS c WHERE c.x = a.x AND c.g <> a.g)",
    # Expressions that print alike are still different.
    "SELECT sum((x + 1) * 2), sum(x + 1 * 2), sum(x), sum(x::DOUBLE PRECISION) FROM sold",
    "SELECT g, g, x AS g FROM a",
    "SELECT g % 2 AS x, sum(x) FROM sold GROUP BY 1 HAVING sum(x) > 10",
    "SELECT count(*) FROM a WHERE g IS NOT DISTINCT FROM n AND x > 0 OR x IS DISTINCT FROM 10 AND false",
    "SELECT g, s, grouping(g, s), sum(x) FROM sold GROUP BY ROLLUP (g, s)",
    "SELECT g FROM a WHERE (g, n) IN (SELECT g, n FROM b)",
    "SELECT mode() WITHIN GROUP (ORDER BY x) FROM a",
    "SELECT 1 FROM a HAVING true",
    "SELECT percentile_cont(0.123456789) WITHIN GROUP (ORDER BY x), percentile_cont(0.7) WITHIN GROUP (ORDER BY g DESC) FROM a",
    "SELECT corr(x + 1e9, g), covar_pop(x + 1e9, g), regr_slope(x + 1e9, g) FROM a",
    "SELECT sum(100 / x) FILTER (WHERE x <> 0) FROM a",
    "SELECT g, sum(100 / x) FILTER (WHERE x <> 0) OVER (ORDER BY g) FROM a",
    "SELECT g, lag(n, 1, 0.5) OVER w, sum(x) OVER (w ROWS 1 PRECEDING) FROM a WINDOW w AS (ORDER BY g)",
    "SELECT g, count(*) OVER (ORDER BY g * 0.1 RANGE 0.15 PRECEDING), count(*) OVER (ORDER BY 0.1 RANGE 10 PRECEDING) FROM a",
    "SELECT regr_slope('NaN'::DOUBLE PRECISION, 1), regr_slope('NaN'::DOUBLE PRECISION, g) FROM a",
    "SELECT g, count(*) OVER (PARTITION BY 1 + 1, n, n ORDER BY n) FROM a",
    "SELECT * FROM (VALUES (1, 'a'), (2.5, NULL), (1e-3::DOUBLE PRECISION, 'c')) AS v",
    # NULL, or a literal in quotes, has the type of what it meets.
    "SELECT '1.50' UNION SELECT 1.5",
    "SELECT 1.5 INTERSECT SELECT '1.50'",
    "SELECT '1.55' EXCEPT ALL SELECT 1.6",
    "(SELECT '02' FROM b ORDER BY y LIMIT 1) UNION SELECT g FROM a",
    "VALUES ('1.55', '2027-1-4'), (1.5, DATE '2027-01-04')",
    "VALUES ('02'), (1), ((SELECT 3))",
    "SELECT '1.55' IN (SELECT 1.6), '1.55' < ALL (SELECT 1.6)",
    "SELECT NULL || NULL, 1 || NULL, +'1', +NULL, NOT 'true', 't' AND 'f', 't' OR NULL, 't' IS TRUE",
    "SELECT bool_and('t') FROM a JOIN b ON 'yes' WHERE 'on' HAVING 'y'",
    # Precedence.
    "SELECT max(~g + 1), min(s ~ 'a' || 'b'), NOT EXISTS (SELECT 1) IS NULL, 2 ^ -1 ^ 2 FROM sold",
    # A row of NULLs counts, and one that an outer join made up does not.
    "SELECT count(back.*) FROM back",
    "SELECT count(a.*), count(b.*), count(*) FROM a FULL JOIN b USING (g)",
    "SELECT a.g, count(b.*), count(c.*) FROM a LEFT JOIN b ON a.g = b.g RIGHT JOIN a AS c ON c.g = a.g + 1 GROUP BY 1",
    "SELECT count(j.*) OVER () FROM (a LEFT JOIN b USING (g)) AS j",
    # A condition belongs to the last join that lacks one.
    "SELECT a.g, b.g, c.g FROM a LEFT JOIN b JOIN a AS c ON c.g = b.g ON a.g = b.g",
    "SELECT a.g, b.g, c.g FROM a LEFT JOIN b CROSS JOIN a AS c ON a.g = b.g",
    "SELECT * FROM a NATURAL JOIN a AS c FULL JOIN b NATURAL LEFT JOIN b AS d JOIN a AS e USING (n) ON a.g = b.g",
    # Too many rows are an error only where the value is used.
    "SELECT CASE WHEN g > 9 THEN (SELECT g FROM b) END, coalesce(n, (SELECT g FROM b)) FROM a",
    "SELECT CASE WHEN g = 4 THEN (SELECT y FROM b WHERE b.g >= a.g) END FROM a",
    "SELECT max(CASE WHEN g > 9 THEN (SELECT DISTINCT g FROM back) END) FROM sold",
    # So is an error inside a subquery. In `a`, x is 0 where g is 3.
    "SELECT CASE WHEN x <> 0 THEN (SELECT max(y) / a.x FROM b) END FROM a",
    "SELECT CASE x WHEN 0 THEN -1 WHEN (SELECT 100 / a.x) THEN -2 ELSE (SELECT 60 / a.x) END AS v FROM a",
    "SELECT CASE WHEN g > 1 THEN CASE WHEN (SELECT a.x = 0) THEN 0 ELSE (SELECT 60 / a.x) END END FROM a",
    "SELECT coalesce(nullif(g = 3, false), EXISTS (SELECT 1 FROM b WHERE y / a.x = 1)) FROM a",
    "SELECT x = 0 OR 1 IN (SELECT y / a.x FROM b), x <> 0 AND 0 < ALL (SELECT y / a.x FROM b) FROM a",
    "SELECT CASE WHEN x <> 0 THEN 30 / x IN (SELECT g FROM b) END FROM a",
    "SELECT CASE WHEN g > 9 THEN (SELECT 1 / min(x) FROM a) ELSE g END AS v FROM a",
    "SELECT CASE WHEN g > 9 THEN (SELECT sum(1 / x) FROM sold) END, CASE WHEN g > 9 THEN g IN (SELECT 1 / x FROM a) END FROM a",
    "SELECT g FROM a WHERE n > 9 AND x > (SELECT sum(1 / x) FROM sold)",
    "SELECT a.g, b.g FROM b LEFT JOIN a ON CASE WHEN x <> 0 THEN (SELECT 10 / a.x) END = b.g",
    "SELECT max(CASE WHEN g > 9 THEN (SELECT sum(1 / x) FROM sold) ELSE g END) FROM back",
    "SELECT count(*) FROM back WHERE CASE WHEN g > 9 THEN g IN (SELECT 1 / x FROM a) ELSE true END",
]
ORDERED = [
    "SELECT g FROM a ORDER BY g OFFSET 1.5 LIMIT 2.5::DOUBLE PRECISION",
    "SELECT g FROM a ORDER BY g LIMIT '2'",
    "SELECT g FROM a ORDER BY g DESC",
    "SELECT -x AS x FROM a ORDER BY x + 0, g",
    "SELECT -x AS x FROM a ORDER BY x",
    "SELECT DISTINCT ON (x) x, g FROM a ORDER BY x DESC, g DESC",
    "SELECT g FROM a UNION SELECT g FROM b ORDER BY g NULLS FIRST OFFSET 1 LIMIT 3",
    "SELECT * FROM (SELECT g FROM a ORDER BY x DESC, g) AS best LIMIT 2",
    "SELECT g FROM a ORDER BY (SELECT y FROM b WHERE b.g = a.g), rank() OVER (ORDER BY g DESC) LIMIT NULL",
]
UNSUPPORTED = [
    "SELECT CASE WHEN random() > 2 THEN (SELECT 1 / a.x) END FROM a",
    "SELECT 1 FROM b LEFT JOIN a ON CASE WHEN b.g > 9 THEN (SELECT 1 / a.x) END = 1",
    "SELECT sum(x) OVER (ORDER BY g ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM a",
    "SELECT sum(x) OVER (ORDER BY g ROWS BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM a",
    "SELECT sum(x) OVER (ORDER BY g ROWS 1 + 1 PRECEDING) FROM a",
    "SELECT lag(x, n::INT) OVER (ORDER BY g) FROM a",
    "SELECT ntile(n::INT) OVER (ORDER BY g) FROM a",
    "SELECT nth_value(x, n::INT) OVER (ORDER BY g) FROM a",
    "SELECT g FROM a ORDER BY g USING >",
    "SELECT g FROM a LIMIT (SELECT 1)",
    "SELECT g FROM a ORDER BY g FETCH FIRST 1 ROW WITH TIES",
    "SELECT j.g FROM a JOIN b USING (g) AS j",
    "SELECT g FROM a GROUP BY DISTINCT g",
    "SELECT g FROM a GROUP BY GROUPING SETS (ROLLUP (g), x)",
    "SELECT g FROM a WHERE (g, n) < (1, 2)",
    "SELECT a FROM a",
    "SELECT FROM a",
    "SELECT (SELECT sum(a.x)) FROM a",
    "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x DESC) FROM a",
    "SELECT quantile FROM (SELECT percentile_disc(n / 10.0) WITHIN GROUP (ORDER BY x) AS quantile FROM a GROUP BY n) AS q",
    "SELECT rank(3) WITHIN GROUP (ORDER BY x) FROM a",
    "SELECT * FROM a LEFT JOIN b ON a.x IN (SELECT b.y + 1)",
    "SELECT * FROM (TABLE a) AS t",
    ", r AS (SELECT random() AS v) SELECT r.v = again.v FROM r, r AS again",
    "SELECT count(DISTINCT a.*) FROM a",
    "SELECT (a.*)::TEXT FROM a",
    "SELECT a.* IS NULL FROM a",
    "SELECT 1 = ANY (SELECT 1) || 'x'",
    "SELECT sum(x) OVER (ORDER BY g ROWS 1.5 PRECEDING) FROM a",
    "SELECT TIME '01:00' = INTERVAL '1 hour'",
    "SELECT TIME '01:00' IN (INTERVAL '1 hour', INTERVAL '2 hours')",
    "SELECT nullif(TIME '01:00', INTERVAL '1 hour')",
    "SELECT 99999999999999999999999999999999999999 + 1",
    "SELECT 123456789012345678901234567890123456789012 - 123456789012345678901234567890123456789011",
    "SELECT sum(x * 3000000000000000000000000000000000000) FROM sold",
    "SELECT sum(x * 3000000000000000000000000000000000000) FROM a",
]
WRONG = [
    "SELECT CASE WHEN g > 2 THEN (SELECT g FROM b) END FROM a",
    "SELECT (SELECT NULL FROM b)",
    "SELECT count(*) FROM sold WHERE g = (SELECT DISTINCT g FROM back)",
    "SELECT '1.5' UNION SELECT 1",
    "SELECT count(b.*) FROM a",
    "SELECT g FROM a, b",
    "SELECT x FROM a GROUP BY g",
    "SELECT (SELECT a.x) FROM a GROUP BY g",
    "SELECT g FROM a WHERE sum(x) > 0",
    "SELECT sum(sum(x)) FROM a",
    "SELECT DISTINCT g FROM a ORDER BY x",
    "SELECT g FROM a ORDER BY 2",
    "SELECT g FROM a JOIN b USING (x)",
    "SELECT g, x FROM a EXCEPT SELECT g FROM b",
    "SELECT (SELECT g FROM b WHERE b.n = a.n) FROM a",
    "SELECT g FROM a LIMIT -1",
]


@pytest.fixture(scope="module")
def twins(cluster, postgres):
    with postgres.connect() as connection:
        both = Twins(cluster, connection)
        for table, rows in ROWS.items():
            both.create(table, COLUMNS, rows)
        yield both


@pytest.mark.parametrize("sql", ANSWERED + ORDERED)
def test_the_answer_is_postgresqls(twins, sql):
    twins.check(WITH + sql, ordered=sql in ORDERED)


@pytest.mark.parametrize("sql", UNSUPPORTED)
def test_valid_sql_that_cannot_run_is_unsupported(twins, sql):
    twins.postgres.execute(WITH + sql)
    assert refused(twins.cluster.ask, WITH + sql).code == "unsupported"


@pytest.mark.parametrize("sql", WRONG)
def test_what_postgresql_refuses_is_bad_sql(twins, sql):
    with pytest.raises(psycopg.Error):
        twins.postgres.execute(WITH + sql)
    assert refused(twins.cluster.ask, WITH + sql).code == "bad_sql"


@pytest.mark.parametrize("sql", [
    "SELECT CASE WHEN g > 2 THEN (SELECT max(y) / a.x FROM b) END FROM a",
    "SELECT CASE WHEN g = 1 THEN (SELECT sum(1 / x) FROM sold) END FROM a",
    "SELECT g FROM a WHERE g > 9 OR g NOT IN (SELECT 1 / x FROM a)",
    "SELECT g FROM a WHERE n > 0 AND NOT EXISTS (SELECT 1 FROM a AS c WHERE 100 / c.x < a.n)",
    "SELECT max(CASE WHEN g = 1 THEN (SELECT sum(1 / x) FROM sold) END) FROM back",
    "SELECT count(*) FROM back WHERE g NOT IN (SELECT 1 / x FROM a)",
])
def test_a_row_that_gets_past_the_guard_meets_the_subquerys_own_error(twins, sql):
    with pytest.raises(psycopg.errors.DivisionByZero):
        twins.postgres.execute(WITH + sql)
    error = refused(twins.cluster.ask, WITH + sql)
    assert error.code == "bad_sql" and "by zero" in error.message


def test_subqueries_on_many_groups_are_joins_by_hashing(cluster):
    """By nested loops, each would pair 40 billion rows."""
    cluster.ask("CREATE TABLE many (k INT, v INT, z INT)")
    cluster.deliver("many", "k,v,z\n" + "".join(f"{k},{k % 10},0\n" for k in range(200_000)))
    for ending, count in [("WHERE k + 5 NOT IN (SELECT k FROM a)", 5), ("WHERE v >= ALL (SELECT v FROM a)", 20_000),
                          ("WHERE v > (SELECT avg(v) FROM a AS b WHERE b.k = a.k + 1)", 19_999),
                          (", a AS b WHERE a.v > (SELECT 8) AND a.k = b.k + 1", 20_000)]:
        assert cluster.rows(f"WITH a AS (SELECT k, sum(v) AS v FROM many GROUP BY k) SELECT count(*) FROM a {ending}") == [[count]]


def test_random_queries_agree_with_postgresql(cluster, postgres):
    total = Counter()
    for seed in range(10):
        failures, outcomes = fuzz(cluster, postgres, seed, queries=100)
        assert not failures, "\n\n".join(failures)
        total += outcomes
    assert total["rows"] > total.total() * 0.4 and total["refused by us"] < total.total() * 0.01, total
