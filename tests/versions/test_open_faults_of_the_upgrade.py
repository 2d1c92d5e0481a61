"""What is known to go wrong on the way from version 4."""
from cluster import eventually
from known_issues import BugShown, open_bug, shows_the_bug
from listeners.datagrams import DST, NOW, SRC, data, ip, message, template
from listening import Listener
from versions.upgrading import BINARIES, NEEDS, NEWEST, upgrade

pytestmark = NEEDS[4]
GB = 10**9


@open_bug(3202, raises=BugShown)
def test_an_old_peer_reads_a_new_peers_view_of_a_system_table(start_cluster, binary):
    cluster = start_cluster(binary=BINARIES[4])
    upgrade(cluster, binary, [13])
    eventually(lambda: cluster.ask("CREATE OR REPLACE VIEW v AS SELECT count(reset_val) AS x FROM pg_settings", peer=13), "a view")
    with shows_the_bug("bad_sql", "unknown_column"):
        assert eventually(lambda: cluster.rows("SELECT count(*) FROM v", peer=0), "an answer") == [[1]]


@open_bug(3203, raises=BugShown)
def test_a_flow_that_wrapped_before_the_upgrade_counts_whole_or_not_at_all(start_cluster, binary):
    cluster = start_cluster(binary=BINARIES[4])
    listener, totals = Listener(cluster, "netflow"), [2 * GB, 4 * GB, 6 * GB, 7 * GB, 8 * GB]

    def send(*numbers):
        for n in numbers:
            record = {SRC: ip("192.0.2.7"), DST: ip("198.51.100.2"), (152, 8): (NOW - 900) * 1000, (153, 8): (NOW - 800 + 60 * n) * 1000,
                      (85, 4): totals[n] % 2**32, (86, 4): totals[n] // 1000, (136, 1): 3 if n == 4 else 2}
            listener.send(message(10, 1, template(10, 300, record), data(300, record), sequence=n))
            eventually(lambda n=n: listener.rows("SELECT count(*) FROM t WHERE reported_as <> 'wraps'") == [[n + 1]], "the report")

    send(0, 1, 2)
    upgrade(cluster, binary, range(14))
    for step in "activate", "finalize":
        eventually(lambda step=step: not cluster.request(f"/v1/upgrade/{step}", f'{{"version": {NEWEST}}}')["unaware"], step)
    send(3, 4)
    with shows_the_bug():
        eventually(lambda: listener.rows("SELECT sum(bytes) FROM t")[0][0] in (None, 0, 8 * GB), "the whole count, or none", every=1)
