"""After a restore from backups, an earlier snapshot or table's id does not name other rows (promises 18 and 115)."""
import shutil
from pathlib import Path

import pytest

from cluster import Refused, eventually
from known_issues import open_bug
from operator_tools import PATIENT, copy_out, hide_the_copy, put_back
from recovery.lost_end import LostEnd, ask, by_every_route, given_up, status

ALL, SUM = range(14), "SELECT sum(a) FROM t"


def outcome(request):
    try:
        return eventually(request, "a reply")["rows"]
    except Refused as error:
        return error.code


@pytest.mark.parametrize("restored", ["copied", "marked", pytest.param("unnoticed", marks=open_bug(1211)), pytest.param(None, id="control-dropped")])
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
        if restored != "copied":
            hide_the_copy(cluster.peers[peer]["dir"])
        if restored == "marked":
            Path(cluster.peers[peer]["dir"], "restored").touch()
    cluster.restart(*ALL)
    run("DROP TABLE IF EXISTS t")
    run("CREATE TABLE IF NOT EXISTS t (a INT, b INT)")
    for _ in range(60):
        cluster.deliver("t", "a,b\n1000,1\n")

    pinned = outcome(lambda: cluster.ask(SUM, snapshot=snapshot))
    late = outcome(lambda: cluster.request(f"/v1/tables/t/rows?table_id={old['id']}&recovered_at={old['recovered_at']}", "a,b\n1,1\n", "text/csv"))
    assert pinned in ([[20]], "unknown_snapshot", "unknown_table") and late in ("unknown_snapshot", "unknown_table"), (pinned, late)


def test_two_restores_of_one_backup_share_no_name_and_outlast_a_blackout_and_a_recovery(start_cluster, tmp_path):
    cluster, names = start_cluster(flags=[*PATIENT, "--stripe-rows", 2, "--loose-stripes", 0]), []
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (ts TIMESTAMP, a INT)")
    append = lambda value: cluster.deliver("t", f"ts,a\n2027-01-04 09:00:00,{value}\n")["snapshot"]
    kept = [append(1) for _ in range(5)][-1]
    cluster.kill(*ALL)
    copy_out(cluster, tmp_path / "backup", ALL)
    for value in 10, 100:
        put_back(cluster, tmp_path / "backup", ALL)
        cluster.restart(*ALL)
        ask(cluster, "CREATE TABLE IF NOT EXISTS u (a INT, b INT)")
        names.append(([append(value) for _ in range(5)][-1], cluster.request("/v1/tables/u")))
        assert status(cluster)["catalog"]["lost_snapshot"] is None
        cluster.kill(*ALL)
    cluster.restart(*ALL)

    assert [outcome(lambda at=at: cluster.ask(SUM, snapshot=at)) for at in (kept, names[0][0], names[1][0])] == [[[5]], "unknown_snapshot", [[505]]]
    append(1000)
    assert names[0][1]["id"] != names[1][1]["id"]
    assert cluster.request("/v1/tables/u") == names[1][1], "a blackout is no restore"
    end = LostEnd(cluster)
    append(7)
    end.recover()
    assert (by_every_route(cluster, SUM), given_up(cluster)) == ([[1505]], [("t", 1)])
