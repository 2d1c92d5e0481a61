"""A table that was purged after the kept snapshot stays purged, also a look-up table whose name has been used again."""
import pytest

from cluster import eventually
from operator_tools import outcome
from recovery.lost_end import PATIENT, LostEnd, ask, await_sealed, files, status

CREATE = "CREATE LOOKUP TABLE {} (k INT, name VARCHAR)"


@pytest.mark.parametrize("name", [pytest.param("sites", id="same-name"), pytest.param("others", id="control")])
def test_it_leaves_no_unreadable_stripe(start_cluster, name):
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, CREATE.format("sites"))
    cluster.deliver("sites", "k,name\n1,a\n")
    ask(cluster, "ALTER TABLE sites ADD COLUMN closes_the_stripe INT")
    await_sealed(cluster)
    end = LostEnd(cluster)
    for sql in ("DROP TABLE sites", CREATE.format(name), "PURGE TRASH"):
        ask(cluster, sql)
    eventually(lambda: not any(files(cluster, peer, "fragments/[0-9]*") for peer in range(14)), "its fragments to go")

    end.recover()

    assert (outcome(cluster, "SELECT name FROM sites"), status(cluster)["stripes"]["unreadable"]) == ("unknown_table", 0)
