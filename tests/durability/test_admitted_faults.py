"""Faults that the journal admits. Each test asserts the promise, so it fails while the fault stands.

Put this file into tests/recovery/. findings.md names each test. The cases called "control" pass.
"""
import contextlib
import glob
import http.client
import json
import os
import shutil
import time
from pathlib import Path

import pytest

from cluster import CSV, NO_DETOURS, PATIENCE, Refused, eventually
from installation import Installation
from recovery.lost_end import PATIENT, LostEnd, ask, await_sealed, await_search, cells_now, files, given_up, status  # noqa: E402

FAKETIME = [path for depth in ("", "/*") for path in glob.glob(f"/usr/lib{depth}/faketime/libfaketimeMT.so.1")]
ROWS = 1000


def body(batch):
    return "ts,batch,n\n" + "".join(f"2026-01-01 00:00:00,{batch},{n}\n" for n in range(ROWS))


def create(cluster):
    ask(cluster, "CREATE TABLE IF NOT EXISTS t (ts TIMESTAMP, batch INT, n BIGINT)")


def within(seconds, attempt):
    """What the attempt gives once it succeeds, or else its last error."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            return attempt()
        except (Refused, OSError) as error:
            if time.monotonic() > deadline:
                return error
        time.sleep(0.5)


# (a) Lost rows


def test_a_given_up_append_of_a_forgotten_producer_comes_back(start_cluster):
    cluster = start_cluster(flags=PATIENT)
    create(cluster)
    append = lambda: eventually(lambda: cluster.append("t", body(1), producer="switch", sequence=1), "an acknowledgement")
    append()
    cluster.command("forget-producers", "t", "--prefix", "switch")
    end = LostEnd(cluster)
    append()
    assert cluster.rows("SELECT count(*) FROM t") == [[2 * ROWS]]
    end.recover()
    assert ask(cluster, "SELECT count(*) FROM t")["rows"] == [[ROWS]]
    assert given_up(cluster) == [("t", ROWS)], status(cluster)["salvage"]


@pytest.mark.parametrize("purges", [False, True], ids=["control", "purged"])
def test_purging_a_table_spares_given_up_rows_that_are_not_found_yet(start_cluster, purges):
    cluster = start_cluster(peers=24, flags=["--stripe-rows", 3 * ROWS, *PATIENT, *NO_DETOURS])
    create(cluster)
    cluster.deliver("t", body(0))
    end = LostEnd(cluster)
    cluster.deliver("t", body(1))
    cluster.deliver("t", body(2))
    await_sealed(cluster)
    members = [peer for peer in cluster.healthy() if files(cluster, peer, "fragments/[0-9]*")]
    # Other traffic frees the segments with those pieces, so the sealed files are the only copies.
    segments = [file for peer in members for file in files(cluster, peer, "log/*")]
    ask(cluster, "CREATE TABLE IF NOT EXISTS other (a VARCHAR, b VARCHAR, c VARCHAR, d VARCHAR)")
    noise = lambda: "a,b,c,d\n" + "".join(",".join(os.urandom(700).hex() for _ in range(4)) + "\n" for _ in range(3 * ROWS))
    eventually(lambda: not any(map(Path.exists, segments)) or not cluster.deliver("other", noise()), "the segments to be freed", every=2)
    end.stop(blackout=True)
    away = [peer for peer in members if peer not in end.stopped[:4]][:5]
    end.stopped = [peer for peer in end.stopped if peer not in away]
    for peer in away:
        shutil.rmtree(files(cluster, peer, "catalog")[0])
    end.resume()
    if purges:
        ask(cluster, "DROP TABLE IF EXISTS t PURGE")
    time.sleep(20)
    cluster.restart(*away)
    await_search(cluster)
    assert ("t", 2 * ROWS) in given_up(cluster), status(cluster)["salvage"]


def test_given_up_rows_of_a_cell_that_was_founded_in_the_lost_end_come_back(binary, tmp_path):
    """They do if all its peers join again at once, as after `end.recover(blackout=True)`."""
    cluster = Installation(binary, tmp_path, 42, flags=["--cell-size", 14, *PATIENT])
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop)
        cluster.lay_out()
        cluster.restart(*range(28))
        eventually(lambda: cluster.status()["catalog"]["complete"], "all voters")
        time.sleep(10)
        create(cluster)
        end, newcomers = LostEnd(cluster), list(range(28, 42))
        cluster.restart(*newcomers)
        assert sorted(cells_now(cluster)[-1]) == newcomers
        cluster.deliver("t", body(1), peer=newcomers[0])
        cluster.kill(*newcomers)
        end.recover()
        for some in newcomers[:7], newcomers[7:]:
            cluster.restart(*some)
        eventually(lambda: sum(map(len, cells_now(cluster))) == 42, "the newcomers to be listed again")
        time.sleep(20)
        await_search(cluster)
        assert given_up(cluster) == [("t", ROWS)], (status(cluster)["salvage"], cells_now(cluster))
        ask(cluster, "UNDROP TABLE t AS lost")
        assert within(60, lambda: cluster.rows("SELECT count(*) FROM lost")) == [[ROWS]]


def test_a_table_that_was_purged_in_the_lost_end_is_gone_or_readable(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", ROWS, *PATIENT])
    create(cluster)
    cluster.deliver("t", body(0))
    await_sealed(cluster)
    end = LostEnd(cluster)
    ask(cluster, "DROP TABLE IF EXISTS t PURGE")
    eventually(lambda: not any(files(cluster, peer, "fragments/[0-9]*") for peer in cluster.healthy()), "the fragments to go")
    end.recover()
    answer = within(20, lambda: cluster.rows("SELECT count(*) FROM t"))
    assert answer == [[ROWS]] or answer.code == "unknown_table", answer


def test_a_late_purge_on_a_connection_in_use_spares_the_next_table(cluster):
    """A proxy holds the statement, and later passes it on over a connection that another client has used meanwhile."""
    cluster.ask("CREATE TABLE held (ts TIMESTAMP, v INT)")
    late = json.dumps({"sql": "DROP TABLE held PURGE"})
    cluster.ask("DROP TABLE held PURGE")  # Its client has given up, and sends it to another peer.
    cluster.ask("CREATE TABLE held (ts TIMESTAMP, v INT)")
    cluster.deliver("held", "v\n1\n")
    with contextlib.closing(http.client.HTTPConnection(cluster.peers[0]["http"], timeout=PATIENCE)) as link:
        for request in '{"sql": "SELECT 1"}', late:
            link.request("POST", "/v1/sql", request, {"Authorization": f"Bearer {cluster.token}"})
            link.getresponse().read()
    assert cluster.rows("SELECT count(*) FROM held") == [[1]]


# (b) Wrong answers


def test_a_late_copy_of_an_earlier_append_stays_out_of_the_next_table(cluster):
    cluster.ask("CREATE TABLE remade (ts TIMESTAMP, v INT)")
    for sequence in 1, 2:
        cluster.append("remade", f"v\n{sequence}\n", producer="switch", sequence=sequence)
    cluster.ask("DROP TABLE remade")
    cluster.ask("CREATE TABLE remade (ts TIMESTAMP, v INT)")
    with contextlib.suppress(Refused):
        cluster.request("/v1/tables/remade/rows?producer=switch&sequence=1", "v\n1\n", CSV)  # the copy that was held up
    assert cluster.rows("SELECT count(*) FROM remade") == [[0]]


# (c) No service


@pytest.mark.skipif(not FAKETIME, reason="it needs libfaketime")
@pytest.mark.parametrize("year", [1976, 1970], ids=["control_1976", "1970"])
@pytest.mark.parametrize("wrong", [1, 14])
def test_peers_serve_whatever_their_clocks_say_after_a_blackout(start_cluster, wrong, year):
    cluster = start_cluster()
    create(cluster)
    cluster.deliver("t", body(0))
    cluster.kill(*range(14))
    for peer in cluster.peers[:wrong]:
        peer["argv"][:0] = ["env", f"LD_PRELOAD={FAKETIME[0]}", f"FAKETIME=@{year}-01-02 00:00:00", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]
    cluster.restart(*range(14), wait=False)
    assert within(70, lambda: cluster.rows("SELECT count(*) FROM t", peer=0, timeout_ms=5000)) == [[ROWS]]
