"""Running totals are subtracted only from those of the same flow. Where that cannot be told, a report is only a baseline."""
import struct

from datagrams import DST, FLOW, NOW, SRC, SRC_PORT, data, flows, message

from listening import Listener

TOTAL, START, END, NEXT_HOP, REASON, FLAGS, FLOW_ID, VENDORS = (85, 8), (150, 4), (151, 4), (15, 4), (136, 1), (6, 1), (148, 4), (0x8001, 4)
BEGAN, ACTIVE, ENDED = NOW - 900, 2, 3


def report(port, end, total, fields, late=0):
    """It is sent so many seconds after the flow's latest packet."""
    record = {SRC: FLOW[SRC], DST: FLOW[DST], SRC_PORT: port, START: BEGAN, END: BEGAN + end, TOTAL: total} | fields
    specifiers = b"".join(struct.pack(">HH", *it) + (struct.pack(">I", 32473) if it == VENDORS else b"") for it in record)
    return message(10, 1, (2, struct.pack(">HH", 300, len(record)) + specifiers), data(300, record), sent=BEGAN + end + late)


def two_flows(field):
    return [it for n in (1, 2, 3) for it in [(60 * n - 5, 1000 * n, {field: 1}, 5), (60 * n, 1500 * n, {field: 2})]]


def by_hops(*hops, fields=None):
    return [(60 * n, 1000 * n, {NEXT_HOP: hop} | (fields or {})) for n, hop in enumerate(hops, 1)]


# The sum, the number of baselines, and the reports.
CASES = {
    "two next hops": (7500, 0, two_flows(NEXT_HOP)),
    "two values of a vendor's field": (7500, 0, two_flows(VENDORS)),
    "a second flow or a new route": (3000, 1, by_hops(1, 2, 2, 2)),
    "a route that may have changed back": (4000, 2, by_hops(1, 2, 2, 2, 1, 1)),
    "a new route after an active timeout": (4000, 0, by_hops(1, 2, 2, 1, fields={REASON: ACTIVE})),
    "a new route of a numbered flow": (4000, 0, by_hops(1, 2, 2, 1, fields={FLOW_ID: 9})),
    "more flags": (2000, 0, [(60, 1000, {FLAGS: 0x12}), (120, 2000, {FLAGS: 0x13})]),
    "a FIN just after a report": (1040, 0, [(60, 1000, {FLAGS: 0x12}), (60, 1040, {FLAGS: 0x13}, 2)]),
    "more flags, overtaken": (3000, 0, [(120, 2000, {FLAGS: 0x1a}), (60, 1000, {FLAGS: 0x12}), (180, 3000, {FLAGS: 0x1b})]),
    "two values of the flags": (7500, 0, two_flows(FLAGS)),
    "more flags or a second flow": (1000, 1, [(60, 1000, {FLAGS: 0x10}), (65, 1500, {FLAGS: 0x18})]),
    "a last packet just after a report": (1040, 0, [(60, 1000, {}), (60, 1040, {}, 15)]),
    "reports that are delivered twice": (2000, 0, 2 * [(60, 1000, {REASON: ACTIVE})] + 2 * [(90, 2000, {REASON: ENDED})]),
    "two single packets that are alike": (120, 0, 2 * [(0, 60, {})]),
}


def test_each_flow_counts_once_or_is_counted_as_a_baseline(cluster):
    listener = Listener(cluster, "netflow")
    listener.send(*(report(port, *it) for port, (_, _, reports) in enumerate(CASES.values()) for it in reports))
    found = listener.answer("SELECT sum(bytes), count(*) - count(bytes) FROM t GROUP BY src_port ORDER BY src_port")
    assert dict(zip(CASES, found, strict=True)) == {name: [total, baselines] for name, (total, baselines, _) in CASES.items()}
    assert listener.counts()["no_baseline"] == sum(baselines for _, baselines, _ in CASES.values())


def test_an_exporter_that_comes_from_another_listener_is_not_counted_again(cluster):
    listener = Listener(cluster, "netflow")
    listener.send(*(flows(10, {START: BEGAN, TOTAL: 1000 * n}, sequence=n, sent=BEGAN + 60 * n) for n in (8, 9)))
    assert listener.settled() == {"received": 2, "stored": 2, "no_baseline": 1}
    assert listener.rows("SELECT sum(bytes) FROM t") == [[1000]]
