"""The client commands, each against real peers: sql, load, bench and demo."""
import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet
import pytest

from cluster import eventually

ROWS = pa.table({"k": ['a,"b"\nc', "é", None, "plain"] * 250, "n": range(1000), "m": [1, None] * 500})
SUMMARY = [[1000, 750, 499500, 500]]
WRITERS = {
    "csv": pyarrow.csv.write_csv,
    "ndjson": lambda rows, path: path.write_text("".join(json.dumps(row) + "\n" for row in rows.to_pylist())),
    "arrow": lambda rows, path: pyarrow.feather.write_feather(rows, path, compression="uncompressed"),
    "parquet": pyarrow.parquet.write_table,
}
SMALL_RUN = ["--peers", 16, "--rows", "100k", "--rate", 50_000, "--append-rate", 100]


def run(binary, *arguments, ok=True, **options):
    done = subprocess.run([binary, *map(str, arguments)], capture_output=True, text=True, timeout=600, **options)
    assert (done.returncode == 0) == ok, done.stdout + done.stderr
    return done


@pytest.fixture
def client(cluster):
    """Runs a command against the module's cluster."""
    return lambda *arguments, **options: run(cluster.binary, *arguments, "--cluster", cluster.directory, **options)


def create(cluster, table):
    cluster.ask(f"CREATE TABLE {table} (k VARCHAR, n BIGINT, m INT)")


def summary(cluster, table):
    return cluster.rows(f"SELECT count(*), count(k), sum(n), sum(m) FROM {table}")


def test_sql_runs_a_script_and_prints_each_format(cluster, client):
    client("sql", input="CREATE TABLE shell (k VARCHAR, n BIGINT, m INT); -- and no more; really\n")
    snapshot = cluster.append("shell", f"k,n,m\nx,{2**63 - 1},1\nx,{2**63 - 1},2\nx,{2**63 - 1},3\n", "text/csv")["snapshot"]
    query, total = "SELECT k, sum(n) AS total FROM shell GROUP BY k", 3 * (2**63 - 1)
    assert client("sql", query, "--format", "csv").stdout == f"k,total\nx,{total}\n"
    assert json.loads(client("sql", query, "--format", "json").stdout)["rows"] == [["x", total]]
    table = client("sql", query, "--snapshot", snapshot)
    assert f" x │ {total}" in table.stdout and f"1 row at snapshot {snapshot}" in table.stderr
    assert "raw_rows" in client("sql", "SELECT * FROM shell", ok=False).stderr


def test_sql_names_the_unreadable_range_whichever_peers_it_tries(start_cluster):
    cluster = start_cluster(peers=18)
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, n BIGINT)")
    cluster.deliver("t", "ts,n\n2027-01-04 09:15:00,1\n")
    cluster.await_whole()
    cluster.kill(*cluster.most_dispensable(9))
    eventually(lambda: cluster.status()["peers"]["up"] == 9, "the deaths to show")
    ask = lambda _: run(cluster.binary, "sql", "SELECT sum(n) FROM t", "--cluster", cluster.directory, ok=False).stderr
    with ThreadPoolExecutor(8) as pool:
        for complaint in pool.map(ask, range(8)):
            assert "range_unavailable" in complaint and "t, from 2027-01-04T09:" in complaint


@pytest.mark.parametrize("extension", WRITERS)
def test_load_cuts_a_file_into_appends(cluster, client, tmp_path, extension):
    table, path = f"from_{extension}", tmp_path / f"rows.{extension}"
    create(cluster, table)
    WRITERS[extension](ROWS, path)
    client("load", table, path, "--batch-rows", 70)
    assert summary(cluster, table) == SUMMARY


def test_a_resumed_load_adds_no_row_twice(cluster, client, tmp_path):
    create(cluster, "resumed")
    path = tmp_path / "rows.csv"
    WRITERS["csv"](ROWS, path)
    sound = path.read_text()
    path.write_text(sound.replace(",901,", ",oops,"))
    complaint = client("load", "resumed", path, "--batch-rows", 20, ok=False).stderr
    assert "bad_rows" in complaint and 0 < summary(cluster, "resumed")[0][0] < 1000
    path.write_text(sound)
    client("load", "resumed", path, "--batch-rows", 20, "--resume", complaint.split("--resume ")[1].split("`")[0])
    assert summary(cluster, "resumed") == SUMMARY


@pytest.mark.own_cores(4)
def test_bench_checks_every_answer_calm_and_then_rough(binary, tmp_path):
    frozen, dragged = ["--slow", "frozen", "--outage", 3], ["--slow", "disk,link", "--slow-percent", 10, "--outage", 0]
    for flags in ([], ["--rough", *frozen], ["--rough", *dragged]):
        report = tmp_path / "report.json"
        done = run(binary, "bench", *SMALL_RUN, "--queries", 100, "--dir", tmp_path, "--json", report, *flags)
        assert done.stdout.splitlines()[-1].startswith("p99 ")
        report = json.loads(report.read_text())
        assert len(report["by_query"]) == 19 and report["appends"]["rows"] > 0
        assert "queries: 100 answered" in done.stdout and report["throughput"]["attempts"] >= 100
        assert {query["verdict"] for query in report["queries"]} <= {"right", "unlucky"}
        assert (bool(report["faults"]), bool(report["loading"])) == (bool(flags), not flags)
    assert {fault["kind"] for fault in report["faults"]} == {"slow_disk", "slow_link"}


def test_bench_fails_on_a_row_that_it_did_not_append(cluster, client):
    client("bench", "--rows", "20k", "--queries", 0)
    header = "ts,switch_id,region,port,severity,code,occurrences,firmware,message,subscriber_id,rx_power_dbm"
    cluster.append("errors", f"{header}\n2027-01-02 00:00:00,1,north,1,info,STRAY,1,1.0,stray,,\n", "text/csv")
    assert "WRONG" in client("bench", "--queries", 0, ok=False).stdout


def test_the_demo_gets_the_same_answers_and_leaves_nothing(binary, tmp_path):
    shown = run(binary, "demo", "--rows", 50_000, "--scratch", tmp_path).stdout
    assert shown.count("same answer") == 4 and "another record's" in shown and "parity:" in shown
    assert not list(tmp_path.iterdir())


def test_an_interrupted_demo_leaves_nothing(binary, tmp_path):
    argv = [binary, "demo", "--rows", "50000000", "--scratch", tmp_path]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as demo:
        next(line for line in demo.stdout if line.startswith("2."))
        peers = json.loads(next(tmp_path.glob("*/cluster/cluster.json")).read_text())["peers"]
        demo.send_signal(signal.SIGINT)
        demo.communicate()
    assert demo.returncode != 0 and not list(tmp_path.iterdir())
    for peer in peers:
        with pytest.raises(ProcessLookupError):
            os.kill(peer["pid"], 0)
