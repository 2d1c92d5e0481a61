"""The forms of replies and errors, tokens, and what a peer does with noise."""
import contextlib
import json
import random
import re
import subprocess

import pytest

from cluster import connect, refused


@pytest.fixture(scope="module", autouse=True)
def table(cluster):
    cluster.ask("CREATE TABLE t (ts TIMESTAMP NOT NULL, region VARCHAR, bytes BIGINT)")
    cluster.deliver("t", f"ts,region,bytes\n2027-01-04 09:00:00,north,{2 ** 63 - 1}\n2027-01-04 09:00:01,north,{2 ** 63 - 1}\n")


def test_an_answer_has_its_snapshot_columns_rows_and_stats(cluster):
    answer = cluster.ask("SELECT region, sum(bytes) AS total, approx_quantile(bytes, 0.5) AS median FROM t GROUP BY region")
    assert type(answer["snapshot"]) is int
    assert answer["columns"][:2] == [{"name": "region", "type": "VARCHAR"}, {"name": "total", "type": "HUGEINT"}]
    bound = answer["columns"][2]["bound"]
    assert (bound["kind"], bound["confidence"]) == ("relative", 1) and 0 < bound["error"] <= 0.01
    assert answer["rows"] == [["north", 2 ** 64 - 2, pytest.approx(2 ** 63, rel=0.01)]]
    stats = answer["stats"]
    assert stats["routes"] and set(stats["routes"]) <= {"coded", "two_phase", "rebuilt"}
    assert min(stats["elapsed_ms"], stats["peers_asked"], stats["network_bytes"]) > 0


@pytest.mark.parametrize("body, status, code", [
    ("{", 400, "bad_request"),
    ('["SELECT 1"]', 400, "bad_request"),
    ({"sql": "SELECT count(*) FROM t", "snapshot": "x"}, 400, "bad_request"),
    ({"sql": "SELECT count(*) FROM t", "snapshot": 2 ** 52}, 404, "unknown_snapshot"),
    ({"sql": "SELEKT 1"}, 400, "bad_sql"),
    ({"sql": "SELECT ts, bytes FROM t"}, 400, "raw_rows"),
    ({"sql": "DELETE FROM t"}, 400, "unsupported"),
    ({"sql": "SELECT count(*) FROM nowhere"}, 404, "unknown_table"),
    ({"sql": "SELECT 1" + " " * (1 << 20)}, 413, "too_large"),
], ids=lambda value: str(value)[:60])
def test_a_bad_statement_gets_its_code(cluster, body, status, code):
    error = refused(cluster.request, "/v1/sql", body if isinstance(body, str) else json.dumps(body))
    assert (error.status, error.code) == (status, code) and error.message


@pytest.mark.parametrize("path, content_type, code", [
    ("/v1/tables/nowhere/rows", "text/csv", "unknown_table"),
    ("/v1/tables/t/rows", "image/png", "bad_request"),
    ("/v1/tables/t/rows?producer=p", "text/csv", "bad_request"),
    ("/v1/tables/t/rows?producer=p&sequence=-1", "text/csv", "bad_request"),
    ("/v1/tables/t/rows?producr=p&sequenc=1", "text/csv", "bad_request"),
    ("/v1/rows", "text/csv", "bad_request"),
])
def test_a_bad_append_gets_its_code_and_stores_nothing(cluster, path, content_type, code):
    assert refused(cluster.request, path, "ts\n2027-01-04\n", content_type).code == code
    assert cluster.rows("SELECT count(*) FROM t") == [[2]]


def test_all_but_ping_needs_the_token(cluster):
    for token in (None, "", "x" * len(cluster.token), cluster.token[:-1], cluster.token + "x"):
        for error in (refused(cluster.ask, "SELECT count(*) FROM t", token=token),
                      refused(cluster.append, "t", "ts\n" + "2027-01-04\n" * 500_000, token=token),
                      refused(cluster.status, token=token),
                      refused(cluster.request, "/metrics", token=token)):
            assert (error.status, error.code) == (401, "unauthorized")
        assert cluster.request("/v1/ping", token=token) == {}


def test_ddl_is_visible_everywhere_once_answered(cluster):
    cluster.ask("CREATE TABLE brief (a INT, b INT)", peer=0)
    assert [cluster.rows("SELECT count(*) FROM brief", peer=peer) for peer in range(14)] == [[[0]]] * 14
    cluster.ask("DROP TABLE brief", peer=1)
    for peer in range(14):
        assert refused(cluster.append, "brief", "a,b\n1,2\n", peer=peer).code == "unknown_table"


def test_status_and_metrics(cluster):
    cluster.await_whole()
    status = cluster.status()
    assert status["peers"]["total"] == 14 and status["stripes"]["total"] >= 1 and status["stripes"]["unreadable"] == 0
    samples = [line for line in cluster.request("/metrics").splitlines() if not line.startswith("#")]
    assert samples and all(re.fullmatch(r"[a-z_]+(\{.*\})? \S+", line) for line in samples)
    shown = subprocess.check_output([cluster.binary, "status", "--cluster", cluster.directory / "cluster.json"], text=True)
    assert "14 of 14 up" in shown


def test_noise_and_cut_off_bodies_harm_nothing(cluster):
    head = f"POST /v1/tables/t/rows HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\nContent-Type: text/csv\r\n".encode()
    rows = b"ts\n2027-01-04\n"
    rng = random.Random(1)
    for payload in [rng.randbytes(size) for size in (1, 8, 300_000)] + [
        b"\0" * 64, b"\xff" * 64, b"\0\0\0\3\0\3\0\0", head + b"x" * 200_000,
        head + b"Content-Length: 99\r\n\r\n" + rows,
        head + b"Content-Length: %d\r\n\r\n" % 2 ** 62 + rows,
        head + b"Transfer-Encoding: chunked\r\n\r\n%x\r\n" % len(rows) + rows + b"\r\nzz\r\n",
    ]:
        for port in ("http", "postgres"):
            with connect(cluster.peers[0][port]) as link, contextlib.suppress(OSError):
                link.sendall(payload)
                link.shutdown(1)
                while link.recv(4096):
                    pass
    assert cluster.rows("SELECT count(*) FROM t", peer=0) == [[2]]
