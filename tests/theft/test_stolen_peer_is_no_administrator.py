"""Whoever has a peer's file can put a root token of their own into it. The others then refuse that peer."""
import concurrent.futures
import hashlib
import hmac
import json
from pathlib import Path

from cluster import eventually, refused

FORGED = "a token that the cluster never made"


def root_keys(token):
    salted = hashlib.pbkdf2_hmac("sha256", token.encode(), b"shardcount token", 4096)
    client_key, server_key = (hmac.digest(salted, name, "sha256") for name in (b"Client Key", b"Server Key"))
    return {"root_token": list(hashlib.sha256(token.encode()).digest()),
            "root_verifier": {"stored_key": list(hashlib.sha256(client_key).digest()), "server_key": list(server_key)}}


def test_a_root_token_that_only_one_peer_knows_changes_nothing(start_cluster):
    cluster = start_cluster(peers=15)
    for sql in "CREATE TABLE kept (ts TIMESTAMP, n BIGINT)", "CREATE TABLE dropped (ts TIMESTAMP, n BIGINT)", "DROP TABLE dropped":
        cluster.ask(sql)
    cluster.deliver("kept", "ts,n\n2020-01-01T00:00:00Z,7\n")
    cluster.command("token", "create", "analyst", "--role", "read")
    stolen = cluster.most_dispensable(1)[0]
    argv = cluster.peers[stolen]["argv"]
    content = json.loads((file := Path(argv[argv.index("--config") + 1])).read_text())
    content["peer"] |= root_keys(FORGED)
    file.write_text(json.dumps(content))
    cluster.kill(stolen)
    cluster.restart(stolen, wait=False)
    thief = {"peer": stolen, "token": FORGED}
    eventually(lambda: cluster.listens(stolen), "the peer to start")
    logs = list(cluster.directory.glob("logs/*.log"))
    eventually(lambda: any(f"p{stolen} has another `root_token`" in log.read_text() for log in logs), "the others to refuse it")
    tokens = cluster.request("/v1/tokens", peer=0)

    now = f"AS OF {cluster.status(peer=0)['snapshot']}"
    statements = ["DROP TABLE kept", f"DROP TABLE kept PURGE {now}", "ALTER TABLE kept SET (retention = '1 day')", f"PURGE TABLE dropped {now}",
                  "UNDROP TABLE dropped", "CREATE TABLE more (a INT, b INT)", "CREATE VIEW v AS SELECT count(*) FROM kept"]
    requests = [("/v1/sql", {"sql": sql}) for sql in statements] + [
        ("/v1/tokens", {"name": "thief", "role": "admin"}), ("/v1/tokens/revoke", {"name": "analyst"}), ("/v1/peers/p1/revoke", {}),
        ("/v1/peers/p1/drain", {}), ("/v1/tables/kept/producers/forget", {"prefix": "a", "as_of": 1}), ("/v1/upgrade/finalize", {"version": 2})]
    with concurrent.futures.ThreadPoolExecutor(len(requests)) as pool:
        codes = pool.map(lambda request: refused(cluster.request, request[0], json.dumps(request[1]), **thief).code, requests)
        assert set(codes) <= {"no_quorum", "unauthorized"}

    status = cluster.status(peer=0)
    assert cluster.request("/v1/tokens", peer=0) == tokens
    assert cluster.rows("SELECT sum(n) FROM kept", peer=0) == [[7]]
    assert ([entry["table"] for entry in status["trash"]], status["peers"]["draining"]) == (["dropped"], [])
