"""Neither another source id nor late datagrams end a rate. And a syslog header's zone is read in any place."""
import pytest

from listeners.datagrams import FLOW, INTERVAL, SAMPLER, SAMPLER_INTERVAL, SRC_PORT, SYSTEM_SCOPE, data, flows, message, template
from listening import Listener, heard

RATE, TABLE = {SYSTEM_SCOPE: 0, INTERVAL: 1000}, {SYSTEM_SCOPE: 0, SAMPLER: 1, SAMPLER_INTERVAL: 1000}
LAST = FLOW | {SRC_PORT: 9}


def of_the_last(cluster, *datagrams):
    listener = Listener(cluster, "netflow", default_sampling={})
    listener.send(*datagrams)
    return listener.answer("SELECT sum(bytes) FROM t WHERE src_port = 9")


def rate(version, record, sequence, source_id=1):
    return message(version, source_id, template(version, 256, record, 1), data(256, record), sequence=sequence)


@pytest.mark.parametrize("names", [pytest.param({SAMPLER: 0}, id="sampler_0"), pytest.param({}, id="no_field")])
@pytest.mark.parametrize("other", [pytest.param(1, id="same_number"), pytest.param(2, id="control")])
def test_another_source_id_names_its_own_sampler(cluster, other, names):
    sent = [rate(9, TABLE | {SAMPLER: other}, 0), rate(9, TABLE, 0, source_id=2), flows(9, FLOW | {SAMPLER: other}, sequence=1),
            flows(9, LAST | names, source_id=2, sequence=1)]
    assert of_the_last(cluster, *sent) == [[None if names else 1_000_000]], "sampler 0 may mean unsampled, and has no rate"


@pytest.mark.parametrize("names", [pytest.param({SAMPLER: 0}, id="sampler_0"), pytest.param({}, id="no_field")])
@pytest.mark.parametrize("before", [pytest.param({SAMPLER: 1}, id="named_before"), pytest.param({}, id="control")])
def test_a_router_restarts_with_another_template(cluster, before, names):
    sent = [rate(9, TABLE, 9000), flows(9, FLOW | before, sequence=9001), rate(9, TABLE, 0), flows(9, LAST | names, sequence=1)]
    assert of_the_last(cluster, *sent) == [[None if names else 1_000_000]], "sampler 0 may mean unsampled, and has no rate"


@pytest.mark.parametrize("late", [pytest.param([1001, 1002], id="two"), pytest.param([1001], id="control")])
def test_late_datagrams_do_not_end_a_rate(cluster, late):
    sent = [flows(9, FLOW, sequence=number) for number in [*range(1003, 1080), *late, *range(1080, 1090)]]
    assert of_the_last(cluster, rate(9, RATE, 1000), *sent, flows(9, LAST, number=301, sequence=1090)) == [[1_000_000]]


@pytest.mark.parametrize("step", [pytest.param(0, id="unnumbered"), pytest.param(1, id="control")])
def test_an_exporter_that_numbers_nothing_repeats_its_template(cluster, step):
    first = message(9, 1, template(9, 256, RATE, 1), data(256, RATE), template(9, 300, LAST))
    assert of_the_last(cluster, first, flows(9, LAST, sequence=step)) == [[1_000_000]]


@pytest.mark.parametrize("time", ["2027-01-06 16:00:00 UTC +8", "2027-01-06 16:00:00 UTC +8:00", pytest.param("2027-01-06 16:00:00 UTC +08:00", id="control")])
def test_a_short_offset_is_not_taken_for_utc(cluster, time):
    assert heard(cluster, "syslog_udp", "SELECT min(ts) FROM t", f"<13>{time} sw1 app: text".encode()) != [["2027-01-06T16:00:00Z"]]


@pytest.mark.parametrize("text", ["Jan  6 08:00:00 CET 2027 sw1 app: a", "Jan  6 08:00:00 2027 CET sw1 app: a", "2027-01-06 09:00:00 +0100 CET sw1 app: a",
                                  "Jan  6 08:00:00 SAST sw1 app: a", pytest.param("Jan  6 08:00:00 CET sw1 app: a", id="control")])
def test_a_zone_is_no_host(cluster, text):
    assert heard(cluster, "syslog_udp", "SELECT min(host) FROM t", f"<13>{text}".encode())[0][0] in ("sw1", None)
