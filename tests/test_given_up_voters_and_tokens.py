"""Seven voters that `recover` gave up must not serve a token that the new catalog has revoked."""
import json

import psycopg

from analyst import url
from cluster import Refused, eventually
from test_lost_log import recover, voters_of


def test_given_up_voters_start_no_statement_under_a_revoked_token(start_cluster):
    cluster = start_cluster(peers=20, flags=["--grace-seconds", 900])
    token = cluster.request("/v1/tokens", json.dumps({"name": "analyst", "role": "read"}))["token"]
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, secret_a INT, secret_b INT)")
    cluster.deliver("t", "ts,secret_a,secret_b\n2024-01-01 00:00:00,1,2\n2024-01-02 00:00:00,3,4\n")
    voters = voters_of(cluster)
    paused = voters[:7]
    for peer in paused:
        cluster.ask("SELECT count(*) FROM t", peer=peer, token=token)
    cluster.freeze(*paused)
    recover(cluster, voters[7:])
    eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS later (a INT, b INT)"), "a commit")
    cluster.request("/v1/tokens/revoke", json.dumps({"name": "analyst"}))
    eventually(lambda: cluster.ask("DROP TABLE IF EXISTS t"), "the drop")
    cluster.freeze(*cluster.healthy())
    cluster.thaw(*paused)

    seen = []
    try:
        seen.append(("rows", cluster.rows("SELECT sum(secret_a) FROM t", peer=paused[0], token=token, timeout_ms=12000)))
    except Refused as error:
        if error.code not in ("no_quorum", "timeout", "unauthorized"):
            seen.append(error.error)
    try:
        with psycopg.connect(url(cluster, token, paused[0]), autocommit=True) as session:
            link = session.pgconn
            if link.prepare(b"s", b"SELECT * FROM t").status == 1 and (it := link.describe_prepared(b"s")).status == 1:
                seen.append([it.fname(n) for n in range(it.nfields)])
    except psycopg.OperationalError:
        pass
    assert not seen
