"""A relay that cannot reach some members of a group must not fail the queries that other peers could answer."""
from cluster import Cluster, Refused, eventually
from installation import Tally, install, own_network  # noqa: F401
from namespaces import NETWORK, inside, needs_root, sh
from test_feeders_cut_off import peer_port

CUT, OTHERS = 60001, 60002  # groups, by which the packet filter tells whose socket it is
QUERIES = ["SELECT count(*), sum(b) FROM t", "SELECT count(*), max(b) * count(*) FROM t"]


def cut_the_root_from_six(binary, directory):
    """With one cell, a root is its own relay."""
    with Cluster(binary, directory, peers=20, flags=["--grace-seconds", 3600]) as cluster:
        cluster.ask("CREATE TABLE t (a INT, b INT)")
        cluster.deliver("t", "a,b\n" + "1,2\n" * 100)
        trace = cluster.request("/v1/sql", '{"sql": "SELECT sum(b) FROM t", "trace": true}')["stats"]["trace"]
        members = [int(reply["peer"][1:]) for reply in trace["decodings"][0]["replies"]]
        voters = cluster.status()["catalog"]["voters"]
        root = next(peer for peer in reversed(range(20)) if f"p{peer}" not in voters)
        hidden = sorted((peer for peer in members if peer != root), key=lambda peer: (f"p{peer}" not in voters, peer))[-6:]
        for peer in [root, *hidden]:
            cluster.kill(peer)
            cluster.peers[peer]["argv"][:0] = ["setpriv", "--clear-groups", "--regid", str(CUT if peer == root else OTHERS)]
            cluster.restart(peer)
        cluster.await_whole()
        ports = ",".join(peer_port(cluster, peer) for peer in hidden)
        sh("nft", "-f", "-", input=f"""table inet cut {{ chain out {{ type filter hook output priority 0;
            meta skgid {CUT} tcp dport {{ {ports} }} drop; meta skgid {OTHERS} tcp dport {peer_port(cluster, root)} drop; }}; }}""")
        try:
            return [eventually(lambda: cluster.rows(sql, peer=root), "an answer") for sql in QUERIES]
        except Refused as error:
            return str(error)


@needs_root
def test_a_root_that_reaches_only_eight_members_has_another_peer_relay(binary, tmp_path):
    assert inside(NETWORK, cut_the_root_from_six, binary, tmp_path / "cluster") == [[[100, 200]]] * len(QUERIES)


def test_also_if_the_peers_that_it_would_ask_first_are_among_those_that_it_cannot_reach(own_network, install):
    """A root's relays are the peers that come after it."""
    cluster = install(14, flags=["--grace-seconds", 3600])
    tally = Tally(cluster)
    tally.add()
    root, = set(range(14)) - set(cluster.voters())
    cluster.cut(*[(root, (root + step) % 14) for step in range(1, 6)])
    tally.check(peer=root)
