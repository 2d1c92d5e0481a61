"""After a restore from backups, an earlier snapshot or table's id does not name other rows (promises 18 and 115)."""
import shutil

import pytest

from cluster import Refused, eventually
from known_issues import open_bug

ALL, SUM = range(14), "SELECT sum(a) FROM t"


def outcome(request):
    try:
        return eventually(request, "a reply")["rows"]
    except Refused as error:
        return error.code


@pytest.mark.parametrize("restored", [pytest.param("copied", marks=open_bug(1211)), pytest.param(None, id="control-dropped")])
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
