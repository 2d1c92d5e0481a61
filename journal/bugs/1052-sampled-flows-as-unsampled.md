# 1052. Sampled flows were stored as unsampled before their rate had come

**Fixed.** Reviews of the project's documents and journal found it. A router that sampled 1 in 1,000 had 1,000 bytes stored for 1,000,000, by a new listener and by one whose disk had been replaced.

**Cause.** A flow with no sign of sampling was taken as unsampled, though the listener had missed all of its exporter's earlier announcements.

**First fix.** If an exporter of version 9 or IPFIX is first heard with a sequence number of 1,024 or more, such flows have NULL counts for an hour, and count as `no_rate`. That covers a lost disk too, with nothing kept in the catalog.
Doing so for every exporter was rejected: an unsampled one sends the very same bytes, so each new probe would lose its first hour's counts. Holding the flows back would take an hour of complete records in memory.
No fix can be complete. Take two exporters that send the same datagrams, of which one later announces a rate and the other never does. No protocol bounds that delay. Until then a listener has the same bytes from both, and must store the second one's counts. Stored rows cannot be corrected.
NULL in both cases would leave every exporter that does not sample without counts for ever, and that is the most usual kind.
A rate that follows soon is now caught. The flows of a stream's first five seconds lose their counts, as `no_rate`, if it shows sampling while they are queued. A batch waits five seconds for a new exporter that is first heard above number 1.
A full batch or a stop ends the wait, so the queue loses nothing by it. Those flows are not scaled, since the fields that choose among rates are gone by then.
The five seconds run from the batch's start, so an exporter that joins it late has less. An independent tester found that a rate under another source id withdrew nothing, and that a rate of 1 for a template withdrew sound counts. Both are mended.

**Cost.** A running exporter that does not sample has no counts in its first hour at a listener, unless it is given a `default_sampling` of 1. A batch with such an exporter's first flows is committed up to four seconds later, so a crash can lose that much more, which is counted.

**What was left.** Sampled flows that name no sampler are stored as unsampled if their exporter has only just started and its rate does not follow within seconds, or if it announces its rate less often than hourly.

**Fix.** No flow is taken as unsampled. One without a rate is stored with NULL counts and with what its record reported. See [the decision](../flows-counted-once.md).

**Tests.** `tests/listeners/test_no_rate_is_presumed.py`, `test_listeners_wrong_values.py`, and `crates/collector/src/parse/tests/exporters.rs`.
