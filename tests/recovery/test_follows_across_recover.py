"""docs/http.md: with `follows`, an append gets `unknown_snapshot` if a `recover` or a restore has given up the one before it."""
import gzip
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import CSV, Refused, eventually
from recovery.lost_end import PATIENT, LostEnd, ask, files, recover_without_logs


def send(cluster, peer, producer, sequence, body, guard=""):
    path = f"/v1/tables/flows/rows?producer=p{producer}&sequence={sequence}{guard}"
    try:
        return cluster.request(path, body, CSV, peer=peer, headers={"Content-Encoding": "gzip"})
    except Refused as error:
        return error.code


def rows(producer, sequence, count):
    return gzip.compress(b"ts,producer,seq\n" + f"2026-01-01 00:00:00,{producer},{sequence}\n".encode() * count, 1)


@pytest.mark.parametrize("guard", [pytest.param("&follows=1", id="follows"), pytest.param("&follows=1&recovered_at=0", id="control")])
def test_no_append_is_stored_behind_a_gap(start_cluster, guard):
    cluster = start_cluster(peers=16, flags=[*PATIENT, "--threads", 1])
    ask(cluster, "CREATE TABLE flows (ts TIMESTAMP, producer INT, seq INT)")
    large = rows(0, 2, 2_700_000)
    end = LostEnd(cluster)
    peer, [log] = end.others[0], files(cluster, end.voters[0], "catalog/log")
    assert "snapshot" in send(cluster, peer, "_the_sender", 1, rows(0, 1, 10))

    with ThreadPoolExecutor() as pool:
        reply = pool.submit(send, cluster, peer, "_the_sender", 2, large, guard)
        eventually(lambda: log.read_bytes().count(b"_the_sender") > 1, "the check")
        eventually(lambda: cluster.memory_mib(peer, "RssAnon") > 40, "the body to be unpacked", every=0.002)
        with cluster.while_frozen(peer):
            end.stop(blackout=False)
            for file, content in end.logs.items():
                file.write_bytes(content)
            recover_without_logs(cluster, end.stopped[4:], end.stopped)
        print(reply.result())

    assert ask(cluster, "SELECT seq, count(*) FROM flows GROUP BY 1")["rows"] == []
