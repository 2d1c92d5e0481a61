"""What operators watch a cluster with: Prometheus and its rules, the log, and the running queries."""
import json
import re
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from cluster import PATIENCE, connect, eventually, own_address, program, refused
from test_costly_queries import ENDLESS, assert_comes_to_rest, loaded

ROOT = Path(__file__).parent.parent
RULES = (ROOT / "deploy/alerts.yml").read_text()


def token(cluster, name, role):
    return re.search(r"sc_\w+", cluster.command("token", "create", name, "--role", role))[0]


def test_prometheus_scrapes_the_cluster_and_its_alerts_fire(start_cluster, tmp_path):
    cluster, host = start_cluster(), own_address()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.reconfigure(0, listeners=[{"protocol": "syslog_tcp", "listen": f"{host}:5514", "allow": ["192.0.2.1"]}])
    cluster.deliver("t", "a,b\n1,2\n", peer=0)
    metrics = "".join(cluster.request(path, peer=0) for path in ("/metrics", "/metrics/cluster"))
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    assert set(re.findall(r"shardcount_\w+", RULES)) <= set(re.findall(r"^\w+", metrics, re.MULTILINE))

    # The shipped files, with this cluster's addresses and without the waiting.
    settings = (ROOT / "deploy/prometheus.yml").read_text().replace("30s", "1s").replace("scrape_timeout: 20s", "scrape_interval: 8s\n    scrape_timeout: 8s")
    (tmp_path / "prometheus.yml").write_text(re.sub(r"192\.0\.2\.(\d):7400", lambda peer: cluster.peers[int(peer[1]) - 1]["http"], settings))
    (tmp_path / "alerts.yml").write_text(re.sub(r" +for: .*\n", "", RULES))
    (tmp_path / "authority.pem").write_text((cluster.directory / "config/authority.pem").read_text())
    (tmp_path / "token").write_text(token(cluster, "prometheus", "read"))
    subprocess.run(["promtool", "check", "rules", "--lint-fatal", ROOT / "deploy/alerts.yml"], check=True)

    def ask(query):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{host}:9090/api/v1/query?query={query}") as reply:
                return [series["metric"] for series in json.load(reply)["data"]["result"]]
        except OSError:
            return []

    def firing():
        """Other programs may well be filling the disk."""
        return {alert["alertname"].removeprefix("Shardcount") for alert in ask("ALERTS")} - {"DiskFilling"}

    with program("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", f"--web.listen-address={host}:9090", cwd=tmp_path):
        eventually(lambda: len(ask("up==1")) == 5 and not firing(), "every target to be scraped, and no alert")
        connect(f"{host}:5514").close()
        cluster.kill(*range(8, 14))
        expected = {"StripesUnreadable", "StripesDegraded", "CatalogFragile", "CatalogShortOfQuorum", "PeersDown", "RecordsRejected"}
        eventually(lambda: firing() >= expected, "the alerts to fire")


def test_the_log_can_be_json_even_when_the_peer_cannot_run(cluster, tmp_path):
    argv, log = [*cluster.peers[13]["argv"], "--log-format", "json"], tmp_path / "log"
    second = subprocess.run(argv, capture_output=True, timeout=PATIENCE)
    assert second.returncode == 1 and "cannot listen" in json.loads(second.stderr)["error"]
    cluster.kill(13)
    with log.open("w") as file, program(*argv, stderr=file):
        eventually(lambda: cluster.ask("SELECT 1", peer=13), "the peer to answer")
    cluster.restart(13)
    [started] = [event for event in map(json.loads, log.read_text().splitlines()) if event["message"] == "started"]
    assert (started["level"], started["http"]) == ("INFO", cluster.peers[13]["http"]) and started["timestamp"]


def running(cluster, *flags):
    return json.loads(cluster.command("queries", "--json", *flags))


def test_a_query_is_listed_and_killed_from_any_peer_by_its_owner_or_an_administrator(loaded):
    ann, bob, feed = token(loaded, "ann", "read"), token(loaded, "bob", "read"), token(loaded, "feed", "append")
    assert refused(loaded.request, "/v1/queries", token=feed).code == "forbidden"
    for killer in (ann, loaded.token):
        with ThreadPoolExecutor() as pool:
            asking = pool.submit(refused, loaded.ask, ENDLESS["strings"], token=ann, peer=3)
            [query] = eventually(lambda: running(loaded, "--token", killer), "the query to be listed")
            assert (query["id"][:3], query["token"], query["sql"]) == ("p3-", "ann", ENDLESS["strings"])
            assert query["id"] in loaded.command("queries") and running(loaded, "--token", bob) == []
            loaded.command("kill", query["id"], "--token", bob, ok=False)
            loaded.command("kill", query["id"], "--token", killer, "--peer", loaded.peers[3 if killer == ann else 8]["http"])
            assert asking.result().code == "killed"
        assert running(loaded) == [] and "not running" in loaded.command("kill", query["id"], ok=False)
    assert_comes_to_rest(loaded)


def test_a_query_on_the_postgres_port_can_be_killed(loaded):
    host, port = loaded.peers[0]["postgres"].split(":")
    with psycopg.connect(host=host, port=port, user="admin", dbname="shardcount", password=loaded.token, autocommit=True) as link:
        with ThreadPoolExecutor() as pool, pytest.raises(psycopg.errors.QueryCanceled, match="killed"):
            asking = pool.submit(link.execute, ENDLESS["strings"])
            loaded.command("kill", eventually(lambda: running(loaded), "the query to be listed")[0]["id"])
            asking.result()
        assert link.execute("SELECT 1").fetchall() == [(1,)]
