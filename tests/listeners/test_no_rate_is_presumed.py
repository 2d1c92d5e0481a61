"""Promise 222: every stored rate was given by the operator, stood in its record, or was announced earlier from the same port."""
import random

import pytest

from listeners.datagrams import FLOW, INTERVAL, SRC_PORT, SYSTEM_SCOPE, data, flows, message, template
from listening import Listener, documented

SCOPES = {9: SYSTEM_SCOPE, 10: (144, 4)}


@pytest.mark.parametrize("version", [9, 10])
@pytest.mark.parametrize("first", [0, 1, 50, 5000])
def test_ports_of_one_address_that_carry_on_one_count(cluster, version, first):
    """Bugs 1050, 1052 and 1647. Each port has a rate of its own, which it announces at some time or never."""
    luck, listener, expected = random.Random(version + first), Listener(cluster, "netflow", default_sampling={}), []
    announced = [0] * 6
    with listener.senders(6 * ["127.0.0.1"]) as ports:
        for number in range(120):
            port = luck.randrange(6)
            if port < 4 and luck.random() < 0.15:
                announced[port] = 10 ** port
                rate = {SCOPES[version]: 0, INTERVAL: announced[port]}
                ports[port](message(version, port % 2, template(version, 256, rate, 1), data(256, rate), sequence=first + number))
                continue
            own = luck.choice([0, 0, 7])
            ports[port](flows(version, FLOW | {SRC_PORT: number, INTERVAL: own}, sequence=first + number))
            expected.append([own or announced[port], 1000 * (own or announced[port]) or None, 1000])
    counts = listener.settled()
    assert listener.rows("SELECT max(sampling), sum(bytes), sum(reported_bytes) FROM t GROUP BY src_port ORDER BY src_port") == expected
    assert 0 < counts["no_rate"] == sum(rate == 0 for rate, *_ in expected) < counts["stored"]


def test_the_manuals_query_gives_such_flows_their_rate_afterwards(cluster):
    listener = Listener(cluster, "netflow", default_sampling={})
    listener.send(flows(10, FLOW), flows(10, FLOW | {INTERVAL: 7}), *(flows(10, {(85, 8): 10 * n, (136, 1): n}) for n in (2, 3)))
    assert listener.answer(documented("sampling = 0")) == [[1000 * 100 + 7000 + 30 * 100]]
