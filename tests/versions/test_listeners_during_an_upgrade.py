"""A leader of version 4 adds no columns for the notes of totals that can wrap, and a listener must not wait for those."""
from cluster import eventually
from listeners.datagrams import SRC_PORT
from listeners.test_totals_that_wrap import END, ENDED, GB, START, flow, report, send
from listeners.test_wraps_that_only_the_table_shows import without
from listening import PEER, Listener
from versions.upgrading import BINARIES, NEEDS, NEWEST, upgrade

pytestmark = NEEDS[4]


def test_a_total_counts_whole_at_each_stage(start_cluster, binary):
    cluster = start_cluster(binary=BINARIES[4])
    listener = Listener(cluster, "netflow")
    has_notes = lambda: "wrap_note" in str(cluster.request(f"/v1/tables/{listener.table}"))
    upgrade(cluster, binary, [PEER])
    assert cluster.status()["catalog"]["leader"] != f"p{PEER}"
    send(listener, flow(10, port=1))
    assert (listener.answer("SELECT sum(bytes) FROM t"), has_notes()) == ([[10 * GB]], False)

    upgrade(cluster, binary, set(range(14)) - {PEER})
    cluster.binary = binary
    eventually(lambda: "not noted" not in cluster.command("upgrade", "activate"), "all peers to note the activation")
    send(listener, flow(10, port=2), first=10)
    assert (listener.answer("SELECT sum(bytes) FROM t"), has_notes()) == ([[20 * GB]], True)


def test_a_flow_that_wrapped_before_the_upgrade_is_a_loss_and_no_smaller_number(start_cluster, binary):
    cluster = start_cluster(binary=BINARIES[4])
    listener, reports = Listener(cluster, "netflow"), [report(n, total * GB) for n, total in enumerate([2, 4, 6, 7], 1)]
    undated = [without(it, START, END) for it in (report(1, 5000, port=3), report(2, 6000, ENDED, 3), report(5, GB, ENDED, 3))]
    send(listener, [*reports[:3], without(report(1, 5000), SRC_PORT), *undated[:2]])
    listener.settled()
    upgrade(cluster, binary, range(14))
    for step in "activate", "finalize":
        eventually(lambda step=step: not cluster.request(f"/v1/upgrade/{step}", f'{{"version": {NEWEST}}}')["unaware"], step)
    send(listener, [reports[3], report(5, 8 * GB, ENDED), *flow(10, port=2), undated[2]], first=6)
    assert listener.settled()["before_upgrade"] == 1
    assert listener.rows("SELECT src_port, sum(bytes) FROM t GROUP BY 1 ORDER BY 1") == [[1, None], [2, 10 * GB], [3, GB + 6000], [None, None]]
