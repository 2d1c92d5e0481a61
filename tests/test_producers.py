"""The catalog's room for producers is bounded, and none is forgotten unless an administrator says so."""
import json
import subprocess

from cluster import eventually, refused

ROW = "a,b\n1,2\n"


def test_a_full_table_refuses_new_producers_until_an_administrator_makes_room(start_cluster):
    cluster = start_cluster(flags=["--producers-kib", 4])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    token = cluster.request("/v1/tokens", json.dumps({"name": "switch", "role": "append"}))["token"]
    send = lambda name, sequence=1: eventually(
        lambda: cluster.append("t", ROW, producer=name, sequence=sequence, token=token), "an acknowledgement")
    first = send("switch")
    for number in range(14):
        send(f"junk-{number}")
    full = refused(send, "newcomer")
    assert (full.status, full.code) == (409, "too_many_producers")
    assert send("switch") == first and cluster.rows("SELECT count(*) FROM t") == [[15]]
    second = send("switch", 2)
    assert refused(send, "switch").error["latest"] == 2

    forget = [cluster.binary, "forget-producers", "t", "--prefix", "junk-", "--cluster", cluster.directory]
    assert "forbidden" in subprocess.run([*forget, "--token", token], capture_output=True, text=True).stderr
    assert subprocess.check_output(forget, text=True).startswith("14 producers")
    send("newcomer")
    assert send("switch", 2) == second and cluster.rows("SELECT count(*) FROM t") == [[17]]
