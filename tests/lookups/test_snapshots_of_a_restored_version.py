"""Bringing rows back changes no earlier answer."""
from known_issues import BugShown, open_bug, shows_the_bug
from operator_tools import outcome, replace, run


@open_bug(3074, raises=BugShown)
def test_a_former_version_keeps_its_snapshots_when_it_is_brought_back(cluster):
    run(cluster, "CREATE LOOKUP TABLE IF NOT EXISTS routes (n INT)")
    snapshot = cluster.deliver("routes", "n\n1\n")["snapshot"]
    replace(cluster, "routes", "n\n2\n")
    assert outcome(cluster, "SELECT n FROM routes", snapshot=snapshot) == [[1]]
    run(cluster, "UNDROP TABLE routes AS before")
    with shows_the_bug():
        assert outcome(cluster, "SELECT n FROM routes", snapshot=snapshot) == [[1]]
