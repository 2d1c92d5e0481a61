# 1640. A running total was counted twice if a flow's last report overtook its first

**Partly fixed.** An independent tester of the clients found it. With one listener and two datagrams swapped, 6,040 bytes became 12,040.

**Cause.** A flow that ends with its first report is not remembered, so the earlier report passed for a new flow.

**Fix.** Such a flow is remembered if a datagram was missed since its start and in the last 30 seconds, and it lasted 30 seconds or more, as in [bug 1541](1541-ended-flows-during-a-trial.md).
To remember every flow after a gap was weighed, and not built: on a lossy path the short flows would push out the long ones.

**Tried and undone.** Shorter flows were remembered too, from the exporter's active timeout on. That went with the rule of bug 1541 that learned the timeout.

**Cost.** After a gap, a few more flows take a place among the 110,000.

**What is left.** A running total is counted twice if a flow's last datagram overtakes its first, and either the flow lasts under 30 seconds or the exporter changes its source port. **Meanwhile.** Have exporters send deltas.

**Tests.** `tests/listeners/test_totals_overtaken_or_shared.py`.
