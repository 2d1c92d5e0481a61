"""A load that has ended leaves nothing behind that is stored later, though a peer was paused in the middle of one of its appends."""
import contextlib
import http.client
import random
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
        assert eventually(lambda: cluster.append(table, new, producer="p", sequence=1), "the new append")["rows"] == 1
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
