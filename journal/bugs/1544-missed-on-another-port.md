# 1544. Records that came from another port were counted as missed

**Fixed.** A developer found it when `test_the_totals_of_110_000_flows` failed once, with 112,500 `missed_records` and every row stored.

**Cause.** That test sends each datagram from a new port, and the kernel may give a port out twice. Such a port's own numbers have a gap, which other ports had filled.

**Fix.** A gap is not counted if the latest message of the same count, on another port, leads up to its end.

**Cost.** A true loss within such a gap may go uncounted. That count errs low by design.

**Tests.** `tests/listeners/test_what_a_listener_remembers.py`.
