"""A flow whose running reports prove its wraps keeps its sum, though it once fell idle at another listener."""
from cluster import eventually
from listeners.datagrams import flows
from listeners.test_ends_at_two_listeners import ACTIVE, CLOSED, IDLE
from listeners.test_ends_at_two_listeners import report as wide
from listeners.test_totals_that_wrap import GB, report
from listeners.test_wraps_that_only_the_table_shows import SUMS, await_rows, two_listeners


def test_idle_at_one_listener_and_then_long_at_another(cluster):
    last = 20
    with two_listeners(cluster) as (listener, send_to_other):
        send_to_other(flows(10, report(1, GB, IDLE), sequence=0))
        listener.send(*(flows(10, report(n, n * GB, CLOSED if n == last else ACTIVE), sequence=n - 2) for n in range(2, last + 1)))
        await_rows(listener, last)
        # Only the sweep mends ends that come in reverse, so this shows that it has been there.
        listener.send(flows(10, wide(9, 9, 1500, CLOSED), wide(9, 1, 1000, IDLE), source_id=9))
        eventually(lambda: [9, 1500] in listener.rows(SUMS), "the sweep")
        eventually(lambda: listener.rows(SUMS)[0] == [1, last * GB], "the idle end to be taken back, and no more")
