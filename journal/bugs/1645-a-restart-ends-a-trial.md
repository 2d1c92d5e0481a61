# 1645. A listener that restarted early in an exporter's life counted what another had counted

**Partly fixed.** An independent tester of the clients found it. After a restart, a fail-over and a return, 72,000 bytes became 126,000. Behind a balancer, 60,000 became 117,000.

**Cause.** A stream's position is saved only with a running total. Without one, the restarted listener assumed that it had missed nothing.
With one, it bridged any short gap, also at number 1, where the other listener is not on [trial](1053-totals-counted-twice.md).

**Fix.** Both now begin a trial, the first if the saved templates show that the exporter was at number 0 or 1.
To do so at any number was weighed, and not built. Version 2 saved no positions, so running flows would lose counts at the upgrade.
In the tester's fuzzer of restarts, the exporters that were counted twice fell from 18 to 3. Those three were not traced.

**Cost.** An exporter that has only just begun when its listener restarts may lose 30 seconds of its running totals, as `no_baseline`.

**What is left.** Running totals are counted twice if a listener restarts after several datagrams of an exporter but before its first running total, and that exporter turns to another listener and back. **Meanwhile.** Have exporters send deltas, or keep each with one listener.

**Tests.** `tests/listeners/test_totals_overtaken_or_shared.py`.
