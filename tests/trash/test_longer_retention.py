"""Rows that have expired come back under a longer retention, as far as they have not been purged."""
import json
import time
from pathlib import Path

from trash_helpers import aged, count, create, in_trash, keep

from cluster import eventually, refused


def test_a_slip_in_a_retention_can_be_taken_back(start_cluster):
    """The peers' files are as f03f0682 wrote them. That version deleted the rows after 30 seconds."""
    cluster = start_cluster()
    cluster.kill(*range(14))
    for peer in cluster.peers:
        file = Path(peer["argv"][peer["argv"].index("--config") + 1])
        content = json.loads(file.read_text())
        del content["peer"]["settings"]["trash_ms"]
        assert content["peer"]["settings"]["expiry_delay_ms"] == 30_000
        file.write_text(json.dumps(content))
    cluster.restart(*range(14))
    for table in ("soon", "late"):
        create(cluster, table, 30, 7, 1)
        assert "minutes or months" in refused(keep, cluster, table, "3 m").message
        keep(cluster, table, "3 min")
    eventually(lambda: count(cluster, "soon") + count(cluster, "late") == 0, "the rows to expire")
    assert [(entry["cause"], entry["rows"]) for entry in in_trash(cluster, "late")] == [("expired", 3)]
    keep(cluster, "soon", "3 months")
    time.sleep(35)
    keep(cluster, "late", "3 months")
    assert [cluster.rows(f"SELECT sum(v) FROM {table}") for table in ("soon", "late")] == [[[3]], [[3]]]
    assert cluster.status()["trash"] == []


def test_no_earlier_answer_changes_and_nothing_comes_back_from_a_time_that_is_partly_purged(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 2000])
    create(cluster, "t")
    cluster.ask("CREATE ROLLUP daily AS SELECT date_trunc('day', ts), count(*), sum(v) FROM t GROUP BY 1")
    for days in ([80, 70], [60, 40], [20, 5]):  # The purge takes the first stripe, and cuts through the second.
        cluster.deliver("t", aged(*days * 1000))
    eventually(lambda: not cluster.status()["rollups"]["pending"], "the rollup")
    answers = {}

    def expect(rows):
        eventually(lambda: count(cluster, "t") == rows, f"{rows} rows")
        answers[cluster.ask("SELECT 1")["snapshot"]] = rows
        for snapshot, wanted in answers.items():
            for options in ({}, {"rollups": False}, {"route": "rebuilt"}):
                question = {"sql": "SELECT count(*), sum(v) FROM t", "snapshot": snapshot} | options
                assert cluster.request("/v1/sql", json.dumps(question))["rows"] == [[wanted, wanted]]

    expect(6000)
    for period, rows in [("10 days", 1000), ("30 days", 2000), ("75 days", 5000), ("50 days", 3000)]:
        keep(cluster, "t", period)
        expect(rows)
    cluster.ask("PURGE EXPIRED FROM t")
    eventually(lambda: cluster.status()["stripes"]["total"] == 2, "the oldest stripe to go")
    for snapshot in [snapshot for snapshot, rows in answers.items() if rows > 3000]:
        assert refused(cluster.ask, "SELECT count(*) FROM t", snapshot=snapshot).error["ranges"][0]["expired"]
        del answers[snapshot]
    keep(cluster, "t", "10 days")
    expect(1000)
    cluster.ask("ALTER TABLE t RESET (retention)")
    assert count(cluster, "t") == 3000
    assert refused(cluster.deliver, "t", aged(60)).code == "bad_rows"
    cluster.deliver("t", aged(45))
    expect(3001)
