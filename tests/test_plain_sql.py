"""Everyday statements that were misread."""
import pytest

from cluster import refused


@pytest.fixture(scope="module")
def calls(cluster):
    cluster.ask("CREATE TABLE calls (ts TIMESTAMP, operator VARCHAR, version INT, dbm INT, interval INT)")
    cluster.deliver("calls", "operator,version,dbm,interval\nx,4,-90,5\n,5,-60,7\n")
    return cluster


@pytest.mark.parametrize("sql, value", [
    ("SELECT pg_size_pretty(sum(version)) FROM calls", "9 bytes"),
    ("SELECT count(DISTINCT pg_size_pretty(version)) FROM calls", 2),
    ("SELECT pg_catalog.pg_size_pretty(20000000::BIGINT)", "19 MB"),
])
def test_a_size_is_not_printed_as_null(calls, sql, value):
    assert calls.rows(sql) == [[value]]


@pytest.mark.parametrize("sql, value", [("SELECT count(DISTINCT ('1000000000000000000' || version)::NUMERIC) FROM calls", 2),
                                        ("SELECT sum((version || '.10000000000000000001')::DECIMAL) FROM calls", "9.20000000000000000002")])
def test_text_does_not_become_a_numeric_by_way_of_a_double(calls, sql, value):
    assert calls.rows(sql) == [[value]]


@pytest.mark.parametrize("text", ["('12345678901234567891')", "'12345678901234567891'::TEXT", "('1234567890' || '1234567891')"])
def test_constant_text_keeps_its_digits_as_a_numeric(calls, text):
    assert calls.rows(f"SELECT {text}::NUMERIC::TEXT") == [["12345678901234567891"]]


def test_constant_text_may_have_an_exponent_if_no_digit_is_lost(calls):
    assert calls.rows("SELECT '1e3'::TEXT::NUMERIC::TEXT, ('-1.25E-3')::NUMERIC::TEXT") == [["1000", "-0.00125"]]
    for text, digits in (("1e-50", "0." + "0" * 49 + "1"), ("1e200", "1" + "0" * 200), ("1e40", "1" + "0" * 40)):
        assert calls.rows(f"SELECT '{text}'::TEXT::NUMERIC") == [[digits]]


def test_the_size_of_a_table_is_unknown(calls):
    assert calls.rows("SELECT pg_catalog.pg_size_pretty(pg_catalog.pg_table_size(oid)) FROM pg_class WHERE relname = 'calls'") == [[None]]


@pytest.mark.parametrize("sql, expected", [
    ("SELECT pg_get_userbyid(10), pg_get_userbyid(11), pg_get_userbyid(NULL)", ["admin", "unknown (OID=11)", None]),
    ("SELECT pg_table_is_visible('calls'::regclass), pg_table_is_visible(999999), pg_table_is_visible(NULL)", [True, None, None]),
    ("SELECT pg_type_is_visible('int4'::regtype), pg_type_is_visible(999999)", [True, None]),
    ("SELECT pg_encoding_to_char(6), pg_encoding_to_char(NULL)", ["UTF8", None]),
    ("SELECT pg_get_userbyid(max(oid) - 12990) FROM pg_namespace", ["admin"]),
    ("SELECT count(DISTINCT pg_get_userbyid(version)) FROM calls", [2]),
])
def test_a_function_of_the_catalog_heeds_its_argument(calls, sql, expected):
    assert calls.rows(sql) == [expected]


@pytest.mark.parametrize("call", ["obj_description(max(oid))", "pg_size_pretty(pg_table_size(max(oid)))", "version(count(*))"])
def test_a_function_of_the_catalog_drops_no_aggregate(calls, call):
    assert refused(calls.ask, f"SELECT {call} FROM pg_namespace").code == "unsupported"


@pytest.mark.parametrize("name", [
    "quote_ident(tablename)::regclass", "(schemaname || '.' || tablename)::regclass", "to_regclass(tablename)",
    "upper(tablename)::regclass::oid", "to_regclass('pg_type')", "1259",
])
def test_a_table_is_visible_however_it_is_named(calls, name):
    assert calls.rows(f"SELECT pg_table_is_visible({name}) FROM pg_tables WHERE tablename = 'calls'") == [[True]]


@pytest.mark.parametrize("sql, expected", [
    ("SELECT pg_table_is_visible(oid::regclass) FROM pg_class WHERE relname = 'calls'", [True]),
    ("SELECT pg_table_is_visible(r) FROM (SELECT oid::regclass AS r FROM pg_class WHERE relname = 'calls') c", [True]),
    ("SELECT pg_table_is_visible(to_regclass(relname || '_gone')), pg_table_is_visible(to_regclass('gone')) FROM pg_class WHERE relname = 'calls'", [None, None]),
    ("SELECT DISTINCT pg_type_is_visible(atttypid::regtype) FROM pg_attribute", [True]),
    ("SELECT pg_type_is_visible('int'::regtype), pg_type_is_visible(to_regtype('inet')), pg_type_is_visible(1184)", [True] * 3),
    ("SELECT DISTINCT pg_get_userbyid(t.spcowner) FROM pg_class c LEFT JOIN pg_tablespace t ON t.oid = c.reltablespace", [None]),
    ("SELECT relname, obj_description(max(oid)) FROM pg_class WHERE relname = 'calls' GROUP BY relname", ["calls", None]),
    ("SELECT obj_description(max(oid) OVER ()) FROM pg_class WHERE relname = 'calls'", [None]),
    ("SELECT count(*), obj_description(max(oid)) FROM pg_namespace", [3, None]),
])
def test_a_function_of_the_catalog_takes_what_it_can_answer(calls, sql, expected):
    assert calls.rows(sql) == [expected]


@pytest.mark.parametrize("sql", [
    "SELECT max(oid) = ANY(NULL) FROM pg_namespace",
    "SELECT count(*) OVER (), obj_description(max(oid)) FROM pg_namespace",
    "SELECT 1 FROM pg_namespace ORDER BY obj_description(max(oid))",
    "SELECT obj_description(max(oid)) FROM pg_namespace UNION ALL SELECT 'a'",
])
def test_no_query_of_the_catalog_loses_its_last_aggregate(calls, sql):
    assert refused(calls.ask, sql).code == "unsupported"


@pytest.mark.parametrize("no", ["'false'", "(false)", "'f'::bool"])
def test_a_missing_setting_is_refused_however_false_is_written(calls, no):
    assert refused(calls.ask, f"SELECT current_setting('missing', {no})").code == "bad_sql"


def test_a_missing_setting_is_null_only_if_that_is_asked_for(calls):
    assert calls.rows("SELECT current_setting('missing', true)") == [[None]]
    assert refused(calls.ask, "SELECT current_setting('missing', false)").code == "bad_sql"


@pytest.mark.parametrize("condition", [
    "dbm>-70", "dbm>=-70", "dbm<>-90", "version>+4", "dbm-+10=-70", "dbm>/* it's weak */-70", "dbm>-- it's weak\n-70",
])
def test_a_sign_or_a_comment_ends_an_operator(calls, condition):
    assert calls.rows(f"SELECT sum(dbm) FROM calls WHERE {condition}") == [[-60]]


@pytest.mark.parametrize("sql, expected", [
    ("SELECT coalesce(operator, '?'), max(version) FROM calls GROUP BY 1 ORDER BY 1", [["?", 5], ["x", 4]]),
    ("SELECT count(DISTINCT (operator, version)) FROM calls", [[2]]),
    ("SELECT DISTINCT interval FROM calls ORDER BY interval DESC", [[7], [5]]),
    ("SELECT sum(interval - 1) FROM calls WHERE interval IN (5, 6) AND INTERVAL '1 day' > INTERVAL '2' HOUR", [[4]]),
])
def test_a_column_may_be_named_by_a_keyword(calls, sql, expected):
    assert calls.rows(sql) == expected


@pytest.mark.parametrize("call", [
    "percentile_disc(1::{}) WITHIN GROUP (ORDER BY dbm)", "quantile_disc(dbm, 0::{})", "approx_top_k(dbm, 2::{})",
])
@pytest.mark.parametrize("kind", ["SMALLINT", "INT"])
def test_an_aggregate_takes_a_constant_of_any_width(calls, call, kind):
    """Drivers send a small number as a small type."""
    assert calls.rows(f"SELECT {call.format(kind)} FROM calls") == calls.rows(f"SELECT {call.format('BIGINT')} FROM calls")


@pytest.fixture(scope="module")
def spans(cluster):
    """Each lasts n milliseconds."""
    cluster.ask("CREATE TABLE spans (began TIMESTAMP, ended TIMESTAMP, n INT, other INT)")
    cluster.deliver("spans", "n,began,ended\n" + "".join(f"{n},2027-01-04 09:00:00,2027-01-04 09:00:{n // 1000:02}.{n % 1000:03}\n" for n in range(3000)))
    return cluster


SECONDS = "(extract(epoch FROM ended) - extract(epoch FROM began))"


@pytest.mark.parametrize("other", ["e - s", "coalesce(extract(epoch FROM ended), 0) - extract(epoch FROM began)"])
def test_a_duration_equals_itself_however_it_is_written(spans, other):
    rows = "SELECT began, ended, max(extract(epoch FROM ended)) AS e, max(extract(epoch FROM began)) AS s FROM spans GROUP BY 1, 2"
    assert spans.rows(f"SELECT count(*) FROM ({rows}) AS each WHERE {SECONDS} = {other}") == [[3000]]


@pytest.mark.parametrize("truth", [
    f"{SECONDS} >= n * 0.001",
    f"round({SECONDS}, 2) = round(n * 0.001, 2)",
    f"floor({SECONDS} * 1000) = n",
    "floor(extract(second FROM ended) * 1000) = n",
    "(extract(epoch FROM ended) * 1e9)::BIGINT % 60000000000 = n * 1000000::BIGINT",
])
def test_arithmetic_on_seconds_is_exact(spans, truth):
    assert spans.rows(f"SELECT count(*) FROM (SELECT n, began, ended FROM spans GROUP BY 1, 2, 3) AS each WHERE {truth}") == [[3000]]
    assert spans.rows(f"SELECT count(*) FROM spans WHERE {truth}") == [[3000]]


def test_a_difference_of_aggregated_epochs_is_exact(spans):
    assert spans.rows("SELECT max(extract(epoch FROM ended)) - min(extract(epoch FROM began)) FROM spans") == [["2.999000"]]


def test_nullif_of_networks_is_an_address(calls):
    assert calls.rows("SELECT nullif(cidr '10.1.2.3', NULL::CIDR), nullif(cidr '10/8', cidr '10/8'), nullif(cidr '10/8', '11.0.0.0/8')") == [["10.1.2.3", None, "10.0.0.0/8"]]
