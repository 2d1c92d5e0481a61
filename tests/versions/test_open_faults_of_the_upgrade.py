"""What is known to go wrong on the way from version 4."""
from cluster import eventually
from known_issues import BugShown, open_bug, shows_the_bug
from versions.upgrading import BINARIES, NEEDS, upgrade

pytestmark = NEEDS[4]


@open_bug(3202, raises=BugShown)
def test_an_old_peer_reads_a_new_peers_view_of_a_system_table(start_cluster, binary):
    cluster = start_cluster(binary=BINARIES[4])
    upgrade(cluster, binary, [13])
    eventually(lambda: cluster.ask("CREATE OR REPLACE VIEW v AS SELECT count(reset_val) AS x FROM pg_settings", peer=13), "a view")
    with shows_the_bug("bad_sql", "unknown_column"):
        assert eventually(lambda: cluster.rows("SELECT count(*) FROM v", peer=0), "an answer") == [[1]]
