"""`shardcount dev` and `peer`: starting, stopping, and coming back after kill -9."""
import signal
import subprocess
import threading
from pathlib import Path

import pytest

from cluster import Refused, eventually


def test_dev_comes_back_at_the_same_addresses_with_its_rows(start_cluster):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    ack = cluster.append("t", "a,b\n1,2\n", producer="p", sequence=1)
    before = cluster.token, [(peer["http"], peer["postgres"], peer["argv"]) for peer in cluster.peers]
    for peer in cluster.peers:
        assert int(peer["http"].split(":")[1]) < 32768
        assert not any(Path(word).is_relative_to(peer["dir"]) for word in peer["argv"])

    second = subprocess.run(cluster.argv, capture_output=True, text=True)
    assert second.returncode and "running already" in second.stderr

    cluster.freeze(2)
    cluster.stop()
    assert not any(map(cluster.listens, range(14)))
    cluster.start()
    assert before == (cluster.token, [(peer["http"], peer["postgres"], peer["argv"]) for peer in cluster.peers])
    assert cluster.rows("SELECT sum(b) FROM t") == [[2]]
    assert cluster.append("t", "a,b\n1,2\n", producer="p", sequence=1) == ack

    cluster.dev.kill()
    eventually(lambda: not any(map(cluster.listens, range(14))), "the peers to follow `dev`")


def test_under_nohup_a_hangup_ends_no_peer(start_cluster):
    cluster = start_cluster()
    cluster.stop()
    cluster.argv[:0] = ["sh", "-c", 'trap "" HUP; exec "$@"', "nohup"]  # The real one may write nohup.out.
    cluster.start()
    cluster.dev.send_signal(signal.SIGHUP)
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.dev.wait(3)
    assert all(map(cluster.listens, range(14)))


def test_no_acknowledged_row_is_lost_when_every_peer_is_killed_under_load(start_cluster):
    cluster = start_cluster(flags=["--stripe-rows", 500])
    cluster.ask("CREATE TABLE t (producer INT, sequence INT, n INT)")
    acknowledged = [0] * 4

    def send(producer):
        sequence = acknowledged[producer] + 1
        body = "producer,sequence,n\n" + "".join(f"{producer},{sequence},{n}\n" for n in range(25))
        cluster.append("t", body, producer=producer, sequence=sequence, peer=producer)
        acknowledged[producer] = sequence
        return True

    def produce(producer):
        while cluster.healthy():
            try:
                send(producer)
            except (OSError, Refused):
                pass

    producers = [threading.Thread(target=produce, args=[producer]) for producer in range(4)]
    for thread in producers:
        thread.start()
    try:
        eventually(lambda: min(acknowledged) >= 20, "some appends")
    finally:
        cluster.kill(*range(14))
        for thread in producers:
            thread.join()
    cluster.restart(*range(14), wait=False)

    # A returning peer may refuse for a while, but its very first answer must be right.
    for peer in range(14):
        [[rows]] = eventually(lambda: cluster.rows("SELECT count(*) FROM t", peer=peer), "a first answer")
        assert rows % 25 == 0 and sum(acknowledged) <= rows // 25 <= sum(acknowledged) + 4

    # Each producer's append in doubt is sent again, and must then be there once.
    for producer in range(4):
        eventually(lambda: send(producer), "an acknowledgement")
    census = cluster.rows("SELECT producer, sequence, count(*), sum(n) FROM t GROUP BY 1, 2 ORDER BY 1, 2")
    assert census == [[p, s + 1, 25, 300] for p in range(4) for s in range(acknowledged[p])]
