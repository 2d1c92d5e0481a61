"""One peer's clock may say anything, and `now()` does not rest on it."""
import pytest
from test_one_wrong_clock import ago, restart_with_clock

from analyst import log_in


@pytest.mark.parametrize("offset", ["-400d", "+400d", "+1h", "+0"])
def test_the_last_hour_is_the_same_at_every_peer(start_cluster, offset):
    cluster = start_cluster()
    cluster.ask("CREATE TABLE traffic (ts TIMESTAMP, port INT, bytes BIGINT)")
    cluster.deliver("traffic", f"ts,port,bytes\n{ago(minutes=5)},1,1\n{ago(days=5)},1,1000\n")
    restart_with_clock(cluster, 13, offset)
    cluster.await_whole()
    sql = "SELECT sum(bytes) FROM traffic WHERE ts >= now() - INTERVAL '1 hour'"
    assert cluster.rows(sql, peer=0) == cluster.rows(sql, peer=13) == [[1]]
    with log_in(cluster, peer=13) as session:
        assert session.execute(sql).fetchall() == [(1,)]
