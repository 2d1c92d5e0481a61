"""Bug 1843. Any text that becomes a timestamp loses its digits below the microsecond, so equal texts are equal times."""
import pytest

FINE = "2027-01-04 23:59:59.9999999"
TESTS = ["s::TIMESTAMP = '{}'", "s::TIMESTAMP = ts", "s = ts", "TRY_CAST(s AS TIMESTAMP) = ts", "s::TIMESTAMPTZ = '{}'", "TRY_CAST(s AS TIMESTAMPTZ) = '{}'",
         "ts = ('{}' || '')::TIMESTAMP", "ts = (SELECT '{}')::TIMESTAMP", "ts = ANY('{{\"{}\"}}')", "ts IN (SELECT s::TIMESTAMP FROM few)",
         "s::TIMESTAMP::DATE = '2027-01-04'", "date_trunc('day', '{}')::DATE = '2027-01-04'", "coalesce(s, ts) = ts"]


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    for table in "TABLE many", "LOOKUP TABLE few":
        cluster.ask(f"CREATE {table} (ts TIMESTAMP, s VARCHAR, n INT, spare INT)")
        cluster.deliver(table.split()[-1], f"ts,s\n{FINE},{FINE}\n")


@pytest.mark.parametrize("zone", ["UTC", "Asia/Tokyo"])
@pytest.mark.parametrize("table", ["many", "few"])
def test_one_text_is_one_time(cluster, table, zone):
    def count(test):
        return cluster.ask_with({"sql": f"SELECT count(*) FROM {table} WHERE {test.format(FINE)}", "time_zone": zone})["rows"]

    assert [test for test in TESTS if count(test) != [[1]]] == []


def test_a_rollup_of_such_a_cast_is_written_back_as_it_was(cluster):
    cluster.ask("CREATE ROLLUP days AS SELECT s::TIMESTAMP::DATE, count(*) FROM many GROUP BY 1")
    (written,) = [statement for statement, in cluster.rows("SHOW CREATE TABLE many") if "ROLLUP days" in statement]
    assert written.startswith("CREATE ROLLUP")
    assert cluster.rows("SELECT s::TIMESTAMP::DATE, count(*) FROM many GROUP BY 1") == [["2027-01-04", 1]]
