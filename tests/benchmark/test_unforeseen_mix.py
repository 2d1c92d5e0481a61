"""`bench --mix unforeseen` asks the second mix, and its oracle agrees with the cluster on every query of it."""
import json
import subprocess


def test_every_answer_of_the_unforeseen_mix_is_checked(cluster, tmp_path):
    report = tmp_path / "report.json"
    flags = "--mix unforeseen --rows 100k --one-at-a-time 2 --append-rate 0".split()
    command = [cluster.binary, "bench", "--cluster", cluster.directory / "cluster.json", "--json", report, *flags]
    done = subprocess.run(command, capture_output=True, text=True, timeout=600)
    assert done.returncode == 0, done.stdout + done.stderr
    queries = json.loads(report.read_text())["queries"]
    assert len({query["name"] for query in queries}) == 16
    assert {query["verdict"] for query in queries} == {"right"}
