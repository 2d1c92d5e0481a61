"""Promise 222 (bugs 1052 and 1647): an exporter's first flow is not stored as unsampled if its rate follows at once."""
import pytest

from listeners.datagrams import FLOW, IN, INTERVAL, SAMPLER, SAMPLER_INTERVAL, SRC_PORT, SYSTEM_SCOPE, data, flows, message, template
from listening import Listener

INTERFACE_SCOPE = (2, 4)


def two_flows_around(cluster, fields, rate, source_id=1):
    listener = Listener(cluster, "netflow", default_sampling={})
    listener.send(flows(9, FLOW | fields | {SRC_PORT: 1}, sequence=50),
                  message(9, source_id, template(9, 256, rate, 1), data(256, rate), sequence=51),
                  flows(9, FLOW | fields | {SRC_PORT: 2}, sequence=51 + source_id))
    return listener.answer("SELECT sum(bytes) FROM t GROUP BY src_port ORDER BY src_port")


@pytest.mark.parametrize("rate", [{SYSTEM_SCOPE: 1, INTERVAL: 1000}, {SYSTEM_SCOPE: 1, SAMPLER: 0, SAMPLER_INTERVAL: 1000}], ids=["for_all", "its_own"])
def test_a_flow_of_sampler_0(cluster, rate):
    assert two_flows_around(cluster, {SAMPLER: 0}, rate) == [[None], [1_000_000]]


def test_a_rate_of_1_is_no_exception(cluster):
    assert two_flows_around(cluster, {SAMPLER: 0}, {SYSTEM_SCOPE: 1, INTERVAL: 1}) == [[None], [1000]]


def test_a_rate_for_its_interface_under_source_id_0(cluster):
    assert two_flows_around(cluster, {IN: 3}, {INTERFACE_SCOPE: 3, INTERVAL: 1000}, source_id=0) == [[None], [1_000_000]]
