# 343. Some standard times and counts of flows were not read

**Fixed.**

**How it showed.** Found by a tester of the clients. A flow timed by microseconds before its export, or by a start and a duration, got the time of its export. One with only outgoing counts, or a firewall's counts of the initiator, had NULL bytes.

**Cause.** The listener did not know these fields.

**Fix.** It reads them where the usual ones are missing (`collector/src/parse/netflow.rs`). A start that is counted back from the export differs in each report, so it does not identify a flow for its [totals](269-totals-and-rates-of-flows.md).

**Cost.** None.

**Attacked.** An end that was counted from a duration was used to tell flows apart, so running totals were summed if the duration did not grow: 6,000 bytes for 3,000. Now only an end that was sent is used for that.
And a start of 0 with a duration dated a flow in 1970. Such a flow has the time of its export again.

**Tests.** `test_forms_of_flows_and_syslog.py`.
