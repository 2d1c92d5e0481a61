"""A second `recover` from a checkpoint of the end that the first gave up keeps no half of a replacement or of a stored answer."""
import json

import pytest

from cluster import eventually, refused
from operator_tools import PATIENT, LostEnd, await_search, outcome, replace, run
from recovery.lost_end import await_sealed, cells_now, files, recover_without_logs, voters_now


@pytest.mark.parametrize("checkpoint", [pytest.param(True, id="from-a-checkpoint"), pytest.param(False, id="control-from-a-log")])
def test_it_keeps_what_the_first_recovery_kept(start_cluster, checkpoint):
    cluster = start_cluster(peers=22, flags=PATIENT)
    run(cluster, "CREATE LOOKUP TABLE routes (id INT, name VARCHAR)")
    cluster.deliver("routes", "id,name\n1,kept\n")
    run(cluster, "CREATE TABLE t (a INT, b INT)")
    feed = "/v1/tables/t/rows?producer=feed"
    send = lambda sequence, generation=5: cluster.request(f"{feed}&sequence={sequence}&generation={generation}", "a,b\n1,1\n", "text/csv")
    place = lambda: cluster.request("/v1/tables/t/producers/fence", json.dumps({"producer": "feed", "generation": 0}))
    eventually(lambda: send(1), "an acknowledgement")
    answers = lambda: [outcome(cluster, sql) for sql in ("SELECT name FROM routes", "SELECT count(*) FROM summary")]
    end = LostEnd(cluster)

    def change():
        replace(cluster, "routes", "id,name\n1,given up\n")
        run(cluster, "CREATE TABLE summary AS SELECT 1 AS a, 2 AS b")
        eventually(lambda: send(2), "an acknowledgement")

    if checkpoint:
        change()
    # A voter dies, and another peer takes its place, beginning with a checkpoint. That peer is off during the first recovery.
    cluster.kill(end.voters[-1])
    [away] = eventually(lambda: set(voters_now(cluster)) - set(end.voters), "a new voter")
    cluster.restart(end.voters[-1])
    if not checkpoint:
        change()
    cluster.kill(away)
    end.recover()
    eventually(lambda: len(voters_now(cluster)) == 13 and cluster.status()["catalog"]["complete"], "new voters")
    assert answers() == [[["kept"]], "unknown_table"]

    voters = voters_now(cluster)
    cluster.kill(*voters)
    print(recover_without_logs(cluster, voters, [away, *voters]))
    await_search(cluster)

    print(cluster.status()["trash"])
    assert answers() == [[["kept"]], "unknown_table"]
    if checkpoint:
        assert refused(place).code == "unknown_snapshot", "a sender that is told of no append would send the kept rows again"
    assert refused(eventually, lambda: send(2, generation=4), "a reply").code == "stale_generation"
    eventually(lambda: send(2), "an acknowledgement")
    assert (outcome(cluster, "SELECT count(*) FROM t"), place()["generation"]) == ([[2]], 5)


def test_it_gives_the_same_appends_up_in_a_cell_that_has_no_note_of_the_first(start_cluster):
    cluster = start_cluster(peers=28, flags=[*PATIENT, "--cell-size", 14, "--stripe-rows", 10])
    cell = cells_now(cluster)[1]
    run(cluster, "CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a,b\n" + "1,1\n" * 4, peer=cell[0])
    end = LostEnd(cluster)
    cluster.deliver("t", "a,b\n" + "2,2\n" * 6, peer=cell[0])
    await_sealed(cluster)
    cluster.kill(end.voters[-1])
    [away] = eventually(lambda: set(voters_now(cluster)) - set(end.voters), "a new voter")
    cluster.restart(end.voters[-1])
    cluster.kill(away)
    end.recover()
    eventually(lambda: len(voters_now(cluster)) == 13 and cluster.status()["catalog"]["complete"], "new voters")

    stopped = sorted({*voters_now(cluster), *cell} - {away})
    cluster.kill(*stopped)
    for note in [note for peer in cell for note in files(cluster, peer, "recovery/note")]:
        note.unlink()
    recover_without_logs(cluster, stopped, [away, *stopped])
    await_search(cluster)

    assert outcome(cluster, "SELECT count(*) FROM t") == [[4]]
