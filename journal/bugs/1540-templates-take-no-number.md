# 1540. Two listeners both counted an IPFIX exporter that began with its templates

**Fixed.** An independent tester of the clients found it. Behind a balancer, 2,100,000 bytes became 4,095,000.

**Cause.** A message of templates takes no number. So both listeners first heard number 0, and neither was on [trial](1053-totals-counted-twice.md).

**Fix.** A listener that has heard only such messages, and then a higher number, has missed the first records. It goes on trial, unless those come late.

**Cost.** Losing an exporter's first datagram of records costs 30 seconds of its running totals, counted as `no_baseline`.

**Tests.** `tests/listeners/test_totals_at_two_listeners.py`.
