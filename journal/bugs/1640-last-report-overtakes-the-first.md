# 1640. A running total was counted twice if a flow's last report overtook its first

**Fixed.** An independent tester of the clients found it. With one listener and two datagrams swapped, 6,040 bytes became 12,040.

**Cause.** A flow that ends with its first report is not remembered, so the earlier report passed for a new flow.

**First fix.** Such a flow is remembered if a datagram was missed since its start and in the last 30 seconds, and it lasted 30 seconds or more, as in [bug 1541](1541-ended-flows-during-a-trial.md).
To remember every flow after a gap was weighed, and not built: on a lossy path the short flows would push out the long ones.

**Tried and undone.** Shorter flows were remembered too, from the exporter's active timeout on. That went with the rule of bug 1541 that learned the timeout.

**Cost.** After a gap, a few more flows take a place among the 110,000.

**What was left.** A running total is counted twice if a flow's last datagram overtakes its first, and either the flow lasts under 30 seconds or the exporter changes its source port.

**Fix.** No listener subtracts totals any more. A total counts once, in the record that ends its flow. See [the decision](../flows-counted-once.md).

**Tests.** `tests/listeners/test_totals_count_once.py`.
