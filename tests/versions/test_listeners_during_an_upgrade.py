"""A leader of version 4 adds no columns for the notes of totals that can wrap, and a listener must not wait for those."""
from cluster import eventually
from listeners.test_totals_that_wrap import GB, flow, send
from listening import PEER, Listener
from versions.upgrading import BINARIES, NEEDS, upgrade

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
