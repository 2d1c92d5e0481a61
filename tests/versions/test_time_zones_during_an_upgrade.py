"""Time zones at each stage of an upgrade from version 3, whose binary `SHARDCOUNT_VERSION_3` names."""
import json

from analyst import log_in
from cluster import Cluster, eventually, refused
from versions.upgrading import NEWEST, OLD_BINARY, needs_old_binary, upgrade

pytestmark = needs_old_binary
DAYS = "SELECT ts::TIMESTAMPTZ::DATE AS day, count(*) AS n FROM t GROUP BY 1"
LATEST = "CREATE OR REPLACE VIEW latest AS SELECT max(ts) AT TIME ZONE 'UTC' AS at FROM t"
INSERT = "INSERT INTO counts PRODUCER 'p' SEQUENCE 1 SELECT count(*) FROM counts"
# It reads the zone, and would give other rows each time.
NIGHTLY = "INSERT INTO runs PRODUCER '{}' SEQUENCE 1 SELECT now() - INTERVAL '1 day'"


def in_tokyo(cluster, sql):
    return cluster.ask_with({"sql": sql, "time_zone": "Asia/Tokyo"}, peer=0)


def test_old_peers_serve_a_local_day_and_what_they_stored_stays_in_utc(binary, tmp_path):
    local_days = [["2027-01-04", 15 * 60], ["2027-01-05", 9 * 60]]
    with Cluster(OLD_BINARY, tmp_path / "cluster") as cluster:
        for sql in "CREATE TABLE t (ts TIMESTAMP, n INT)", "CREATE LOOKUP TABLE counts (n BIGINT)", f"CREATE VIEW utc_days AS {DAYS}", LATEST:
            cluster.ask(sql)
        cluster.deliver("t", "ts\n" + "".join(f"2027-01-04 {hour:02}:{minute:02}\n" for hour in range(24) for minute in range(60)))
        inserted = cluster.ask(INSERT)["snapshot"]

        upgrade(cluster, binary, [0])
        answer = in_tokyo(cluster, f"{DAYS} ORDER BY 1")
        assert (answer["rows"], answer["stats"]["routes"]) == (local_days, ["coded"])
        assert in_tokyo(cluster, INSERT)["snapshot"] == inserted
        waiting = [f"CREATE VIEW days AS {DAYS}", "CREATE TABLE u (at TIMESTAMPTZ, n INT)", "SELECT max(ts::TIMESTAMPTZ::TEXT) FROM t"]
        assert all("needs version 4" in refused(in_tokyo, cluster, sql).message for sql in waiting)

        upgrade(cluster, binary, range(1, 14))
        for step in "activate", "finalize":
            eventually(lambda step=step: cluster.request(f"/v1/upgrade/{step}", json.dumps({"version": NEWEST})), step)
        for sql in *waiting, LATEST:
            eventually(lambda sql=sql: in_tokyo(cluster, sql), "version 4")
        assert cluster.rows("SELECT * FROM days ORDER BY 1") == local_days
        assert in_tokyo(cluster, "SELECT * FROM utc_days")["rows"] == [["2027-01-04", 24 * 60]]


def test_an_insert_that_reads_its_zone_is_stored_once_whichever_version_gets_its_retry(binary, tmp_path, monkeypatch):
    """Bug 1844. JDBC gives its zone at login, which version 3 passed over."""
    monkeypatch.setenv("PGTZ", "Asia/Tokyo")
    with Cluster(OLD_BINARY, tmp_path / "cluster") as cluster:
        def insert(producer, *peers):
            for peer in peers:
                with log_in(cluster, peer=peer) as session:
                    session.execute(NIGHTLY.format(producer))

        cluster.ask("CREATE LOOKUP TABLE runs (since TIMESTAMP)")
        upgrade(cluster, binary, [0])
        insert("old_first", 1, 0)
        insert("new_first", 0, 1)
        upgrade(cluster, binary, range(1, 14))
        for step in "activate", "finalize":
            eventually(lambda step=step: cluster.request(f"/v1/upgrade/{step}", json.dumps({"version": NEWEST})), step)
        eventually(lambda: in_tokyo(cluster, "CREATE TABLE u (at TIMESTAMPTZ, n INT)"), "version 4")
        insert("old_first", 0)
        insert("new_first", 0)
        assert cluster.rows("SELECT count(*) FROM runs") == [[2]]
