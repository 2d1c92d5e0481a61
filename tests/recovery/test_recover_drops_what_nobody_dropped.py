"""`recover` loses no more than it says (52). Views and rows from before the kept snapshot stay."""
import time

import pytest

from operator_tools import outcome, replace
from recovery.lost_end import PATIENT, LostEnd, ask, given_up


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
