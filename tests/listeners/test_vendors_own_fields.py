"""A vendor's own field is left out, even if a standard field has its number."""
import struct

from listeners.datagrams import data, message
from listening import heard

TOTAL, REASON, VENDORS, VENDOR = (85, 8), (136, 1), (0x8001, 4), 32473


def test_two_flows_that_differ_only_in_a_vendors_field_both_count(cluster):
    template = 2, struct.pack(">4HI4H", 300, 3, *VENDORS, VENDOR, *TOTAL, *REASON)
    records = ({VENDORS: value, TOTAL: each * n, REASON: 3 if n == 3 else 2} for n in (1, 2, 3) for value, each in [(1, 1000), (2, 1500)])
    assert heard(cluster, "netflow", "SELECT count(*), sum(bytes) FROM t", message(10, 1, template, data(300, *records))) == [[6, 7500]]
