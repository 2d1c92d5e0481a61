"""The catalog's room for producers is bounded, and none is forgotten unless an administrator says so."""
import json
import subprocess

from cluster import eventually, refused

ROW = "a,b\n1,2\n"


def test_a_full_table_refuses_new_producers_until_an_administrator_makes_room(start_cluster):
    cluster = start_cluster(flags=["--producers-kib", 8])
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


def test_a_token_that_makes_up_producers_leaves_room_for_those_of_others(start_cluster):
    cluster = start_cluster(flags=["--producers-kib", 4])
    runaway, switch = (cluster.request("/v1/tokens", json.dumps({"name": name, "role": "append"}))["token"]
                       for name in ("runaway", "switch"))
    send = lambda table, name, token: eventually(
        lambda: cluster.append(table, ROW, producer=name, sequence=1, token=token), "an acknowledgement")
    for table in "tuv":
        cluster.ask(f"CREATE TABLE {table} (a INT, b INT)")
        assert refused(lambda: [send(table, f"junk-{number}", runaway) for number in range(99)]).code == "too_many_producers"
    for table in "tuv":
        send(table, "switch", switch)
