"""Peers that are told to stop hand over their duties, and a cluster is restarted in the batches that it names."""
import http.client
import json
import re
import signal
import time
from pathlib import Path

import psycopg
import pytest

from cluster import NO_DETOURS, PATIENCE, eventually
from installation import Tally, install  # noqa: F401


def stop(cluster, *peers):
    for peer in peers:
        cluster.signal(peer, signal.SIGTERM)
    cluster.dead |= set(peers)
    assert [cluster.restarted.pop(peer).wait(PATIENCE) for peer in peers] == [0] * len(peers)


def batches(cluster, *arguments):
    lines = cluster.command("batches", "--wait", *arguments).splitlines()
    return [[int(name[1:]) for name in line.split()] for line in lines if line.startswith("p")]


def fragments(cluster):
    return {file: file.stat().st_ino for peer in cluster.peers for file in Path(peer["dir"], "fragments").glob("*")}


def test_five_voters_that_stop_together_leave_the_catalog_its_quorum(install):
    cluster = install(20)
    leader = cluster.status()["catalog"]["leader"]
    leaving = sorted(cluster.voters(), key=lambda voter: f"p{voter}" != leader)[:5]
    stop(cluster, *leaving)
    eventually(lambda: not set(cluster.voters()) & set(leaving), "others to vote")
    tally = Tally(cluster)
    tally.add()
    tally.check()
    assert cluster.command("status").count("was told to stop") == 5
    cluster.restart(*leaving)
    eventually(lambda: not cluster.status()["peers"]["stopped"], "them to be back")


def test_a_rollout_in_batches_keeps_every_answer_and_every_fragment(install):
    cluster = install(18, flags=["--stripe-rows", 100, *NO_DETOURS])
    tally = Tally(cluster)
    tally.add(times=3)
    eventually(lambda: not cluster.status()["stripes"]["unsealed"], "sealed stripes")
    before, plan = fragments(cluster), batches(cluster)
    assert len(plan) <= 20 and sorted(peer for batch in plan for peer in batch) == list(range(18))
    for planned in plan:
        for batch in batches(cluster, *(f"p{peer}" for peer in planned)):
            stop(cluster, *batch)
            assert tally.answer() == tally.expected()
            cluster.restart(*batch)
    assert fragments(cluster) == before and len(before) == 3 * 14
    assert all(re.search(r"fragments_repaired\w* 0", cluster.request("/metrics", peer=peer)) for peer in range(18))


def test_no_batch_is_given_while_two_members_are_out(install):
    cluster = install(14)
    assert sorted(cluster.command("batches", "--wait", "--machines").split()[-14:]) == sorted(cluster.machines)
    assert "no peer or machine" in cluster.command("batches", "p14", ok=False)
    cluster.kill(*cluster.most_dispensable(2))
    assert "14 peers may not be restarted" in cluster.command("batches", ok=False)


def test_a_whole_cluster_stops_without_waiting_for_heirs_and_starts_again(install):
    cluster = install(18)
    tally = Tally(cluster)
    tally.add()
    began = time.monotonic()
    stop(cluster, *range(18))
    assert time.monotonic() - began < 20, "some peer waited for as long as a hand-over may take"
    cluster.restart(*range(18))
    tally.add()
    tally.check()
    eventually(lambda: all(cluster.request("/v1/ready", peer=peer) == {} for peer in range(18)), "all to be ready")


def test_a_request_that_has_begun_is_answered_after_the_port_has_closed(install):
    cluster, body = install(15), json.dumps({"sql": "SELECT 7"}).encode()
    [peer] = cluster.most_dispensable(1)
    link = http.client.HTTPConnection(cluster.peers[peer]["http"], timeout=PATIENCE)
    link.request("POST", "/v1/sql", None, {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json", "Content-Length": len(body)})
    cluster.signal(peer, signal.SIGTERM)
    eventually(lambda: not cluster.listens(peer), "the port to close")
    link.send(body)
    reply = link.getresponse()
    assert (json.load(reply)["rows"], reply.getheader("Connection")) == ([[7]], "close")
    link.close()
    assert cluster.restarted.pop(peer).wait(PATIENCE) == 0


def test_a_busy_postgres_session_does_not_hold_up_a_stop(install):
    cluster = install(15)
    [peer] = cluster.most_dispensable(1)
    host, port = cluster.peers[peer]["postgres"].split(":")
    with psycopg.connect(host=host, port=port, user="admin", dbname="shardcount", password=cluster.token, autocommit=True) as link:
        cluster.signal(peer, signal.SIGTERM)
        with pytest.raises(psycopg.OperationalError):
            while cluster.listens(peer):
                link.execute("SELECT 1")
            link.execute("SELECT 1")
            link.execute("SELECT 1")
    assert cluster.restarted.pop(peer).wait(PATIENCE) == 0
