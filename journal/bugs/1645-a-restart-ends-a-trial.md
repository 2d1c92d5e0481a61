# 1645. A listener that restarted early in an exporter's life counted what another had counted

**Fixed.** An independent tester of the clients found it. After a restart, a fail-over and a return, 72,000 bytes became 126,000. Behind a balancer, 60,000 became 117,000.

**Cause.** A stream's position is saved only with a running total. Without one, the restarted listener assumed that it had missed nothing.
With one, it bridged any short gap, also at number 1, where the other listener is not on [trial](1053-totals-counted-twice.md).

**Tried and undone.** Both cases began a trial, the first if the saved templates showed that the exporter was at number 0 or 1. In the tester's fuzzer of restarts, the exporters that were counted twice fell from 18 to 3.
But the saved templates do not say how many numbers the last message took. An independent tester of the fix showed that a clean restart after three IPFIX options records lost a report with nothing missed: 30,000 bytes became 24,000.
Version 2 saved no positions either, so a running flow lost a count at the upgrade, which `tests/golden/test_golden_trash_and_listeners.py` showed.

**What was left.** Running totals are counted twice if a listener restarts before an exporter's first running total or just after its first datagram, and that exporter also sends to another listener.

**Fix.** No listener subtracts totals any more. A total counts once, in the record that ends its flow. See [the decision](../flows-counted-once.md).

**Tests.** `tests/listeners/test_totals_count_once.py`.
