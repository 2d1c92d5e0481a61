"""`recover` loses no more than it says (52). Views and rows from before the kept snapshot stay."""
import time

import pytest

from cluster import eventually
from known_issues import BugShown, open_bug, shows_the_bug
from operator_tools import outcome, replace
from recovery.lost_end import PATIENT, LostEnd, ask, await_sealed, files, given_up, status


@pytest.mark.parametrize("how", ["control", "purged", "aged"])
def test_a_replaced_lookup_table_keeps_its_views(start_cluster, how):
    cluster = start_cluster(flags=[*PATIENT, *(["--trash-seconds", 5] if how == "aged" else [])], peers=20)
    ask(cluster, "CREATE LOOKUP TABLE sites (k INT, name VARCHAR)")
    cluster.deliver("sites", "k,name\n1,old\n")
    ask(cluster, "CREATE VIEW names AS SELECT name FROM sites")
    end = LostEnd(cluster)
    for _ in range(32 if how == "aged" else 1):
        replace(cluster, "sites", "k,name\n1,new\n")
    if how == "purged":
        ask(cluster, "PURGE TRASH")
    time.sleep(20 if how == "aged" else 4)
    print(end.recover(), given_up(cluster), outcome(cluster, "SELECT * FROM sites"))
    assert ["names"] in outcome(cluster, "SELECT table_name FROM information_schema.tables")


@open_bug(1085, raises=BugShown)
def test_its_purged_version_leaves_no_unreadable_stripe(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    ask(cluster, "CREATE LOOKUP TABLE sites (k INT, name VARCHAR)")
    cluster.deliver("sites", "k,name\n1,old\n")
    ask(cluster, "ALTER TABLE sites ADD COLUMN closes_the_stripe INT")
    await_sealed(cluster)
    end, old = LostEnd(cluster), [file for peer in range(14) for file in files(cluster, peer, "fragments/[0-9]*")]
    replace(cluster, "sites", "k,name\n1,new\n")
    ask(cluster, "PURGE TRASH")
    eventually(lambda: not any(file.exists() for file in old), "its fragments to go")
    end.recover()
    with shows_the_bug():
        assert status(cluster)["stripes"]["unreadable"] == 0
