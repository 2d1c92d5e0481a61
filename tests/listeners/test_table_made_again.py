"""A listener's producer outlives a dropped table, and must not keep its records out of the next."""
import pytest

from cluster import eventually
from listening import PEER, Listener


@pytest.mark.parametrize("how", ["", "PURGE"])
def test_a_listener_goes_on_storing_in_the_next_table_of_its_name(cluster, how):
    listener = Listener(cluster, "syslog_udp")
    for life in range(3):
        if life == 2:
            cluster.kill(PEER)
            cluster.restart(PEER)
        for number in range(1, 3):
            listener.send(f"<13>life {life}".encode())
            eventually(lambda number=number: listener.rows("SELECT count(*) FROM t") == [[number]], "the record to be stored")
        assert listener.rows("SELECT DISTINCT message FROM t") == [[f"life {life}"]]
        cluster.ask(f"DROP TABLE {listener.table} {how}")
        listener.create()
