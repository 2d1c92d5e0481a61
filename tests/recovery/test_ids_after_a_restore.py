"""After a restore from backups, an earlier snapshot or table's id does not name other rows (promises 18 and 115)."""
import json
import shutil

import pytest

from clients_tools import connect
from cluster import Refused, eventually
from operator_tools import copy_out, put_back

ALL, SUM = range(14), "SELECT sum(a) FROM t"


def outcome(request):
    try:
        return eventually(request, "a reply")["rows"]
    except Refused as error:
        return error.code


@pytest.mark.parametrize("restored", ["copied", pytest.param(None, id="control-dropped")])
def test_old_names_get_no_second_meaning(start_cluster, tmp_path, restored):
    cluster = start_cluster()
    run = lambda sql: eventually(lambda: cluster.ask(sql), sql)
    cluster.kill(*ALL)
    for peer in ALL:
        shutil.copytree(cluster.peers[peer]["dir"], tmp_path / f"p{peer}")
    cluster.restart(*ALL)
    run("CREATE TABLE IF NOT EXISTS t (a INT, b INT)")
    old, snapshot = cluster.request("/v1/tables/t"), [cluster.deliver("t", "a,b\n1,1\n") for _ in range(20)][-1]["snapshot"]
    assert cluster.rows(SUM, snapshot=snapshot) == [[20]]

    cluster.kill(*ALL)
    for peer in ALL if restored else ():
        shutil.rmtree(cluster.peers[peer]["dir"])
        shutil.copytree(tmp_path / f"p{peer}", cluster.peers[peer]["dir"])
    cluster.restart(*ALL)
    run("DROP TABLE IF EXISTS t")
    run("CREATE TABLE IF NOT EXISTS t (a INT, b INT)")
    for _ in range(60):
        cluster.deliver("t", "a,b\n1000,1\n")

    pinned = outcome(lambda: cluster.ask(SUM, snapshot=snapshot))
    late = outcome(lambda: cluster.request(f"/v1/tables/t/rows?table_id={old['id']}&recovered_at={old['recovered_at']}", "a,b\n1,1\n", "text/csv"))
    assert pinned in ([[20]], "unknown_snapshot", "unknown_table") and late in ("unknown_snapshot", "unknown_table"), (pinned, late)


def blackout(cluster, backup=None):
    cluster.kill(*ALL)
    if backup:
        put_back(cluster, backup, ALL)
    cluster.restart(*ALL)


def test_one_backup_is_restored_again_and_again(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    kept, abandoned = cluster.deliver("t", "a,b\n1,1\n")["snapshot"], []
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    cluster.restart(*ALL)
    for _ in range(3):
        given = [cluster.deliver("t", "a,b\n10,1\n")["snapshot"] for _ in range(30)]
        assert given[0] > max([kept, *abandoned])
        assert [cluster.rows(SUM, snapshot=it)[0][0] for it in (kept, *given)] == list(range(1, 302, 10))
        # The last is as if the abandoned history had had a recovery.
        for old in [*abandoned[::7], given[-1] + 2**31]:
            assert outcome(lambda old=old: cluster.ask(SUM, snapshot=old)) == "unknown_snapshot"
            assert outcome(lambda old=old: cluster.ask(f"DROP TABLE t PURGE AS OF {old}")) == "unknown_snapshot"
            assert outcome(lambda old=old: cluster.ask_with({"sql": "DROP TABLE t", "once": {"id": old, "after": old}})) == "unknown_snapshot"
        abandoned += given
        blackout(cluster, tmp_path / "backup")


def test_every_port_has_the_same_numbers_after_a_blackout(start_cluster):
    cluster = start_cluster()
    blackout(cluster)
    made = eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (a INT, b INT)"), "the table")["snapshot"]
    append = lambda: eventually(lambda: cluster.request("/v1/tables/t/rows?producer=p&sequence=1", "a,b\n1,1\n", "text/csv"), "an ack")
    acked = append()["snapshot"]
    blackout(cluster)

    assert append()["snapshot"] == acked
    assert cluster.request("/v1/tables/t/producers/fence", '{"producer": "p", "generation": 0}')["latest"]["snapshot"] == acked
    assert [cluster.rows("SELECT count(*) FROM t", snapshot=it) for it in (made, acked - 1, acked)] == [[[0]], [[0]], [[1]]]
    latest = cluster.ask("SELECT current_snapshot()")
    assert latest["rows"] == [[latest["snapshot"]]] and acked < latest["snapshot"] <= cluster.status()["snapshot"] < 2**53
    with pytest.raises(Refused, match=f"ask at {made} or"):
        cluster.ask(SUM, snapshot=made - 1)
    with connect(cluster) as session:
        assert session.execute("SELECT oid < 2147483648 FROM pg_class WHERE relname = 't'").fetchone() == (True,)
        session.execute(f"SET shardcount.snapshot = {acked}")
        assert session.execute("SELECT current_snapshot(), sum(a) FROM t").fetchone() == (acked, 1)
    forget = lambda as_of: cluster.request("/v1/tables/t/producers/forget", json.dumps({"prefix": "p", "as_of": as_of}))["forgotten"]
    assert [forget(made), forget(latest["snapshot"])] == [0, 1]
    cluster.ask(f"DROP TABLE t PURGE AS OF {cluster.status()['snapshot']}")
