"""An operator gives the sampling rate of an exporter that announces none, or a wrong one."""
from datagrams import FLOW, IN, INTERVAL, SAMPLER, ethernet, flows, raw_header, sflow, udp, version_5

from listening import Listener


def test_sampling_overrides_every_rate_and_default_sampling_only_fills_in(cluster):
    listener = Listener(cluster, "netflow", allow=["127.0.0.0/16"], sampling={"127.0.1.1": 7}, default_sampling={"127.0.1.0/24": 20, "127.0.1.3": 30})
    kinds = [{}, {INTERVAL: 100}, {SAMPLER: 3}, {INTERVAL: (100).to_bytes(4, "little")}]
    for source in "127.0.1.1", "127.0.1.2", "127.0.1.3", "127.0.2.1":
        listener.send(*(flows(9, FLOW | {IN: n} | kind) for n, kind in enumerate(kinds)), version_5(), source=source)
    assert listener.settled() == {"received": 20, "stored": 20, "no_rate": 4}
    rates = [7, 7, 7, 7, 7] + [20, 100, 20, 20, 20] + [30, 100, 30, 30, 30] + [0, 100, 0, 0, 0]
    sql = "SELECT max(sampling), sum(bytes) FROM t GROUP BY exporter, in_interface ORDER BY exporter, in_interface"
    assert listener.rows(sql) == [[rate, 1000 * rate or None] for rate in rates]


def test_an_sflow_sample_without_a_rate_gets_the_given_one_or_none(cluster):
    listener = Listener(cluster, "sflow", allow=["127.0.1.0/24"], default_sampling={"127.0.1.1": 50})
    for source in "127.0.1.1", "127.0.1.2":
        listener.send(sflow(raw_header(ethernet(udp())), rate=0), source=source)
    assert listener.settled() == {"received": 2, "stored": 2, "no_rate": 1}
    assert listener.rows("SELECT sum(bytes), sum(packets), sum(reported_bytes), min(sampling) FROM t") == [[50 * 1018, 50, 2 * 1018, 0]]
