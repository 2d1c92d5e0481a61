"""Times that are numbers since 1970, and keys that the sender says to ignore."""
import json

import pyarrow as pa
import pyarrow.parquet
import pytest

from cluster import CSV, NDJSON, PARQUET, refused

TIME = "2027-01-08T07:00:00.250Z"


@pytest.fixture
def table(cluster):
    name = f"t{cluster.status()['snapshot']}"
    cluster.ask(f"CREATE TABLE {name} (ts TIMESTAMP, v INT, host VARCHAR, spare INT)")
    return name


def send(cluster, table, parameters, body, content_type=NDJSON):
    return cluster.request(f"/v1/tables/{table}/rows?{parameters}", body, content_type)


def stored(cluster, table):
    return cluster.rows(f"SELECT ts, v, host, count(*) FROM {table} GROUP BY 1, 2, 3 ORDER BY 1")


def test_a_plain_unit_needs_no_parameter(cluster, table):
    numbers = ["1799391600.25", "1799391600250", "1799391600250000", "1799391600250000999", "1.79939160025e9"]
    send(cluster, table, "", "".join(f'{{"ts": {it}}}\n{{"ts": "{it}"}}\n' for it in numbers))
    send(cluster, table, "", "\n".join(["ts", *numbers]), CSV)
    assert stored(cluster, table) == [[TIME, None, None, 15]]


def test_any_other_number_needs_its_unit(cluster, table):
    for unclear in "0", "46395", "20270108", "2027010807", "20270108070000", "-1799391600":
        assert "`epoch`" in refused(send, cluster, table, "", f"ts\n{unclear}\n", CSV).error["message"]
    assert "out of range" in refused(send, cluster, table, "epoch=s", '{"ts": 1799391600250}').error["message"]
    assert "ms, us or ns" in refused(send, cluster, table, "epoch=days", '{"ts": 1}').error["message"]
    send(cluster, table, "epoch=ms&producer=p&sequence=1", '{"ts": -750}')
    assert refused(send, cluster, table, "epoch=s&producer=p&sequence=1", '{"ts": -750}').code == "stale_sequence"
    assert stored(cluster, table) == [["1969-12-31T23:59:59.250Z", None, None, 1]]


@pytest.mark.parametrize("ignore", ["*,host", "X,y,Host"])
@pytest.mark.parametrize("body", [
    json.dumps([{"x": {"deep": [1]}, "ts": TIME, "y": None, "v": 7, "host": "withheld"}]),
    f"x,ts,y,v,host\na,{TIME},,7,withheld\n",
    f"x;ts;y;v;host\na;{TIME};;7;withheld\n",
    f"ts, x, v\n{TIME}, a, 7\n",
    f"A title\nx,ts,v\na,{TIME},7\n",
], ids=["json", "csv", "semicolons", "padded", "title"])
def test_ignored_names_are_not_stored_and_the_others_are(cluster, table, tmp_path, ignore, body):
    is_json = body.startswith("[")
    assert "no such column" in refused(send, cluster, table, "", body, NDJSON if is_json else CSV).error["message"]
    send(cluster, table, f"ignore={ignore}", body, NDJSON if is_json else CSV)
    (file := tmp_path / ("rows.json" if is_json else "rows.csv")).write_text(body)
    cluster.command("load", table, file, "--ignore", ignore)
    assert stored(cluster, table) == [[TIME, 7, None, 2]]


def test_a_body_that_would_store_only_nulls_is_refused(cluster, table):
    for body, content_type in ('{"records": [{"v": 1}]}', NDJSON), ("a,b\n1,2\n", CSV):
        assert "table's columns" in refused(send, cluster, table, "ignore=*", body, content_type).error["message"]
    assert stored(cluster, table) == []


def test_parquet_takes_both(cluster, table, tmp_path):
    pyarrow.parquet.write_table(pa.table({"extra": [b"\xff"], "ts": [86_400], "v": [7]}), file := tmp_path / "rows.parquet")
    send(cluster, table, "epoch=s&ignore=extra", file.read_bytes(), PARQUET)
    cluster.command("load", table, file, "--epoch", "s", "--ignore", "extra")
    assert stored(cluster, table) == [["1970-01-02T00:00:00Z", 7, None, 2]]
