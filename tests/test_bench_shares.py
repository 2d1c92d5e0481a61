"""A bench of several processes, each of which knows only some of the peers, as on several machines."""
import json
import socket
import subprocess

MACHINES = 4
LIMIT = 600


def free_port():
    """Below the ports that connections and dev clusters take."""
    for port in range(7000, 8000, 20):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)):
                return port
    raise AssertionError("no port is free")


def test_shares_load_and_check_together_and_catch_a_stray_row(cluster, tmp_path):
    whole = json.loads((cluster.directory / "cluster.json").read_text())
    for machine in range(MACHINES):
        (tmp_path / f"{machine}.json").write_text(json.dumps({**whole, "peers": whole["peers"][machine::MACHINES]}))

    def bench(*flags, lose_bystander=False):
        report, meet = tmp_path / "report.json", f"127.0.0.1:{free_port()}"
        report.unlink(missing_ok=True)
        common = [cluster.binary, "bench", "--machines", MACHINES, "--bystanders", 1, "--meet", meet, "--json", report,
                  "--meet-limit", LIMIT, "--rate", 50_000, "--append-rate", 100, *flags]
        crew = [subprocess.Popen(list(map(str, [*common, "--machine", machine, "--cluster", tmp_path / f"{machine}.json"])),
                                 stderr=None if machine else subprocess.PIPE, text=True) for machine in range(MACHINES)]
        try:
            if lose_bystander:
                assert any("Loading" in line for line in crew[0].stderr)
                crew[-1].kill()
            print(crew[0].communicate(timeout=LIMIT)[1])
            assert [worker.wait(LIMIT) for worker in crew[1:-1]] == [0] * (MACHINES - 2)
        finally:
            for process in crew:
                process.kill()
                process.wait()
        return crew[0].returncode, json.loads(report.read_text())

    status, first = bench("--rows", "100k", "--queries", 100, lose_bystander=True)
    assert (status, first["machines"], first["peers"], len(first["by_query"])) == (0, MACHINES, 14, 19)
    assert abs(first["loaded_rows"] - 100_000) < 300 and first["appends"]["rows"] > 0
    assert {query["verdict"] for query in first["queries"]} <= {"right", "unlucky"}

    status, second = bench("--more-rows", "50k", "--queries", 20, "--rough", "--slow-percent", 10, "--outage", 0)
    assert status == 0 and len({fault["peer"] for fault in second["faults"]}) >= 2
    assert abs(second["loaded_rows"] - first["loaded_rows"] - first["appends"]["rows"] - 50_000) < 100

    header = "ts,switch_id,region,port,severity,code,occurrences,firmware,message,subscriber_id,rx_power_dbm"
    cluster.append("errors", f"{header}\n2027-01-02 00:00:00,1,north,1,info,STRAY,1,1.0,stray,,\n", "text/csv")
    status, third = bench("--queries", 0)
    traffic, errors = (count["verdict"] for count in third["closing_counts"])
    assert (status, traffic, list(errors)) == (1, "right", ["wrong"])
