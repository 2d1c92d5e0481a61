"""Across a restart, just the copies of datagrams are dropped. A switch's VLAN of 0 does not hide the tag's."""
import time

import pytest

from listeners.datagrams import ethernet, raw_header, sflow, tagged, udp, words
from listening import PEER, Listener, heard, terminate


@pytest.mark.parametrize("switch_first", [True, False], ids=["switch_record_first", "control_header_first"])
def test_the_order_of_records_does_not_change_the_vlan(cluster, switch_first):
    records = [tagged(1001, words(0, 0, 8, 0)), raw_header(ethernet(udp(), 7))]
    assert heard(cluster, "sflow", "SELECT min(vlan) FROM t", sflow(*records[::1 if switch_first else -1])) == [[7]]


@pytest.mark.parametrize("restarts", [True, False], ids=["peer_restarts_too", "control_only_the_agent"])
def test_other_samples_under_an_earlier_header_are_stored(cluster, restarts):
    """The switch reboots, so its agent's sequence and its uptime in whole seconds begin again."""
    listener = Listener(cluster, "sflow")
    with listener.senders(["127.0.0.1"]) as [send]:
        for source in ["192.0.2.1", "192.0.2.2"]:
            for n in range(1, 21):
                datagram = sflow(raw_header(ethernet(udp(source))), sequence=n)
                send(datagram[:20] + words(1000 * n) + datagram[24:])
            counts = listener.settled()
            if restarts:
                assert terminate(cluster) == 0
                cluster.restart(PEER)
    assert listener.rows("SELECT src_ip, count(*) FROM t GROUP BY 1 ORDER BY 1") == [["192.0.2.1", 20], ["192.0.2.2", 20]], counts


@pytest.mark.parametrize("wait", [0, 0.5], ids=["killed_at_the_commit", "control_killed_later"])
def test_a_committed_datagram_is_known_after_a_crash(cluster, wait):
    listener, sent = Listener(cluster, "sflow"), []
    with listener.senders(["127.0.0.1"]) as [send]:
        for _ in range(5):
            first = len(sent)
            stored = listener.counts().get("stored")
            while listener.counts().get("stored") == stored:
                sent.append(sflow(raw_header(ethernet(udp())), interfaces=(1, len(sent) + 2), sequence=len(sent) + 1))
                send(sent[-1])
                time.sleep(0.005)
            time.sleep(wait)
            cluster.kill(PEER)
            cluster.restart(PEER)
            for copy in sent[first:]:
                send(copy)
            listener.settled()
    assert listener.rows("SELECT count(*) - count(DISTINCT out_interface) FROM t") == [[0]]
