"""Means and quotients of decimals are doubles in an answer, but arithmetic on them gives what PostgreSQL's `numeric` does."""
import pytest

from cluster import Refused
from postgres_oracle import postgres  # noqa: F401
from relational.tables import Twins

RATIO = "sum(now)::NUMERIC / sum(was)"


@pytest.fixture(scope="module")
def twins(cluster, postgres):
    columns = {"k": "INT", "was": "INT", "now": "INT", "price": "DECIMAL(8, 2)"}
    with postgres.connect() as oracle:
        both = Twins(cluster, oracle)
        both.create("growth", columns, [[k, 1000, 1000 + k, k / 100] for k in range(1, 1001)])
        both.create("instants", {"k": "INT", "ts": "TIMESTAMP"}, [[k, f"1970-01-01 00:00:{k // 100:02}.{k % 100:02}"] for k in range(1000)])
        yield both


@pytest.mark.parametrize("value", [
    f"round(({RATIO} - 1) * 100)", f"round({RATIO} - 1, 2)", f"((1 - {RATIO}) * 100)::INT",
    "floor(sum(k)::NUMERIC / 100 * 100)", "ceil(sum(k) / 100.0 * 100)", "trunc(avg(-price) * 100)",
    f"{RATIO} - 1 >= sum(k) * 0.001", f"{RATIO} + 0.1 = (sum(now) + 100) * 0.001", "floor(avg(price) / 0.01)", "avg(price) % 0.1 = 0",
    "max(floor(k / 100.0 * 100))", "count(*) FILTER (WHERE now::NUMERIC / was - 1 = k * 0.001)",
])
def test_arithmetic_on_a_quotient_that_ends_is_exact(twins, value):
    twins.check(f"SELECT k, {value} AS value FROM growth GROUP BY k")


@pytest.mark.parametrize("divisor", ["1000", "7", "4096", "k"])
@pytest.mark.parametrize("others", [
    "SELECT k, q FROM ratios",
    "SELECT k, max(q) FROM ratios GROUP BY k",
    "SELECT k, avg(q) FROM ratios GROUP BY k",
    "SELECT k, coalesce(nullif(abs(q), 0), 0) FROM ratios",
    "SELECT k, CASE WHEN k > 0 THEN q ELSE 0 END FROM ratios",
    "SELECT k, first_value(q) OVER (PARTITION BY k) FROM ratios",
    "SELECT k, q FROM ratios UNION SELECT k, q FROM ratios",
    "SELECT k, q FROM ratios FULL JOIN ratios AS again USING (k, q)",
    "SELECT k, (SELECT max(q) FROM ratios AS again WHERE again.k = ratios.k) FROM ratios",
    "SELECT k, now::NUMERIC / {} FROM growth GROUP BY 1, 2",
])
def test_a_result_is_the_same_wherever_the_quotient_has_been(twins, divisor, others):
    assert twins.cluster.rows(f"""
        WITH ratios AS (SELECT k, sum(now)::NUMERIC / {divisor} AS q FROM growth GROUP BY k)
        SELECT count(*) FROM (SELECT k, max((now::NUMERIC / {divisor} - 1) * 100) FROM growth GROUP BY k
                              UNION SELECT k, (q - 1) * 100 FROM ({others.format(divisor)}) AS others (k, q)) AS both_ways""") == [[1000]]


@pytest.mark.parametrize("value", ["floor((1 - {} / 1048576.0) * 1048576)", "floor({} / 1048576.0 % 0.25 * 1048576)"])
def test_arithmetic_on_mebibytes_is_exact(twins, value):
    twins.check(f"SELECT k, {value.format('(k * 997)')} AS value FROM growth GROUP BY k")


@pytest.mark.parametrize("bucket", [
    "max(width_bucket(k / 1000.0, 0, 1, 100))", "width_bucket(avg(price), '0.1', 1.1, 10)",
    f"width_bucket({RATIO}, 2, 1, 100)", "width_bucket(k, 0, 10000 / 10.0, 100)", "width_bucket(max(k * 1048576 / 1048576.0), 0, 1000, 100) + 1",
])
def test_a_quotient_on_the_edge_of_a_bucket_is_in_it(twins, bucket):
    twins.check(f"SELECT k, {bucket} AS bucket FROM growth GROUP BY k")


def test_a_double_is_still_put_into_a_bucket_as_one(twins):
    assert twins.cluster.rows("SELECT width_bucket(29 / 100.0, 0, 1, 100), width_bucket(29 / 100.0, 0, 1::FLOAT8, 100)") == [[30, 29]]


@pytest.mark.parametrize("value", [
    "date_part('second', ts)", "date_part('epoch', ts)", "extract(second FROM ts)", "coalesce(abs(-date_part('second', ts)), 0)",
    "CASE WHEN k < 0 THEN 0 ELSE date_part('second', ts) END", "round(date_part('millisecond', ts)) / 1000",
])
def test_and_so_are_the_seconds_of_date_part(twins, value):
    twins.check(f"SELECT k, width_bucket({value}, 0, 10, 100) AS bucket FROM instants GROUP BY 1, 2")


@pytest.mark.parametrize("value", [
    "date_part('second', ts)::NUMERIC", "date_part('epoch', ts - TIMESTAMP '1970-01-01')::NUMERIC",
    "date_part('millisecond', ts)::INT / 1000.0", "CASE WHEN date_part('epoch', ts) >= 0 THEN k / 100.0 END",
])
def test_but_not_a_numeric_that_is_made_from_them(twins, value):
    twins.check(f"SELECT k, width_bucket({value}, 0, 10, 100) AS bucket FROM instants GROUP BY 1, 2")


def test_a_double_is_still_computed_as_one(twins):
    assert twins.cluster.rows("SELECT 1005 / 1000.0 - 1, (1005 / 1000.0)::FLOAT8 - 1, 1005 / 1000.0 - 1::FLOAT8") == [[0.005, 1.005 - 1, 1.005 - 1]]


def test_a_quotient_that_does_not_end_keeps_its_digits(twins):
    assert twins.cluster.rows("SELECT 4 / 3.0 - 1, floor(1799999999.999999 / 60 * 1)") == [[0.3333333333333333, 29_999_999]]


@pytest.mark.parametrize("value, error", [("q / 0", "zero"), ("q % (q - q)", "zero"), ("power(q, 900) * power(q, 900)", "overflow|range")])
def test_what_has_no_value_is_refused(twins, value, error):
    with pytest.raises(Refused, match=error):
        twins.cluster.ask(f"SELECT {value} FROM (SELECT {RATIO} AS q FROM growth) AS whole")


def test_scaling_a_quotient_keeps_its_bound(twins):
    columns = twins.cluster.ask("SELECT n, 8 * (n / 1000.0) / 2, n / 1000.0 - 1, 1 / (n / 1000.0) FROM (SELECT approx_count_distinct(k) AS n FROM growth) AS whole")["columns"]
    assert [column["bound"]["confidence"] for column in columns] == [0.999, 0.999, 0, 0]


@pytest.mark.parametrize("sql", [
    "SELECT k, floor((k + 300) / 3.0 - (k + 297) / 3.0) AS value FROM growth WHERE k < 900 GROUP BY k",
    "SELECT k, sum(k / 10.0) OVER (ORDER BY k ROWS 1 PRECEDING) = (2 * k - 1) * 0.1 AS value FROM growth GROUP BY k",
    "SELECT k, power(k / 10.0, 2) = k / 10.0 * (k / 10.0) AS value FROM growth GROUP BY k",
    f"SELECT k, round(100 * {RATIO}, 2) || '%' AS value FROM growth GROUP BY k",
    "SELECT k, count(*) OVER (ORDER BY k / 1000.0 RANGE BETWEEN 0.01 PRECEDING AND 0.01 FOLLOWING) AS value FROM growth GROUP BY k",
    "SELECT k, floor((412345678901234 + 7919 * k) / 1000.0 / 1000.0 / 1000.0 * 1000000000)::BIGINT AS value FROM growth GROUP BY k",
])
def test_so_is_all_else_that_is_made_of_quotients(twins, sql):
    twins.check(sql)
