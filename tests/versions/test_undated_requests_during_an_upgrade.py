"""Requests without a date at each stage of an upgrade from version 3, whose binary `SHARDCOUNT_VERSION_3` names."""
import json
import time

from cluster import Cluster, eventually, refused
from trash.trash_helpers import count, create, in_trash
from versions.upgrading import OLD_BINARY, needs_old_binary, upgrade

pytestmark = needs_old_binary
PERIOD = 2


def send(cluster, sql):
    return cluster.request("/v1/sql", json.dumps({"sql": sql}), peer=0)


def keep(table, days):
    return f"ALTER TABLE {table} SET (retention = '{days} days')"


def remake(cluster, table):
    create(cluster, table)
    cluster.append(table, "v\n1\n", producer="p", sequence=3)
    cluster.ask(f"DROP TABLE {table} PURGE")
    create(cluster, table, 9)


def test_no_stage_is_less_safe_than_version_3_and_the_last_old_binary_ends_its_dangers(binary, tmp_path):
    with Cluster(OLD_BINARY, tmp_path / "cluster", flags=["--trash-seconds", PERIOD, "--expiry-seconds", 1]) as cluster:
        upgrade(cluster, binary, range(7))
        remake(cluster, "mixed")
        assert [refused(send, cluster, sql).code for sql in ("DROP TABLE mixed", keep("mixed", 20))] == ["overloaded"] * 2
        assert refused(cluster.append, "mixed", "v\n1\n", producer="p", sequence=3, peer=0).code == "overloaded"
        send(cluster, keep("mixed", 20))
        assert refused(send, cluster, keep("mixed", 1)).code == "bad_request"
        assert count(cluster, "mixed", peer=13) == 1
        assert cluster.request("/v1/tables/mixed", peer=13)["retention_seconds"] == 20 * 86400

        upgrade(cluster, binary, range(7, 14))
        for table in "dropped", "hidden", "reset":
            remake(cluster, table)
        for sql in "DROP TABLE dropped", keep("hidden", 1), "ALTER TABLE reset RESET (retention)":
            send(cluster, sql)
        assert refused(send, cluster, keep("reset", 1)).code == "overloaded"
        eventually(lambda: count(cluster, "hidden") == 0, "the row to expire")
        time.sleep(3 * PERIOD)
        for step in "activate", "finalize":
            cluster.command("upgrade", step)
        time.sleep(3 * PERIOD)

        assert [entry["awaits_purge"] for table in ("dropped", "hidden") for entry in in_trash(cluster, table)] == [True, True]
        for sql in "UNDROP TABLE dropped", keep("hidden", 20):
            send(cluster, sql)
        for table in ("mixed", "dropped", "hidden") * 2:
            assert refused(cluster.append, table, "v\n1\n", producer="p", sequence=3).code == "stale_sequence"
            assert count(cluster, table) == 1
