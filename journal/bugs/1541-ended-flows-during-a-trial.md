# 1541. A listener on trial counted part of an ended flow twice

**Fixed.** An independent tester of the clients found it. Behind a balancer, 35,000 bytes became 40,000.

**Cause.** A listener on [trial](1053-totals-counted-twice.md) counted every flow that ended, from its own last report. The other listener might have counted past that.

**First fix.** It gives such a flow no counts if it has missed a datagram since that report. With no earlier report, the same holds from the start of a flow that lasted 30 seconds or more.
Shorter flows are left alone. Nearly all have only one report, so a listener behind a balancer would lose most of its sound counts.

**Tried and undone.** The rule was extended to a flow as old as the youngest that the listener had heard reported with counts while it went on, which is about the active timeout. That passed this bug's tests.
But a flow's age includes its idle wait, and behind a balancer the trial and the gaps never end. An independent tester of the fix showed that every flow of one packet then lost its counts, 60 rows of 60, if the active timeout was no longer than the idle one, or after a single young report.
To compare the flow's duration instead was suggested, and not built.

**Cost.** During a trial, a lost or late datagram costs the last counts of long flows, as `no_baseline`.

**What was left.** Behind a balancer that deals out datagrams, part of a running total is counted twice if its flow lasts under 30 seconds and is reported more than once.

**Fix.** No listener subtracts totals any more. A total counts once, in the record that ends its flow. See [the decision](../flows-counted-once.md).

**Tests.** `tests/listeners/test_totals_count_once.py`.
