"""A load that has ended leaves nothing behind that is stored later, though a peer was paused in the middle of one of its appends."""
import contextlib
import http.client
import random
import socket
import subprocess
import time

from cluster import PATIENCE, eventually, refused

TRIES = 6


def load_through_a_pause(cluster, table, paused):
    """Feeds a load until a random moment, pauses one of its two peers, and lets it finish."""
    peers = ",".join(cluster.peers[peer]["http"] for peer in (paused, (paused + 1) % len(cluster.peers)))
    argv = [cluster.binary, "load", table, "-", "--format", "csv", "--batch-rows", "10", "--cluster", cluster.directory, "--peer", peers]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        load.stdin.write("k,g,v\n" + "".join(f"{k},{k % 7},1\n" for k in range(60)))
        load.stdin.flush()
        assert "--resume" in load.stderr.readline()
        time.sleep(random.uniform(0.005, 0.04))
        cluster.freeze(paused)
        assert "has all 60 rows" in load.communicate(timeout=PATIENCE)[0]


def test_a_paused_peer_does_not_store_a_finished_load_again(start_cluster):
    cluster = start_cluster(peers=18)
    paused, = cluster.most_dispensable(1)
    for attempt in range(TRIES):
        table = f"t{attempt}"
        cluster.ask(create := f"CREATE TABLE {table} (k INT, g INT, v INT)")
        load_through_a_pause(cluster, table, paused)
        cluster.command("sql", f"DROP TABLE {table}; {create}", "--peer", cluster.peers[cluster.healthy()[0]]["http"])
        assert cluster.rows(f"SELECT count(*) FROM {table}") == [[0]]
        cluster.thaw(paused)
        time.sleep(2)
        assert cluster.rows(f"SELECT count(*) FROM {table}") == [[0]], f"at try {attempt}"


def test_an_append_for_a_dropped_table_does_not_take_the_place_of_a_new_one(start_cluster):
    """The first attempt is given up and hung up on, and its retry is acknowledged, all before the DROP."""
    cluster = start_cluster(peers=18)
    paused, = cluster.most_dispensable(1)
    old, new = "k,g,v\n1,1,1\n", "k,g,v\n2,2,1000\n"
    for attempt in range(TRIES):
        table = f"t{attempt}"
        cluster.ask(create := f"CREATE TABLE {table} (k INT, g INT, v INT)", peer=paused)
        with contextlib.closing(http.client.HTTPConnection(cluster.peers[paused]["http"])) as link:
            link.request("POST", f"/v1/tables/{table}/rows?producer=p&sequence=1", old, {"Authorization": f"Bearer {cluster.token}", "Content-Type": "text/csv"})
            time.sleep(random.uniform(0.0005, 0.004))
            cluster.freeze(paused)
        eventually(lambda: cluster.append(table, old, producer="p", sequence=1), "the retry")
        cluster.ask(f"DROP TABLE {table}")
        cluster.ask(create)
        cluster.thaw(paused)
        time.sleep(2)
        assert eventually(lambda: cluster.append(table, new, producer="p", sequence=1, table_id=cluster.id_of(table)), "the new append")["rows"] == 1
        assert cluster.rows(f"SELECT sum(v) FROM {table}") == [[1000]], f"at try {attempt}"


def test_an_append_that_names_a_dropped_table_by_its_id_is_refused(cluster):
    append = lambda id, k: cluster.request(f"/v1/tables/named/rows?table_id={id}", f"k\n{k}\n", "text/csv")
    cluster.ask(create := "CREATE TABLE named (k INT, g INT, v INT)")
    append(old := cluster.request("/v1/tables/named")["id"], 1)
    cluster.ask("DROP TABLE named")
    cluster.ask(create)
    assert refused(append, old, 2).code == "unknown_table"
    append(cluster.request("/v1/tables/named")["id"], 3)
    assert cluster.rows("SELECT count(*), min(k) FROM named") == [[1, 3]]


def outlive(cluster, peer, hold_up):
    """The sum in a new table, after an append for the old one was held up on a connection that stays open. The new append adds 1000."""
    cluster.ask(create := "CREATE TABLE t (k INT, g INT, v INT)", peer=peer)
    old, headers = "v\n1\n", {"Authorization": f"Bearer {cluster.token}", "Content-Type": "text/csv"}
    with contextlib.closing(http.client.HTTPConnection(cluster.peers[peer]["http"], timeout=PATIENCE)) as link:
        with hold_up(lambda: link.request("POST", "/v1/tables/t/rows?producer=p&sequence=1", old, headers)):
            eventually(lambda: cluster.append("t", old, producer="p", sequence=1), "the retry")
            cluster.ask("DROP TABLE t")
            cluster.ask(create)
        link.getresponse()
    eventually(lambda: cluster.append("t", "v\n1000\n", producer="p", sequence=1, table_id=cluster.id_of("t")), "the new append")
    return cluster.rows("SELECT sum(v) FROM t")


def test_an_append_that_waited_unread_at_a_paused_peer_stays_out_of_the_next_table(start_cluster):
    cluster = start_cluster(peers=18)
    paused, = cluster.most_dispensable(1)

    @contextlib.contextmanager
    def in_the_socket(send):
        cluster.freeze(paused)
        send()
        time.sleep(2)
        yield
        cluster.thaw(paused)

    assert outlive(cluster, paused, in_the_socket) == [[1000]]


def test_so_does_one_whose_peer_was_paused_between_its_head_and_its_body(start_cluster):
    cluster = start_cluster(peers=18)
    paused, = cluster.most_dispensable(1)
    cluster.ask(create := "CREATE TABLE t (k INT, g INT, v INT)", peer=paused)
    old = b"v\n1\n"
    headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "text/csv", "Content-Length": len(old), "Expect": "100-continue"}
    with contextlib.closing(http.client.HTTPConnection(cluster.peers[paused]["http"], timeout=PATIENCE)) as link:
        link.request("POST", "/v1/tables/t/rows?producer=p&sequence=1", None, headers)
        assert link.sock.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 100"
        with cluster.while_frozen(paused):
            link.send(old)
            time.sleep(2)
            eventually(lambda: cluster.append("t", old, producer="p", sequence=1), "the retry")
            cluster.ask("DROP TABLE t")
            cluster.ask(create)
        link.getresponse()
    eventually(lambda: cluster.append("t", "v\n1000\n", producer="p", sequence=1, table_id=cluster.id_of("t")), "the new append")
    assert cluster.rows("SELECT sum(v) FROM t") == [[1000]]


def test_so_does_one_that_is_held_up_on_its_way(start_cluster):
    @contextlib.contextmanager
    def on_its_way(send):
        yield
        send()

    assert outlive(start_cluster(), 0, on_its_way) == [[1000]]
