"""Open vSwitch announces a template for each mix of headers, 88 in version 3.1, and uses the early ones most. Bug 1820."""
import pytest
from datagrams import FLOW, data, message, template

from listening import Listener


@pytest.mark.parametrize(("templates", "fields"), [pytest.param(32, 0, id="control"), (88, 0), (352, 50), (16, 200)])
def test_flows_of_an_early_template(cluster, templates, fields):
    listener = Listener(cluster, "netflow", default_sampling={"127.0.0.1": 1})
    flow = FLOW | {(1000 + n, 1): 0 for n in range(fields)}
    sets = [template(10, 256 + place, flow) for place in range(templates)]
    announcements = [message(10, 0, *sets[first:first + 8]) for first in range(0, templates, 8)]
    listener.send(*announcements, *(message(10, 0, data(264, flow), sequence=number) for number in range(10)))
    assert listener.answer("SELECT count(*), sum(bytes) FROM t") == [[10, 10_000]]
