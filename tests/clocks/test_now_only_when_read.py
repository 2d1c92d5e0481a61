"""Bug 1460. Only a statement that reads the time waits for other peers' clocks."""
import re
import time

from analyst import log_in


def clocks_read_by(cluster, peer):
    found = re.search(r'request="peer.read_clock"} (\d+)', cluster.request("/metrics", peer=peer))
    return int(found[1]) if found else 0


def test_no_clock_is_asked_for_until_a_statement_reads_the_time(start_cluster):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE t AS SELECT 1 AS a, 2 AS b", peer=0)
    cluster.ask("CREATE VIEW lately AS SELECT sum(a) AS a, extract(epoch FROM now())::BIGINT AS at FROM t", peer=1)
    with log_in(cluster) as session, session.transaction():
        assert session.execute("SELECT sum(b) FROM t").fetchone() == (2,)
    assert cluster.rows("SELECT sum(a) FROM t", peer=0) == [[1]]
    assert clocks_read_by(cluster, 0) == 0
    [[at]] = cluster.rows("SELECT at FROM lately", peer=0)
    assert abs(at - time.time()) < 30 and clocks_read_by(cluster, 0) >= 4


def test_a_transaction_that_first_reads_the_time_later_gets_that_of_its_start(start_cluster):
    with log_in(start_cluster()) as session:
        before = time.time()
        session.execute("BEGIN")
        after = time.time()
        time.sleep(2)
        first, second = (float(session.execute("SELECT extract(epoch FROM now())").fetchone()[0]) for _ in range(2))
    assert before - 0.5 < first == second < after + 0.5
