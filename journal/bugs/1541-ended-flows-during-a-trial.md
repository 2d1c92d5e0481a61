# 1541. A listener on trial counted part of an ended flow twice

**Partly fixed.** An independent tester of the clients found it. Behind a balancer, 35,000 bytes became 40,000.

**Cause.** A listener on [trial](1053-totals-counted-twice.md) counted every flow that ended, from its own last report. The other listener might have counted past that.

**Fix.** It gives such a flow no counts if it has missed a datagram since that report. With no earlier report, the same holds from the start of a flow that lasted 30 seconds or more.
It also holds for a flow that is as old as the youngest that this listener has heard reported with counts while it went on. That age is about the exporter's active timeout.
Other short flows are left alone. Nearly all have only one report, so a listener behind a balancer would lose most of its sound counts. That was reasoned, and not built.

**Cost.** During a trial, a lost or late datagram costs the last counts of flows that are long or past the active timeout, as `no_baseline`.

**What is left.** Behind a balancer that deals out datagrams, part of a running total is counted twice if its flow lasts under 30 seconds and is reported more than once, while the listener that hears its end has not yet heard the exporter report a running flow of that age or less. **Meanwhile.** Have exporters send deltas, or keep each with one listener.

**Tests.** `tests/listeners/test_totals_at_two_listeners.py`.
