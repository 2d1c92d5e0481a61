"""A request that waited in the socket of a paused peer must not undo what came later, and is obeyed if nothing did.

Its connection stays open, as behind a proxy or when a hang-up is lost.
"""
import contextlib
import http.client
import json
import time

import psycopg
import pytest

from clients_tools import connect
from cluster import PATIENCE, eventually
from known_issues import BugShown, open_bug, shows_the_bug

VIEW = "CREATE OR REPLACE VIEW {} AS SELECT {} AS cents".format
TABLE = "CREATE TABLE {} (k INT, g INT, v INT)".format
# A peer dates a request 0.1 s after its arrival, and later still by the time that its question takes to the voters.
HEAD_START = 3


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


def change(cluster, sql):
    eventually(lambda: cluster.ask(sql), sql)


def send(cluster, peer, stack, path, body, kind="application/json"):
    link = stack.enter_context(contextlib.closing(http.client.HTTPConnection(cluster.peers[peer]["http"], timeout=PATIENCE)))
    link.request("POST", path, body, {"Authorization": f"Bearer {cluster.token}", "Content-Type": kind})
    return link


def make_token(cluster):
    return cluster.request("/v1/tokens", json.dumps({"name": "switches", "role": "read"}))["token"]


def test_later_changes_stand_and_earlier_ones_are_no_obstacle(cluster):
    for sql in [VIEW("price", 1), VIEW("fee", 1), TABLE("t"), TABLE("u")]:
        change(cluster, sql)
    cluster.append("t", "v\n1\n", producer="p", sequence=1)
    make_token(cluster)
    (peer,) = cluster.most_dispensable(1)
    eventually(lambda: cluster.ask("SELECT 1", peer=peer), "the peer")
    with contextlib.ExitStack() as stack:
        with cluster.while_frozen(peer):
            late = [
                send(cluster, peer, stack, "/v1/sql", json.dumps({"sql": VIEW("price", 2)})),
                send(cluster, peer, stack, "/v1/sql", json.dumps({"sql": "INSERT INTO t VALUES (1, 2, 3)"})),
                send(cluster, peer, stack, "/v1/tables/t/rows", "v\n1000\n", "text/csv"),
                send(cluster, peer, stack, "/v1/tables/t/rows?producer=p&sequence=2", "v\n1000\n", "text/csv"),
                send(cluster, peer, stack, "/v1/tokens/revoke", json.dumps({"name": "switches"})),
            ]
            time.sleep(HEAD_START)
            for sql in [VIEW("price", 3), VIEW("fee", 2), "DROP TABLE IF EXISTS t", TABLE("t")]:
                change(cluster, sql)
            cluster.request("/v1/tokens/revoke", json.dumps({"name": "switches"}))
            later_token = make_token(cluster)
            sound = [
                send(cluster, peer, stack, "/v1/sql", json.dumps({"sql": VIEW("fee", 3)})),
                send(cluster, peer, stack, "/v1/tables/u/rows", "v\n7\n", "text/csv"),
            ]
            time.sleep(1)
        replies = [(reply.status, reply.read()) for reply in (link.getresponse() for link in late + sound)]
    assert [status == 200 for status, _ in replies] == [False] * len(late) + [True] * len(sound), replies
    assert cluster.rows("SELECT (SELECT cents FROM price), (SELECT cents FROM fee), count(*) FROM t", token=later_token) == [[3, 3, 0]]
    assert cluster.rows("SELECT sum(v) FROM u") == [[7]]


def test_a_session_of_postgresql_keeps_the_order_too(cluster):
    change(cluster, VIEW("price", 1))
    (peer,) = cluster.most_dispensable(1)
    with connect(cluster, peer) as late, connect(cluster, peer) as sound:
        with cluster.while_frozen(peer):
            late.pgconn.send_query(f"SET application_name = 'late'; {VIEW('price', 2)}".encode())
            sound.pgconn.send_query(VIEW("fee", 1).encode())
            time.sleep(HEAD_START)
            change(cluster, VIEW("price", 3))
        late_states, sound_states = (
            [result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) for result in iter(it.pgconn.get_result, None)] for it in (late, sound)
        )
    assert (late_states, sound_states) == ([None, b"40001"], [None])
    assert cluster.rows("SELECT (SELECT cents FROM price), cents FROM fee") == [[3, 1]]


def test_a_request_that_waits_for_the_end_of_a_blackout_is_not_late(cluster):
    for sql in [VIEW("price", 1), TABLE("t")]:
        change(cluster, sql)
    make_token(cluster)
    cluster.kill(*range(14))
    cluster.restart(5, wait=False)
    eventually(lambda: cluster.listens(5), "the peer to start")
    with contextlib.ExitStack() as stack:
        links = [send(cluster, 5, stack, "/v1/sql", json.dumps({"sql": sql})) for sql in (VIEW("price", 2), "INSERT INTO t VALUES (1, 2, 3)")]
        links.append(send(cluster, 5, stack, "/v1/tokens/revoke", json.dumps({"name": "switches"})))
        time.sleep(0.2)
        cluster.restart(*cluster.dead, wait=False)
        replies = [link.getresponse().read() for link in links]
    assert not [reply for reply in replies if b"came in between" in reply], replies


@open_bug(3028, every_time=False, raises=BugShown)
def test_a_statement_behind_a_harmless_change_undoes_nothing(cluster):
    change(cluster, VIEW("price", 1))
    (peer,) = cluster.most_dispensable(1)
    with connect(cluster, peer) as late:
        with cluster.while_frozen(peer):
            late.pgconn.send_query(f"{VIEW('fee', 1)}; {VIEW('price', 2)}".encode())
            time.sleep(HEAD_START)
            change(cluster, VIEW("price", 3))
        list(iter(late.pgconn.get_result, None))
    with shows_the_bug():
        assert cluster.rows("SELECT cents FROM price") == [[3]]


def test_one_that_arrived_in_a_blackout_undoes_nothing_that_came_after_it(cluster):
    change(cluster, VIEW("price", 1))
    cluster.kill(*range(14))
    cluster.restart(5, wait=False)
    eventually(lambda: cluster.listens(5), "the peer to start")
    with contextlib.ExitStack() as stack:
        with cluster.while_frozen(5):
            late = send(cluster, 5, stack, "/v1/sql", json.dumps({"sql": VIEW("price", 2)}))
            time.sleep(HEAD_START)
            cluster.restart(*cluster.dead)
            change(cluster, VIEW("price", 3))
        late.getresponse().read()
    assert eventually(lambda: cluster.rows("SELECT cents FROM price"), "an answer") == [[3]]
